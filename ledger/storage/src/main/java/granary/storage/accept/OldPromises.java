package granary.storage.accept;

import granary.protocol.follow.ChainFollower;
import granary.protocol.port.NodeIdentity;
import granary.storage.store.PieceStore;

/**
 * Decides when nothing that an earlier incarnation signed can still be ordered. Any orderer may be holding such an
 * acknowledgement, and the disk cannot show that there is none, because an old copy looks like a restart.
 *
 * <p>The earlier incarnation signed only for batches that were cut by the horizon of a final block, and so expire
 * at most a batch lifetime after that. Once the follower has covered every block that was final before this start, its
 * head's horizon bounds them all. No clock has a part in this, so the wait lasts for as long as finality stalls.
 */
final class OldPromises {
    private final long lifetimeMillis;
    private long endMillis;

    OldPromises(NodeIdentity identity) {
        lifetimeMillis = identity.epoch().timing().batchLifetimeMillis();
        endMillis = identity.keyIsUnused() ? Long.MIN_VALUE : Long.MAX_VALUE;
    }

    void review(ChainFollower follower, PieceStore pieceStore) {
        if (follower.hasCoveredStart()) {
            endMillis = Math.min(endMillis, pieceStore.mostHorizonMillis() + lifetimeMillis);
        }
    }

    /** The follower must have renewed its start. */
    void waitAgain() {
        endMillis = Long.MAX_VALUE;
    }

    boolean mayBeOrderedAfter(long ledgerMillis) {
        return ledgerMillis <= endMillis;
    }
}
