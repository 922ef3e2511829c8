package granary.execution.ledger.register;

import granary.protocol.crypto.Hash;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The nodes of the register's Merkle tree that one update replaced, as they were before it. */
public final class ReplacedNodes {
    static final ReplacedNodes NONE = new ReplacedNodes(List.of());

    /** What one part of the update replaced, at each level from one on. */
    record Part(int firstLevel, List<ChangedNodes> levels) {}

    private final List<Part> parts;

    ReplacedNodes(List<Part> parts) {
        this.parts = parts;
    }

    /** Returns the node's earlier hash, or null if the update did not change it. */
    @Nullable
    Hash find(int level, int index) {
        for (Part part : parts) {
            int own = level - part.firstLevel;
            Hash found =
                    own >= 0 && own < part.levels.size() ? part.levels.get(own).find(index) : null;
            if (found != null) {
                return found;
            }
        }
        return null;
    }
}
