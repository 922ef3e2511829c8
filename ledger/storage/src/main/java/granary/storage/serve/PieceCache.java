package granary.storage.serve;

import granary.storage.store.BatchKey;
import granary.storage.store.StoredPiece;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** Caches the pieces of the last few seconds, which are the ones that executors ask for. */
public final class PieceCache {
    /** The total size of the recent pieces that are served from memory. */
    private static final int MAX_BYTES = 8 << 20;
    /** The number of recent pieces that are served from memory. */
    private static final int MAX_BATCHES = 1024;

    private final LinkedHashMap<BatchKey, StoredPiece> recent = new LinkedHashMap<>();
    private int bytes;

    public void put(StoredPiece holding) {
        if (recent.putIfAbsent(holding.key(), holding) == null) {
            bytes += holding.pieceBytes();
        }
        while (bytes > MAX_BYTES || recent.size() > MAX_BATCHES) {
            bytes -= recent.pollFirstEntry().getValue().pieceBytes();
        }
    }

    @Nullable
    StoredPiece get(BatchKey key) {
        return recent.get(key);
    }
}
