package granary.execution.catchup;

import granary.execution.ledger.RecentRegisters;
import granary.execution.ledger.Register;
import granary.protocol.genesis.NodeId;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The register as it was at recent heights, for learners. Each costs only what has been replaced since, but under load
 * that is megabytes a block, so few are kept. The one that a learner is taking stays for as long as it goes on asking.
 */
final class EarlierRegisters {
    private static final int MAX_RECENT = 256;
    private static final long MAX_WANTED_BYTES = 128L << 20;
    private static final long IDLE_MILLIS = 30_000;

    /** The bytes are at least what has been replaced of it. */
    private record InUse(long height, Register register, long bytes, long askedMillis) {
        InUse after(long replacedBytes) {
            return new InUse(height, register, Math.min(register.heapBytes(), bytes + replacedBytes), askedMillis);
        }
    }

    private final RecentRegisters recent;
    private final Map<NodeId, InUse> byLearner = new TreeMap<>();

    EarlierRegisters(long height, Register register) {
        recent = new RecentRegisters(MAX_RECENT, height, register);
    }

    void ran(long height, Register register, long replacedBytes, long nowMillis) {
        recent.ran(height, register, replacedBytes);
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
            Register found = recent.at(height);
            if (found == null) {
                return null;
            }
            use = new InUse(height, found, 0, nowMillis).after(recent.replacedBytesSince(height));
        }
        byLearner.put(learner, new InUse(height, use.register, use.bytes, nowMillis));
        return use.register;
    }
}
