package granary.protocol.crypto;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * A binary Merkle tree, in the shape of RFC 6962 that every tree in the ledger has. Neighbours are paired level by
 * level, and a node left without a neighbour moves up unchanged. The root of no leaves is zero.
 */
public final class MerkleTree {
    private final List<Hash[]> levels = new ArrayList<>();

    /** Takes hashes made with {@link HashDomain#LEAF}, or the roots of aligned subtrees of equal height. */
    public MerkleTree(List<Hash> leaves) {
        Hash[] level = leaves.toArray(Hash[]::new);
        levels.add(level);
        while (level.length > 1) {
            var above = new Hash[(level.length + 1) / 2];
            for (int i = 0; i < above.length; i++) {
                above[i] = 2 * i + 1 < level.length ? join(level[2 * i], level[2 * i + 1]) : level[2 * i];
            }
            levels.add(above);
            level = above;
        }
    }

    public static Hash join(Hash left, Hash right) {
        var pair = new byte[2 * Hash.BYTES];
        left.copyTo(pair, 0);
        right.copyTo(pair, Hash.BYTES);
        return HashDomain.INNER_NODE.hash(pair);
    }

    public Hash root() {
        Hash[] top = levels.getLast();
        return top.length == 0 ? Hash.ZERO : top[0];
    }

    public MerklePath path(int leaf) {
        var siblings = new ArrayList<Hash>(levels.size());
        int index = Objects.checkIndex(leaf, levels.getFirst().length);
        for (Hash[] level : levels) {
            if ((index ^ 1) < level.length) {
                siblings.add(level[index ^ 1]);
            }
            index /= 2;
        }
        return new MerklePath(siblings);
    }
}
