package granary.protocol.crypto;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * One Merkle proof for many leaves of a {@link MerkleTree}: the siblings that the leaves do not give themselves, level
 * by level from the lowest, and from left to right in each.
 */
public record MerkleMultiPath(List<Hash> siblings) implements Encodable {
    public static final MerkleMultiPath EMPTY = new MerkleMultiPath(List.of());

    /** Gives the nodes of a tree. The leaves have level 0. */
    public interface Nodes {
        Hash at(int level, long index);
    }

    /** Is shown each two nodes of a level that are joined. */
    private interface Joins {
        void show(int level, long parent, Hash left, Hash right);

        default Hash join(int level, long parent, Hash left, Hash right) {
            show(level, parent, left, right);
            return MerkleTree.join(left, right);
        }
    }

    private record Parent(int childrenLevel, long index) {}

    public MerkleMultiPath {
        siblings = List.copyOf(siblings);
    }

    public static MerkleMultiPath read(LayoutReader in) {
        return new MerkleMultiPath(in.each(in.i32(), Hash::read));
    }

    /** Proves the leaves with these indexes, which must rise, in a tree of so many leaves. */
    public static MerkleMultiPath of(long[] indexes, long leaves, Nodes nodes) {
        var siblings = new ArrayList<Hash>();
        long[] at = indexes.clone();
        int count = at.length;
        int level = 0;
        for (long last = leaves - 1; last > 0; last /= 2, level++) {
            int parents = 0;
            for (int i = 0; i < count; i++) {
                if (isPaired(at, i, count)) {
                    i++;
                } else if ((at[i] ^ 1) <= last) {
                    siblings.add(nodes.at(level, at[i] ^ 1));
                }
                at[parents++] = at[i] / 2;
            }
            count = parents;
        }
        return new MerkleMultiPath(siblings);
    }

    /** Whether the indexes rise, and the tree has these hashes there. The number of leaves must come from something signed. */
    public boolean proves(long[] indexes, List<Hash> hashes, long leaves, Hash root) {
        return proves(indexes, hashes, leaves, root, (_, _, _, _) -> {});
    }

    /** Checks the same, and returns each leaf's own path. The result is empty unless it holds. */
    public Optional<List<MerklePath>> split(long[] indexes, List<Hash> hashes, long leaves, Hash root) {
        var joined = new HashMap<Parent, List<Hash>>();
        Joins keep = (level, parent, left, right) -> joined.put(new Parent(level, parent), List.of(left, right));
        if (!proves(indexes, hashes, leaves, root, keep)) {
            return Optional.empty();
        }
        Nodes known = (level, index) ->
                Objects.requireNonNull(joined.get(new Parent(level, index / 2))).get((int) (index % 2));
        return Optional.of(Arrays.stream(indexes)
                .mapToObj(index -> new MerklePath(of(new long[] {index}, leaves, known).siblings))
                .toList());
    }

    private boolean proves(long[] indexes, List<Hash> hashes, long leaves, Hash root, Joins joins) {
        for (int i = 0; i < indexes.length; i++) {
            if (indexes[i] <= (i == 0 ? -1 : indexes[i - 1]) || indexes[i] >= leaves) {
                return false;
            }
        }
        Iterator<Hash> given = siblings.iterator();
        long[] at = indexes.clone();
        Hash[] nodes = hashes.toArray(Hash[]::new);
        int count = at.length;
        int level = 0;
        for (long last = leaves - 1; last > 0; last /= 2, level++) {
            int parents = 0;
            for (int i = 0; i < count; i++) {
                Hash node = nodes[i];
                if (isPaired(at, i, count)) {
                    node = joins.join(level, at[i] / 2, node, nodes[++i]);
                } else if ((at[i] ^ 1) <= last) {
                    if (!given.hasNext()) {
                        return false;
                    }
                    node = at[i] % 2 == 0
                            ? joins.join(level, at[i] / 2, node, given.next())
                            : joins.join(level, at[i] / 2, given.next(), node);
                }
                nodes[parents] = node;
                at[parents++] = at[i] / 2;
            }
            count = parents;
        }
        return !given.hasNext() && (count == 0 || nodes[0].equals(root));
    }

    @Override
    public void write(LayoutWriter out) {
        out.i32(siblings.size()).each(siblings);
    }

    private static boolean isPaired(long[] indexes, int i, int count) {
        return i + 1 < count && indexes[i + 1] == (indexes[i] ^ 1);
    }
}
