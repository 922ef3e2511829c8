package granary.storage.pack;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** An immutable set of volume numbers, kept as runs of consecutive ones, so that ten years' volumes take a few bytes. */
final class NumberRanges implements Encodable {
    static final NumberRanges EMPTY = new NumberRanges(new TreeMap<>());

    /** From the first number of each run to the one after its last. No two runs touch. */
    private final NavigableMap<Long, Long> runs;

    private NumberRanges(NavigableMap<Long, Long> runs) {
        this.runs = runs;
    }

    static NumberRanges of(long from, long until) {
        return from < until ? new NumberRanges(new TreeMap<>(Map.of(from, until))) : EMPTY;
    }

    static NumberRanges of(long number) {
        return of(number, number + 1);
    }

    static NumberRanges read(LayoutReader in) {
        var runs = new TreeMap<Long, Long>();
        for (Map.Entry<Long, Long> run : in.each(in.i32(), each -> Map.entry(each.i64(), each.i64()))) {
            MalformedException.require(
                    run.getKey() < run.getValue()
                            && run.getKey()
                                    > (runs.isEmpty() ? -1 : runs.lastEntry().getValue()),
                    "the runs of volumes are out of order");
            runs.put(run.getKey(), run.getValue());
        }
        return new NumberRanges(runs);
    }

    NumberRanges plus(NumberRanges other) {
        NavigableMap<Long, Long> joined = minus(other).runs;
        other.runs.forEach((from, until) -> {
            Map.Entry<Long, Long> below = joined.lowerEntry(from);
            Long end = Objects.requireNonNullElse(joined.remove(until), until);
            joined.put(below != null && below.getValue().equals(from) ? below.getKey() : from, end);
        });
        return new NumberRanges(joined);
    }

    NumberRanges minus(NumberRanges other) {
        var left = new TreeMap<>(runs);
        other.runs.forEach((from, until) -> {
            split(left, from);
            split(left, until);
            left.subMap(from, until).clear();
        });
        return new NumberRanges(left);
    }

    NumberRanges below(long until) {
        return minus(of(until, Long.MAX_VALUE));
    }

    NumberRanges within(NumberRanges other) {
        return minus(minus(other));
    }

    boolean isEmpty() {
        return runs.isEmpty();
    }

    long size() {
        return runs.entrySet().stream()
                .mapToLong(run -> run.getValue() - run.getKey())
                .sum();
    }

    boolean contains(long number) {
        Map.Entry<Long, Long> run = runs.floorEntry(number);
        return run != null && number < run.getValue();
    }

    /** Returns the lowest member from this number up, or {@link Long#MAX_VALUE} if there is none. */
    long ceiling(long number) {
        return contains(number) ? number : Objects.requireNonNullElse(runs.higherKey(number), Long.MAX_VALUE);
    }

    /** Returns the highest member, or -1 if there is none. */
    long last() {
        return runs.isEmpty() ? -1 : runs.lastEntry().getValue() - 1;
    }

    /** Returns the first number of the run that has this member. */
    long firstOfRun(long member) {
        return Objects.requireNonNull(runs.floorKey(member));
    }

    long lastOfRun(long member) {
        return Objects.requireNonNull(runs.floorEntry(member)).getValue() - 1;
    }

    @Override
    public void write(LayoutWriter out) {
        out.i32(runs.size());
        runs.forEach((from, until) -> out.i64(from).i64(until));
    }

    private static void split(NavigableMap<Long, Long> runs, long at) {
        Map.Entry<Long, Long> run = runs.lowerEntry(at);
        if (run != null && run.getValue() > at) {
            runs.put(at, run.getValue());
            runs.put(run.getKey(), at);
        }
    }
}
