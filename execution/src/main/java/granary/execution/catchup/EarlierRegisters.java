package granary.execution.catchup;

import granary.execution.ledger.Register;
import granary.protocol.genesis.NodeId;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The register as it was at recent heights, for learners. Each costs only what has been replaced since, but under load
 * that is megabytes a block, so few are kept. The one that a learner is taking stays for as long as it goes on asking.
 */
final class EarlierRegisters {
    private static final long MAX_RECENT_BYTES = 64L << 20;
    private static final int MAX_RECENT = 256;
    private static final long MAX_WANTED_BYTES = 128L << 20;
    private static final long IDLE_MILLIS = 30_000;

    /** The bytes are what its own block replaced. */
    private record Recent(Register register, long replacedBytes) {}

    /** The bytes are at least what has been replaced of it. */
    private record InUse(long height, Register register, long bytes, long askedMillis) {
        InUse after(long replacedBytes) {
            return new InUse(height, register, Math.min(register.heapBytes(), bytes + replacedBytes), askedMillis);
        }
    }

    private final NavigableMap<Long, Recent> recent = new TreeMap<>();
    private final Map<NodeId, InUse> byLearner = new TreeMap<>();
    private long recentBytes;

    EarlierRegisters(long height, Register register) {
        recent.put(height, new Recent(register, 0));
    }

    void ran(long height, Register register, long replacedBytes, long nowMillis) {
        recent.put(height, new Recent(register, replacedBytes));
        recentBytes += replacedBytes;
        while (recent.size() > MAX_RECENT || recentBytes > MAX_RECENT_BYTES) {
            recent.pollFirstEntry();
            recentBytes -= recent.firstEntry().getValue().replacedBytes;
        }
        byLearner.replaceAll((_, use) -> use.after(replacedBytes));
        byLearner.values().removeIf(use -> nowMillis - use.askedMillis > IDLE_MILLIS);
        // The costliest goes first, so a liar that clings to an old height cannot push out a newcomer.
        while (byLearner.values().stream().mapToLong(InUse::bytes).sum() > MAX_WANTED_BYTES) {
            byLearner.values().remove(Collections.max(byLearner.values(), Comparator.comparingLong(InUse::bytes)));
        }
    }

    /** Null if it is gone, or has not come yet. */
    @Nullable
    Register at(long height, NodeId learner, long nowMillis) {
        InUse use = byLearner.get(learner);
        if (use == null || use.height != height) {
            Recent found = recent.get(height);
            if (found == null) {
                return null;
            }
            long since = recent.tailMap(height, false).values().stream()
                    .mapToLong(Recent::replacedBytes)
                    .sum();
            use = new InUse(height, found.register, 0, nowMillis).after(since);
        }
        byLearner.put(learner, new InUse(height, use.register, use.bytes, nowMillis));
        return use.register;
    }
}
