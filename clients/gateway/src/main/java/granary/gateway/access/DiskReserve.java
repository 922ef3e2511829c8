package granary.gateway.access;

import granary.runtime.disk.TimedFiles;
import java.io.File;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Keeps the end of the gateway's disk from the callers that have filled it. Once less than the reserve is free, a caller
 * has nothing more signed if it has had more stored, since the gateway started, than is left. The others go on.
 */
public final class DiskReserve {
    static final long RESERVE_BYTES = 2L << 30;

    /** Less than this lasts for no more than a moment of payments. */
    private static final long LEAST_BYTES = 1 << 20;

    private final LongSupplier freeBytes;
    private final Map<String, Long> stored = new HashMap<>();

    public DiskReserve(LongSupplier freeBytes) {
        this.freeBytes = freeBytes;
    }

    /** A file system that tells no size, or cannot be asked, is not thereby full. Its writes will show whether it is. */
    public static DiskReserve of(Path folder) {
        File file = folder.toFile();
        return new DiskReserve(() -> TimedFiles.read("free space", folder, () -> {
            long free = file.getUsableSpace();
            return free == 0 && file.getTotalSpace() == 0 ? Long.MAX_VALUE : free;
        }));
    }

    public boolean isUsedUp() {
        return freeBytes.getAsLong() < LEAST_BYTES;
    }

    /** Returns whether the caller may have this much more kept for ever, and if so counts it. */
    public boolean tryStore(String caller, long bytes) {
        long free = freeBytes.getAsLong();
        synchronized (this) {
            long total = stored.getOrDefault(caller, 0L) + bytes;
            if (free < RESERVE_BYTES && total > free) {
                return false;
            }
            stored.put(caller, total);
            return true;
        }
    }
}
