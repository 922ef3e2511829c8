package granary.protocol.genesis;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The ledger's throughput and record limits, and each member's share of them. Rates are in units of a batch's weight,
 * of which a plain transfer takes one.
 *
 * @param perSecond for all lanes together. The executors' need for memory follows from it
 * @param reservations for each member, the part of that rate which its own lane gets whatever the others do
 * @param dispersers for each member, the storage node that it hands its transactions to first, or {@link #OWN_LANE}
 * @param limits for each member, how many accounts and holds it may have. The rest of the executors' need for memory
 *     follows from these
 */
public record Capacity(int perSecond, List<Integer> reservations, List<Integer> dispersers, List<RecordLimits> limits)
        implements Encodable {
    /** This value in place of a disperser means that the member always disperses for itself. */
    public static final int OWN_LANE = -1;

    /** This covers bursts of 40,000 a second, with room to work off a backlog beside them. */
    public static final int STANDARD_PER_SECOND = 70_000;

    /**
     * Dispersers are few enough that batches are large, and many enough that none needs more bandwidth than an
     * executor.
     */
    public static final int STANDARD_DISPERSERS = 9;

    public static final int MAX_PER_SECOND = 1_000_000;

    /** Slots are numbered with 31 bits. */
    private static final int MAX_RECORDS = 1_000_000_000;

    public Capacity {
        reservations = List.copyOf(reservations);
        dispersers = List.copyOf(dispersers);
        limits = List.copyOf(limits);
        MalformedException.require(
                limits.stream()
                                .mapToLong(own -> own.accounts() + 2L * own.holds())
                                .sum()
                        <= MAX_RECORDS,
                "the members' accounts and holds add up to more than a billion records");
        MalformedException.require(
                perSecond > 0 && perSecond <= MAX_PER_SECOND, "the capacity must be between 1 and a million a second");
        MalformedException.require(
                reservations.stream().allMatch(reservation -> reservation > 0), "every member needs a reservation");
        MalformedException.require(
                reservations.stream().mapToLong(Integer::longValue).sum() <= perSecond,
                "the reservations add up to more than the capacity");
    }

    /** Gives every member the standard limits. */
    public Capacity(int perSecond, List<Integer> reservations, List<Integer> dispersers) {
        this(perSecond, reservations, dispersers, Collections.nCopies(reservations.size(), RecordLimits.STANDARD));
    }

    static Capacity read(LayoutReader in, int members) {
        return new Capacity(
                in.i32(),
                in.each(members, LayoutReader::i32),
                in.each(members, LayoutReader::i32),
                in.each(members, each -> new RecordLimits(each.i32(), each.i32())));
    }

    public static Capacity standard(int members, int storageNodes) {
        return sharedEqually(STANDARD_PER_SECOND, members, STANDARD_DISPERSERS, storageNodes);
    }

    /**
     * Reserves nine tenths of the capacity in equal parts, and assigns the members to dispersers that are spread evenly
     * over the committee.
     */
    public static Capacity sharedEqually(int perSecond, int members, int dispersers, int storageNodes) {
        int used = Math.min(dispersers, storageNodes);
        return new Capacity(
                perSecond,
                Collections.nCopies(members, (int) (9L * perSecond / 10 / Math.max(1, members))),
                IntStream.range(0, members)
                        .mapToObj(member -> used == 0 ? OWN_LANE : member % used * storageNodes / used)
                        .toList());
    }

    /** An observer has none, and nor has a member that is yet to be admitted. */
    public int reservationOf(int client) {
        return client < reservations.size() ? reservations.get(client) : 0;
    }

    /** Scales a window that suits the standard capacity in proportion to this one. A smaller capacity leaves it as it is. */
    public int scaled(int standard) {
        return scaled(standard, perSecond);
    }

    public static int scaled(int standard, int perSecond) {
        return Math.toIntExact((long) standard * Math.max(perSecond, STANDARD_PER_SECOND) / STANDARD_PER_SECOND);
    }

    /** Returns what the members that use this storage node as their disperser have reserved in all. */
    public int reservedThrough(int disperser) {
        return IntStream.range(0, dispersers.size())
                .filter(member -> dispersers.get(member) == disperser)
                .map(reservations::get)
                .sum();
    }

    public RecordLimits limitsOf(int member) {
        return limits.get(member);
    }

    public Capacity withLimits(List<RecordLimits> others) {
        return new Capacity(perSecond, reservations, dispersers, others);
    }

    /** Gives every member the same limits. */
    public Capacity withLimits(RecordLimits each) {
        return withLimits(Collections.nCopies(limits.size(), each));
    }

    /** Returns why this capacity does not suit those members and storage nodes, if it does not. */
    public Optional<String> misfit(int members, Committee storage) {
        if (reservations.size() != members || dispersers.size() != members) {
            return Optional.of("each member needs one reservation and one disperser");
        }
        if (limits.size() != members) {
            return Optional.of("each member needs a capacity of accounts and holds");
        }
        return dispersers.stream()
                .filter(index -> index != OWN_LANE
                        && (!storage.has(index) || storage.seats().get(index).isVacant()))
                .findFirst()
                .map(_ -> "a member's disperser is no storage node");
    }

    @Override
    public void write(LayoutWriter out) {
        out.i32(perSecond);
        reservations.forEach(out::i32);
        dispersers.forEach(out::i32);
        out.each(limits);
    }
}
