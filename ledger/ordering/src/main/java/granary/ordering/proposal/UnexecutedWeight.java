package granary.ordering.proposal;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockBudget;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.Principal;
import java.util.HashMap;
import java.util.Map;

/**
 * The weight that is ordered and has not run, lane by lane, and the windows that limit it. The spare is given up first.
 * Reserved batches then share a wider window. When that is full too, each member still has a window of its own, which
 * no other lane can fill.
 */
final class UnexecutedWeight {
    /** Batches that draw on the spare may be ordered until the queue has this weight. */
    private static final int SPARE_WINDOW = Block.MAX_WEIGHT;

    /**
     * Any reserved batch may be ordered until the queue has this weight. No other window is wider. Beyond this weight
     * each member is held to its own window, which is as deep as its reservation.
     */
    static final int SHARED_WINDOW = 2 * SPARE_WINDOW;

    /** So many lanes in the queue are a crowd, since one full batch of each would fill the shared window. */
    private static final int CROWD = SHARED_WINDOW / BatchHeader.MAX_WEIGHT;

    private final Capacity capacity;
    private final Map<Principal, Long> laneWeights = new HashMap<>();
    private long weight;
    private int busyLanes;

    UnexecutedWeight(Capacity capacity) {
        this.capacity = capacity;
    }

    /** Returns the most that the windows let the queue weigh. */
    static long maxWeight(Capacity capacity) {
        return SHARED_WINDOW
                + capacity.reservations().stream()
                        .mapToLong(UnexecutedWeight::ownWindow)
                        .sum();
    }

    void add(Principal lane, long added) {
        if (added > 0 && laneWeights.merge(lane, added, Long::sum) == added) {
            busyLanes++;
        }
        weight += added;
    }

    /** Leaves no room in any window. */
    void fill() {
        weight += SHARED_WINDOW;
        for (int member = 0; member < capacity.reservations().size(); member++) {
            add(new MemberId(member), SHARED_WINDOW);
        }
    }

    long spareRoom() {
        return SPARE_WINDOW - weight;
    }

    /** A shorter queue admits whatever a longer one does. A storage node's lane has no window of its own. */
    boolean admits(BatchHeader batch) {
        return weight + batch.weight() <= SHARED_WINDOW
                || (batch.disperser() instanceof MemberId member
                        && laneWeights.getOrDefault(member, 0L) + batch.weight()
                                <= ownWindow(capacity.reservations().get(member.index())));
    }

    /**
     * Whether a leader adds the batch. Beyond the shared window, it gives each of a crowd of lanes one batch, or an equal share of that window.
     * More would run no sooner, and all the own windows together would keep a light member waiting for seconds.
     */
    boolean admitsFairly(BatchHeader batch) {
        long queued = laneWeights.getOrDefault(batch.disperser(), 0L);
        return admits(batch)
                && (weight + batch.weight() <= SHARED_WINDOW
                        || busyLanes < CROWD
                        || queued == 0
                        || queued + batch.weight() <= SHARED_WINDOW / busyLanes);
    }

    /** A member's own window is as deep as its reservation, which is what its client keeps under way. */
    private static long ownWindow(int reservedPerSecond) {
        return Math.min(Block.MAX_WEIGHT, BlockBudget.depthOf(reservedPerSecond));
    }
}
