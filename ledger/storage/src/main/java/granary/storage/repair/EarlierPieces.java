package granary.storage.repair;

import granary.protocol.genesis.Epoch;
import granary.protocol.port.Disk;
import granary.protocol.port.Writes;
import granary.storage.store.MissingPieces;
import granary.storage.store.PieceStore;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether this node is <b>complete</b> in the present epoch: it has synced its piece of every batch that was
 * ordered before the opening block, or the proof that the batch is void. Leavers delete their data on that word.
 */
final class EarlierPieces {
    private final Disk disk;
    private final PieceStore pieceStore;
    private final MissingPieces missing;
    private final long epoch;

    /** Where the repair queues ended once the chain had been followed into the epoch. All that is earlier lies before. */
    private @Nullable QueueEnds ends;

    private boolean syncing;
    private boolean synced;

    private record QueueEnds(long owed, long gaps) {}

    /** Whoever goes back in the chain must make a new one. */
    EarlierPieces(Disk disk, PieceStore pieceStore, MissingPieces missing, long epoch) {
        this.disk = disk;
        this.pieceStore = pieceStore;
        this.missing = missing;
        this.epoch = epoch;
        synced = epoch == Epoch.FIRST_EPOCH;
    }

    boolean areAllHeld() {
        return synced;
    }

    /** Call this only when all that following the chain has changed has been given to the disk. */
    void review() {
        if (synced || syncing || pieceStore.followed().epoch() < epoch) {
            return;
        }
        if (ends == null) {
            ends = new QueueEnds(missing.owed().end(), missing.gaps().end());
        }
        if (missing.owed().isEmptyBefore(ends.owed) && missing.gaps().isEmptyBefore(ends.gaps)) {
            syncing = true;
            disk.sync(new Writes(), () -> synced = true);
        }
    }
}
