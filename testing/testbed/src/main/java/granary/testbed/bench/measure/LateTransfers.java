package granary.testbed.bench.measure;

import granary.protocol.genesis.Capacity;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Counts the late transfers of members that keep to their reservations. A member's transfers are left out only in a second
 * in which more of them fell due than it has reserved, so those that then wait behind its own backlog still count.
 */
public final class LateTransfers {
    static final long LATE_MICROS = 2_000_000;

    /** A payment scheme rejects what takes longer than this. */
    static final long REJECTED_MICROS = 5_000_000;

    private static final long SECOND_MICROS = 1_000_000;

    private final List<Integer> reservations;

    /** By the second in which they fell due, and then by member. */
    private final List<List<Tally>> tallies = new ArrayList<>();

    private static final class Tally {
        long transfers;
        long late;
        long rejected;
        long longestMicros;

        static Tally sumOf(Stream<Tally> parts) {
            var sum = new Tally();
            parts.forEach(part -> {
                sum.transfers += part.transfers;
                sum.late += part.late;
                sum.rejected += part.rejected;
                sum.longestMicros = Math.max(sum.longestMicros, part.longestMicros);
            });
            return sum;
        }

        @Nullable
        Long longestMillis() {
            return longestMicros == TransferLog.NEVER ? null : Math.ceilDiv(longestMicros, 1000);
        }
    }

    public LateTransfers(Capacity capacity) {
        reservations = capacity.reservations();
    }

    /** Adds so many transfers with the same times. The wait of those that were not saved is {@link TransferLog#NEVER}. */
    public void add(int member, long dueMicros, long waitMicros, int transfers) {
        int second = (int) (dueMicros / SECOND_MICROS);
        while (tallies.size() <= second) {
            tallies.add(Stream.generate(Tally::new).limit(reservations.size()).toList());
        }
        Tally tally = tallies.get(second).get(member);
        tally.transfers += transfers;
        tally.late += waitMicros > LATE_MICROS ? transfers : 0;
        tally.rejected += waitMicros > REJECTED_MICROS ? transfers : 0;
        tally.longestMicros = Math.max(tally.longestMicros, waitMicros);
    }

    /** Rounds up, so that only a run with no late transfer gives zero. */
    public long perMillion() {
        Tally all = all();
        return Math.ceilDiv(1_000_000 * all.late, Math.max(1, all.transfers));
    }

    /** An infinite wait is null. */
    public Map<String, @Nullable Object> json() {
        Tally all = all();
        var json = new LinkedHashMap<String, @Nullable Object>();
        json.put("transfers", all.transfers);
        json.put("late_per_million", perMillion());
        json.put("over_5_s", all.rejected);
        json.put("max_ms", all.longestMillis());
        json.put("late_each_second", bySecond().map(second -> second.late).toList());
        json.put(
                "max_ms_each_second",
                bySecond().<@Nullable Long>map(Tally::longestMillis).toList());
        return json;
    }

    public String forPeople() {
        return "Within reservations, %,d in a million took over 2 s, and %,d in all over 5 s."
                .formatted(perMillion(), all().rejected);
    }

    /** Two counts are equal if they report the same. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof LateTransfers that && json().equals(that.json());
    }

    @Override
    public int hashCode() {
        return json().hashCode();
    }

    private Tally all() {
        return Tally.sumOf(bySecond());
    }

    private Stream<Tally> bySecond() {
        return tallies.stream()
                .map(members -> Tally.sumOf(IntStream.range(0, members.size())
                        .filter(member -> members.get(member).transfers <= reservations.get(member))
                        .mapToObj(members::get)));
    }
}
