package granary.storage.accept;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Principal;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the bytes of the pieces that have been accepted and are not yet on disk. Quotas count batches, and all lanes' quotas together
 * can be larger than the heap. Each lane has a share of its own, so that no flood can keep another lane's pieces out.
 */
final class UnsyncedPieces {
    /** Any lane may add a piece while less than this waits for the disk. As much again is divided among the lanes. It grows with the capacity. */
    private static final int MAX_COMMON_BYTES = 32 << 20;

    private final Map<Principal, Long> bytesByLane = new HashMap<>();
    private final long commonBytes;
    private final long shareBytes;
    private long bytes;

    UnsyncedPieces(Epoch epoch) {
        commonBytes = epoch.capacity().scaled(MAX_COMMON_BYTES);
        shareBytes = commonBytes / epoch.lanes().size();
    }

    boolean admits(BatchHeader header) {
        return bytes < commonBytes || bytesByLane.getOrDefault(header.disperser(), 0L) < shareBytes;
    }

    /** Returns the action that gives the bytes back. */
    Runnable charge(BatchHeader header, int pieceBytes) {
        Principal lane = header.disperser();
        add(lane, pieceBytes);
        return () -> add(lane, -pieceBytes);
    }

    private void add(Principal lane, long change) {
        bytes += change;
        bytesByLane.merge(lane, change, Long::sum);
    }
}
