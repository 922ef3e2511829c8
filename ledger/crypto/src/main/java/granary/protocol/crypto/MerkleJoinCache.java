package granary.protocol.crypto;

import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Caches recent results of {@link MerkleTree#join}, to speed up the checking of many Merkle proofs. Paths of
 * neighbouring leaves share most of their nodes, so checking them in a row costs about one hash each. It is not
 * thread-safe.
 */
public final class MerkleJoinCache implements BinaryOperator<Hash> {
    private static final int SLOTS = 64;

    private record Join(Hash left, Hash right, Hash parent) {}

    private final @Nullable Join[] recent = new Join[SLOTS];

    @Override
    public Hash apply(Hash left, Hash right) {
        int slot = (int) left.word0() & (SLOTS - 1);
        Join join = recent[slot];
        if (join == null || !join.left.equals(left) || !join.right.equals(right)) {
            join = new Join(left, right, MerkleTree.join(left, right));
            recent[slot] = join;
        }
        return join.parent;
    }
}
