package granary.execution.ledger.register;

import granary.protocol.crypto.Hash;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The nodes of the register's Merkle tree that one update replaced, as they were before it. */
public final class ReplacedNodes {
    static final ReplacedNodes NONE = new ReplacedNodes(List.of());

    /** The indexes rise, and the hashes lie back to back in the same order. */
    static final class Level {
        private final int[] indexes;
        private final byte[] hashes;

        Level(int[] indexes, byte[] hashes) {
            this.indexes = indexes;
            this.hashes = hashes;
        }
    }

    private final List<Level> levels;

    ReplacedNodes(List<Level> levels) {
        this.levels = levels;
    }

    /** Returns the node's earlier hash, or null if the update did not change it. */
    @Nullable
    Hash find(int level, int index) {
        if (level >= levels.size()) {
            return null;
        }
        int item = Arrays.binarySearch(levels.get(level).indexes, index);
        return item < 0 ? null : Hash.at(levels.get(level).hashes, item * Hash.BYTES);
    }
}
