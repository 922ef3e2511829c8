package granary.storage.repair;

import granary.protocol.chain.ChainSegment;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Volumes;
import granary.protocol.port.Disk;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Writes;
import granary.storage.pack.VolumeCatalogue;
import granary.storage.store.MissingPieces;
import granary.storage.store.PieceIndex;
import granary.storage.store.ResumePoint;
import granary.storage.store.StorageTable;
import org.jspecify.annotations.Nullable;

/**
 * Keeps on disk a recent block that is sealed, and through which this node lacks no piece. No recovery gives that block up, so a node
 * whose later blocks are given up may forget its repairs, and follow again from there. Volumes close as this point passes them.
 */
final class SealedPoint {
    /** The point from which a holder would follow again after a recovery moves up once in this many blocks. Each move costs a seal. */
    private static final int INTERVAL_BLOCKS = 256;

    /** The next point, and where the repair queues ended when it had been followed, and the index before the last volume that it closes. */
    private record Candidate(ResumePoint point, long owedEnd, long gapsEnd, long indexEnd) {}

    private final Disk disk;
    private final MissingPieces missing;
    private final Volumes volumes;
    private final VolumeCatalogue catalogue;
    private final PieceIndex index;
    private ResumePoint kept;
    private long indexEnd;
    private @Nullable Candidate next;

    SealedPoint(Epoch epoch, Disk disk, MissingPieces missing, VolumeCatalogue catalogue, PieceIndex index) {
        this.catalogue = catalogue;
        this.index = index;
        volumes = epoch.genesis().volumes();
        this.disk = disk;
        this.missing = missing;
        byte[] stored = disk.get(StorageTable.SEALED.first());
        kept = stored == null
                ? ResumePoint.first(epoch)
                : UnreadableDataException.decodeStored(stored, ResumePoint::read);
    }

    ResumePoint get() {
        return kept;
    }

    /** Call this whenever the node goes back or jumps, with the same writes. */
    void goBackTo(ResumePoint point, Writes writes) {
        kept = point;
        next = null;
        writes.put(StorageTable.SEALED.first(), point.encode());
    }

    /** Call this before the segment is followed. */
    void beforeFollowing(ChainSegment segment) {
        if (endsVolume(segment.blocks().getFirst().height() - 1, segment.last().height())) {
            indexEnd = index.end();
        }
    }

    /** The pieces that the node lacks up to there must be in the repair queues. */
    void onFollowed(ResumePoint point) {
        if (next == null
                && (point.block().height() >= kept.block().height() + INTERVAL_BLOCKS
                        || endsVolume(kept.block().height(), point.block().height()))) {
            next = new Candidate(point, missing.owed().end(), missing.gaps().end(), indexEnd);
        }
    }

    /** Takes the height through which the node's chain is known to be sealed, and returns whether only a later seal is lacking. */
    boolean advance(long sealedHeight) {
        if (next == null
                || !missing.owed().isEmptyBefore(next.owedEnd)
                || !missing.gaps().isEmptyBefore(next.gapsEnd)) {
            return false;
        }
        if (sealedHeight < next.point.block().height()) {
            return true;
        }
        kept = next.point;
        index.onClosed(next.indexEnd);
        next = null;
        Writes writes = new Writes().put(StorageTable.SEALED.first(), kept.encode());
        catalogue.closeHeld(kept.block().height(), writes);
        disk.write(writes, () -> {});
        return false;
    }

    private boolean endsVolume(long afterHeight, long throughHeight) {
        return volumes.closedAt(throughHeight) > volumes.closedAt(afterHeight);
    }
}
