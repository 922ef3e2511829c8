package granary.ordering.proposal;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockBudget;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Principal;
import java.util.HashMap;
import java.util.Map;

/**
 * The weight that is ordered and has not run, lane by lane, and the windows that limit it. The spare is given up first.
 * Reserved batches then share a wider window. When that is full too, each member still has a window of its own, which
 * no other lane can fill. The sizes here are for the standard capacity, and {@linkplain Capacity#scaled grow with it}.
 */
final class UnexecutedWeight {
    /** Batches that draw on the spare may be ordered until the queue has this weight. */
    private static final int SPARE_WINDOW = 7 * Block.STANDARD_WEIGHT / 4;

    /**
     * Any reserved batch may be ordered until the queue has this weight. No other window is wider. Beyond this weight
     * each member is held to its own window, which is as deep as its reservation.
     */
    private static final int SHARED_WINDOW = 2 * Block.STANDARD_WEIGHT;

    /** So many lanes in the queue are a crowd, since one full batch of each would fill the standard shared window. */
    private static final int CROWD = SHARED_WINDOW / BatchHeader.MAX_WEIGHT;

    private final Capacity capacity;
    private final int sharedWindow;
    private final Map<Principal, Long> laneWeights = new HashMap<>();
    private long weight;
    private int busyLanes;

    UnexecutedWeight(Capacity capacity) {
        this.capacity = capacity;
        sharedWindow = sharedWindow(capacity);
    }

    static int sharedWindow(Capacity capacity) {
        return capacity.scaled(SHARED_WINDOW);
    }

    /** Returns the most that the windows let the queue weigh. */
    static long maxWeight(Capacity capacity) {
        return sharedWindow(capacity)
                + capacity.reservations().stream()
                        .mapToLong(reserved -> ownWindow(capacity, reserved))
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
        weight += sharedWindow;
        for (int member = 0; member < capacity.reservations().size(); member++) {
            add(new MemberId(member), sharedWindow);
        }
    }

    long weight() {
        return weight;
    }

    /** Whether the batch is in a storage node's lane, and leaves that no more in the queue than its members reserve for a second. */
    boolean isShortcutOfReserved(BatchHeader batch) {
        return batch.disperser() instanceof NodeId node
                && laneWeights.getOrDefault(node, 0L) + batch.weight() <= capacity.reservedThrough(node.index());
    }

    long spareRoom() {
        return capacity.scaled(SPARE_WINDOW) - weight;
    }

    /** A shorter queue admits whatever a longer one does. A storage node's lane has no window of its own. */
    boolean admits(BatchHeader batch) {
        return weight + batch.weight() <= sharedWindow
                || (batch.disperser() instanceof MemberId member
                        && laneWeights.getOrDefault(member, 0L) + batch.weight()
                                <= ownWindow(capacity, capacity.reservations().get(member.index())));
    }

    /**
     * Whether a leader adds the batch. Beyond the shared window, it gives each of a crowd of lanes one batch, or an equal share of that window.
     * More would run no sooner, and all the own windows together would keep a light member waiting for seconds.
     */
    boolean admitsFairly(BatchHeader batch) {
        long queued = laneWeights.getOrDefault(batch.disperser(), 0L);
        return admits(batch)
                && (weight + batch.weight() <= sharedWindow
                        || busyLanes < CROWD
                        || queued == 0
                        || queued + batch.weight() <= sharedWindow / busyLanes);
    }

    /** A member's own window is as deep as its reservation, which is what its client keeps under way. */
    private static long ownWindow(Capacity capacity, int reservedPerSecond) {
        return Math.min(Block.maxWeight(capacity), BlockBudget.depthOf(reservedPerSecond));
    }
}
