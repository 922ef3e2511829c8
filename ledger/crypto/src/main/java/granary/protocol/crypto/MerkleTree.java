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
            Hash[] above = above(level);
            levels.add(above);
            level = above;
        }
    }

    private static Hash[] above(Hash[] level) {
        var nodes = new byte[level.length * Hash.BYTES];
        for (int i = 0; i < level.length; i++) {
            level[i].copyTo(nodes, i * Hash.BYTES);
        }
        int pairs = level.length / 2;
        var joined = new byte[pairs * Hash.BYTES];
        HashDomain.INNER_NODE.hashEach(pairs, nodes, 0, 2 * Hash.BYTES, joined, 0);
        var above = new Hash[level.length - pairs];
        for (int i = 0; i < above.length; i++) {
            above[i] = i < pairs ? Hash.at(joined, i * Hash.BYTES) : level[2 * i];
        }
        return above;
    }

    public static Hash join(Hash left, Hash right) {
        return HashDomain.INNER_NODE.hash(left, right);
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
