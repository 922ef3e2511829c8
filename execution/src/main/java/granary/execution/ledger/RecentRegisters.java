package granary.execution.ledger;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The register as it was at the latest heights. Each costs only what has been replaced since, but one member can have every
 * block replace tens of megabytes. So they are bounded by that as well as by their number.
 */
public final class RecentRegisters {
    private static final long MAX_BYTES = 64L << 20;

    /** The bytes are what its own block replaced. */
    private record Recent(Register register, long replacedBytes) {}

    private final int maxCount;
    private final NavigableMap<Long, Recent> byHeight = new TreeMap<>();
    private long bytes;

    public RecentRegisters(int maxCount, long height, Register register) {
        this.maxCount = maxCount;
        byHeight.put(height, new Recent(register, 0));
    }

    public void ran(long height, Register register, long replacedBytes) {
        byHeight.put(height, new Recent(register, replacedBytes));
        bytes += replacedBytes;
        while (byHeight.size() > maxCount || bytes > MAX_BYTES) {
            byHeight.pollFirstEntry();
            bytes -= byHeight.firstEntry().getValue().replacedBytes;
        }
    }

    /** Null if it is gone, or has not come yet. */
    public @Nullable Register at(long height) {
        Recent found = byHeight.get(height);
        return found == null ? null : found.register;
    }

    public long replacedBytesSince(long height) {
        return byHeight.tailMap(height, false).values().stream()
                .mapToLong(Recent::replacedBytes)
                .sum();
    }
}
