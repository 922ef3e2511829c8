package granary.storage;

import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** The pieces of the last few seconds, which are the ones that executors ask for. */
final class PieceCache {
    private static final int MAX_BYTES = 8 << 20;
    private static final int MAX_BATCHES = 1024;

    private final LinkedHashMap<BatchKey, Holding> recent = new LinkedHashMap<>();
    private int bytes;

    void put(Holding holding) {
        if (recent.putIfAbsent(holding.key(), holding) == null) {
            bytes += holding.pieceBytes();
        }
        while (bytes > MAX_BYTES || recent.size() > MAX_BATCHES) {
            bytes -= recent.pollFirstEntry().getValue().pieceBytes();
        }
    }

    @Nullable
    Holding get(BatchKey key) {
        return recent.get(key);
    }
}
