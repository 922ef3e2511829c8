package granary.protocol.crypto;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A Merkle proof: the siblings on the way from a leaf to the root of a {@link MerkleTree}, lowest first. */
public record MerklePath(List<Hash> siblings) implements Encodable {
    public static final MerklePath EMPTY = new MerklePath(List.of());

    public MerklePath {
        siblings = List.copyOf(siblings);
    }

    public static MerklePath read(LayoutReader in) {
        return new MerklePath(in.each(in.u8(), Hash::read));
    }

    /** A path pins the leaf's index only if the number of leaves comes from something that is signed. */
    public boolean proves(Hash leaf, long index, long leaves, Hash root) {
        return root.equals(rootFrom(leaf, index, leaves));
    }

    /**
     * Returns the root that the path leads to, or null if no path of this length starts at that index in a tree of that
     * size.
     */
    public @Nullable Hash rootFrom(Hash leaf, long index, long leaves) {
        return rootFrom(leaf, index, leaves, MerkleTree::join);
    }

    /** Computes the same root, for a caller that checks many paths with one {@link MerkleJoinCache}. */
    public @Nullable Hash rootFrom(Hash leaf, long index, long leaves, BinaryOperator<Hash> join) {
        return rootFrom(leaf, index, leaves, siblings.size(), siblings::get, join);
    }

    /** Computes the same root from a path of that length which has not been decoded. */
    public static @Nullable Hash rootFrom(
            Hash leaf, long index, long leaves, int length, IntFunction<Hash> siblings, BinaryOperator<Hash> join) {
        if (index < 0 || index >= leaves) {
            return null;
        }
        Hash node = leaf;
        int used = 0;
        for (long at = index, last = leaves - 1; last > 0; at /= 2, last /= 2) {
            if ((at ^ 1) <= last) {
                if (used == length) {
                    return null;
                }
                Hash sibling = siblings.apply(used++);
                node = at % 2 == 0 ? join.apply(node, sibling) : join.apply(sibling, node);
            }
        }
        return used == length ? node : null;
    }

    @Override
    public void write(LayoutWriter out) {
        out.u8(siblings.size()).each(siblings);
    }
}
