package granary.storage.accept;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.dispersal.Submission;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.Epoch;
import granary.protocol.limit.FairQueue;
import granary.protocol.limit.TokenBucket;
import granary.protocol.port.Clock;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Carries the members' reservations into a shared lane. A lane is ordered oldest first, so a backlog must wait here, where other
 * members can pass it. What a member sends at no more than its reserved rate enters the lane at once. A member that sends more is
 * <b>heavy</b>. The heavy members take turns, and together get only as much into the lane as it has lately had ordered in the time
 * that a round should take, or in a whole round if that {@linkplain #allowLongRounds may be long}. But once a
 * submission has waited for a receipt deadline, its member gets at least its reserved rate, however slow the lane is. While the lane
 * is full, a member that offers more than its reservation has no such claim, since it has its own lane besides.
 */
final class ReservationGate {
    /** The heavy members may have this weight under way, and as much more as the lane has just had ordered. It grows with the capacity. */
    private static final int LEAST_HEAVY_WEIGHT = BatchHeader.MAX_WEIGHT;

    /** A member may get ahead of its reserved rate by what that yields in this time. */
    private static final int BURST_MILLIS = 250;

    /** A member counts as heavy for this long after it last exceeded its reserved rate, or had to wait. */
    private static final long HEAVY_MILLIS = 5000;

    /** A lone heavy member is credited with this percentage of what was just ordered, so that its rate can grow over long links too. */
    private static final int LONE_PERCENT = 150;

    /** A member's submission, with what the gate needs to know of it. */
    interface Entrant extends Submission {
        int weight();

        int memoryBytes();

        long takenMillis();

        /** Whether all that its member had offered lately was within the whole depth of its reservation. */
        boolean isWithinReservation();

        /** The part of its weight that may still take room in the lane. */
        int unorderedWeight();
    }

    private record Ordered(long ledgerMillis, int weight) {}

    /** @param orderedBefore the weight that the lane had had ordered when the submission entered */
    private record Entered(Entrant entrant, long orderedBefore) {
        boolean isDone() {
            return entrant.unorderedWeight() == 0;
        }
    }

    private final Capacity capacity;
    private final Clock clock;
    private final long tickMillis;
    private final long deadlineMillis;

    /** The time from a submission's entry until this node hears that it is ordered, when nothing holds it up. */
    private final long roundMillis;

    private final Consumer<Submission> lane;
    private final BooleanSupplier isFull;
    private final Runnable awaitsBlocks;
    private final Map<Integer, TokenBucket> reservations = new TreeMap<>();
    private final FairQueue<Entrant> waiting = new FairQueue<>(Entrant::memoryBytes, 32 << 10);
    private final Deque<Entered> underWay = new ArrayDeque<>();

    /** For each member, when it was last found to be heavy. */
    private final Map<Integer, Long> heavyMillis = new TreeMap<>();

    private final Deque<Ordered> lately = new ArrayDeque<>();
    private long orderedWeight;

    /** What the lane had ordered while the last of its submissions to be ordered were under way. */
    private long orderedInRound;

    private boolean allowsLongRounds;
    private boolean ticking;

    /** @param awaitsBlocks is run whenever a submission waits for the news that the lane's batches are ordered */
    ReservationGate(
            Epoch epoch, Clock clock, Consumer<Submission> lane, BooleanSupplier isFull, Runnable awaitsBlocks) {
        this.clock = clock;
        this.lane = lane;
        this.isFull = isFull;
        this.awaitsBlocks = awaitsBlocks;
        capacity = epoch.capacity();
        tickMillis = epoch.timing().tickMillis();
        deadlineMillis = epoch.timing().receiptDeadlineMillis();
        roundMillis = 2 * tickMillis + 2 * epoch.timing().delayMillis();
    }

    /** Whether more waits of this member than it may get ahead by. */
    boolean holdsBack(int member) {
        return waitingBytesOf(member) / BatchHeader.BYTES_PER_UNIT > burstOf(member);
    }

    long waitingBytesOf(int member) {
        return waiting.weightOf(member);
    }

    void add(Entrant entrant) {
        int member = entrant.member();
        boolean isWithin = waitingBytesOf(member) == 0 && payFromReservation(entrant);
        // Several heavy members that have been slowed to their reservations would still keep the lane full.
        if (isWithin && !(heavyMillis.size() > 1 && heavyMillis.containsKey(member))) {
            enter(entrant);
            return;
        }
        if (!isWithin) {
            heavyMillis.put(member, clock.steadyMillis());
        }
        waiting.add(member, entrant);
        admit();
    }

    /** @param weight of the lane's batches in a block of that time */
    void onFinal(long ledgerMillis, int weight) {
        lately.add(new Ordered(ledgerMillis, weight));
        while (lately.getFirst().ledgerMillis() <= ledgerMillis - roundMillis) {
            lately.remove();
        }
        orderedWeight += weight;
        if (underWay.isEmpty()) {
            orderedInRound = 0;
        } else if (weight > 0) {
            orderedInRound = orderedWeight - underWay.getFirst().orderedBefore();
        }
    }

    /** A long round is no sign of a queue on a crowded machine, as long as the blocks take every batch of the lane that is due. */
    void allowLongRounds(boolean allowed) {
        allowsLongRounds = allowed;
    }

    void admit() {
        long sinceMillis = clock.steadyMillis() - deadlineMillis;
        boolean full = isFull.getAsBoolean();
        Predicate<Entrant> hasClaim =
                entrant -> entrant.takenMillis() <= sinceMillis && (!full || entrant.isWithinReservation());
        waiting
                .removeWhile(entrant -> !entrant.isWanted() || (hasClaim.test(entrant) && payFromReservation(entrant)))
                .stream()
                .filter(Entrant::isWanted)
                .forEach(this::enter);
        underWay.removeIf(Entered::isDone);
        heavyMillis
                .entrySet()
                .removeIf(heavy ->
                        heavy.getValue() < clock.steadyMillis() - HEAVY_MILLIS && waitingBytesOf(heavy.getKey()) == 0);
        long justOrdered =
                Math.max(lately.stream().mapToLong(Ordered::weight).sum(), allowsLongRounds ? orderedInRound : 0);
        long room = capacity.scaled(LEAST_HEAVY_WEIGHT)
                + justOrdered * (full ? 0 : heavyMillis.size() > 1 ? 100 : LONE_PERCENT) / 100
                - underWay.stream()
                        .map(Entered::entrant)
                        .filter(entrant -> heavyMillis.containsKey(entrant.member()))
                        .mapToLong(Entrant::unorderedWeight)
                        .sum();
        while (room > 0 && !waiting.isEmpty()) {
            Entrant next = waiting.remove();
            room -= next.weight();
            enter(next);
        }
        if (!waiting.isEmpty()) {
            awaitsBlocks.run();
            keepTicking();
        }
    }

    private boolean payFromReservation(Entrant entrant) {
        long nowMillis = clock.steadyMillis();
        int perSecond = capacity.reservationOf(entrant.member());
        TokenBucket reservation = reservations.computeIfAbsent(
                entrant.member(), _ -> new TokenBucket(perSecond, burstOf(entrant.member()), nowMillis));
        boolean isWithin = reservation.waitMillis(nowMillis) == 0;
        if (isWithin) {
            reservation.spend(entrant.weight(), nowMillis);
        }
        return isWithin;
    }

    private long burstOf(int member) {
        return (long) capacity.reservationOf(member) * BURST_MILLIS / 1000;
    }

    private void enter(Entrant entrant) {
        while (!underWay.isEmpty() && underWay.getFirst().isDone()) {
            underWay.remove();
        }
        if (entrant.weight() > 0) {
            underWay.add(new Entered(entrant, orderedWeight));
        }
        lane.accept(entrant);
    }

    private void keepTicking() {
        if (!ticking) {
            ticking = true;
            clock.after(tickMillis / 2, () -> {
                ticking = false;
                admit();
            });
        }
    }
}
