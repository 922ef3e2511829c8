package granary.ordering.proposal;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockBudget;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Principal;
import granary.protocol.genesis.ProtocolVersions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The weight that is ordered and has not run, lane by lane, and the windows that limit it. The spare is given up first.
 * Reserved batches then share a wider window. When that is full too, each lane still has a window of its own, which
 * no other lane can fill. The sizes here are for the standard capacity, and {@linkplain Capacity#scaled grow with it}.
 *
 * <p>The queue includes what is merely on its way, so a window divided by the time from a proposal to its execution caps the
 * rate. On crowded machines that time is over a second, and the two windows that all lanes share are <b>wide</b>.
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

    /** A wide window is this many times the usual one. */
    private static final int WIDE_FACTOR = 2;

    private final Epoch epoch;
    private final Capacity capacity;
    private final int spareWindow;
    private final int sharedWindow;
    private final Map<Principal, Long> laneWeights = new HashMap<>();
    private long weight;
    private int busyLanes;

    UnexecutedWeight(Epoch epoch, boolean wide) {
        this.epoch = epoch;
        capacity = epoch.capacity();
        int factor = wide && epoch.version() >= ProtocolVersions.THIRD ? WIDE_FACTOR : 1;
        spareWindow = factor * capacity.scaled(SPARE_WINDOW);
        sharedWindow = factor * capacity.scaled(SHARED_WINDOW);
    }

    static int widestWindow(Capacity capacity) {
        return WIDE_FACTOR * capacity.scaled(SHARED_WINDOW);
    }

    /** Returns the most that the windows let the queue weigh. */
    static long maxWeight(Epoch epoch) {
        return widestWindow(epoch.capacity())
                + epoch.lanes().stream()
                        .mapToLong(lane -> ownWindow(epoch, lane))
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
        epoch.lanes().forEach(lane -> add(lane, sharedWindow));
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
        return spareWindow - weight;
    }

    /** A shorter queue admits whatever a longer one does. */
    boolean admits(BatchHeader batch) {
        return weight + batch.weight() <= sharedWindow || fitsOwnWindow(batch);
    }

    /** Whether the batch is in a shared lane's own window. It then stands for its members' reserved batches, and needs no room in the spare's. */
    boolean isInWindowOfShortcut(BatchHeader batch) {
        return batch.disperser() instanceof NodeId && fitsOwnWindow(batch);
    }

    /** How much of these batches the shared lanes' own windows cover. */
    long weightInWindowsOfShortcuts(List<BatchHeader> batches) {
        return epoch.dispersers().stream()
                .mapToLong(lane -> Math.min(
                        Math.max(0, ownWindow(epoch, lane) - laneWeights.getOrDefault(lane, 0L)),
                        batches.stream()
                                .filter(batch -> batch.disperser().equals(lane))
                                .mapToLong(BatchHeader::weight)
                                .sum()))
                .sum();
    }

    private boolean fitsOwnWindow(BatchHeader batch) {
        return laneWeights.getOrDefault(batch.disperser(), 0L) + batch.weight() <= ownWindow(epoch, batch.disperser());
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

    /**
     * A member's own window is as deep as its reservation, which is what its client keeps under way. From version 3 a shared lane has a quarter of
     * its members' windows, so that those of all shared lanes together are about as wide as the shared window.
     */
    private static long ownWindow(Epoch epoch, Principal lane) {
        Capacity capacity = epoch.capacity();
        long depth = switch (lane) {
            case MemberId(int member) -> BlockBudget.depthOf(capacity.reservationOf(member));
            case NodeId node ->
                epoch.version() < ProtocolVersions.THIRD
                        ? 0
                        : BlockBudget.depthOf(capacity.reservedThrough(node.index()) / 4);
        };
        return Math.min(Block.maxWeight(capacity), depth);
    }
}
