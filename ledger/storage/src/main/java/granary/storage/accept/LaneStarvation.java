package granary.storage.accept;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.chain.Block;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.NodeId;

/**
 * Notices that leaders are passing over this node's lane for members' own lanes, which have reservations and go first. Its
 * members would then do better in theirs. A ledger that orders nothing, or serves the shared lanes in turn, starves nobody.
 */
final class LaneStarvation {
    /**
     * A shared lane that waits is starved once members' own lanes have had this much ordered, beyond a quarter of that in each second. A few
     * members that use their own lanes while execution stands still do not reach that.
     */
    private static final int PASSING_WEIGHT = 4 * BatchHeader.MAX_WEIGHT;

    private final NodeId self;
    private final int passingWeight;

    /** A submission that is cut, certified and proposed without delay is in a block by this time. */
    private final long dueMillis;

    /** The ledger time since which the lane has had something to order, and no batch ordered. */
    private long waitingSinceMillis = Long.MAX_VALUE;

    private long passedWeight;
    private long lastBlockMillis;

    LaneStarvation(Epoch epoch, NodeId self) {
        this.self = self;
        passingWeight = epoch.capacity().scaled(PASSING_WEIGHT);
        dueMillis = 2 * epoch.timing().tickMillis() + 3 * epoch.timing().delayMillis();
    }

    void onSubmit(long ledgerMillis) {
        waitingSinceMillis = Math.min(waitingSinceMillis, ledgerMillis);
    }

    void onFinal(Block block, boolean hasUnordered) {
        long timeMillis = block.header().timeMillis();
        if (!hasUnordered
                || block.batches().stream().anyMatch(batch -> batch.disperser().equals(self))) {
            waitingSinceMillis = hasUnordered ? timeMillis : Long.MAX_VALUE;
            passedWeight = 0;
        } else if (timeMillis - dueMillis > waitingSinceMillis && !isStarved()) {
            passedWeight =
                    Math.max(0, passedWeight - Math.min(1000, timeMillis - lastBlockMillis) * passingWeight / 4000);
            passedWeight += block.batches().stream()
                    .filter(batch -> batch.disperser() instanceof MemberId)
                    .mapToInt(BatchHeader::weight)
                    .sum();
        }
        lastBlockMillis = timeMillis;
    }

    boolean isStarved() {
        return passedWeight >= passingWeight;
    }
}
