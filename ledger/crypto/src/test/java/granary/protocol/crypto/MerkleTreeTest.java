package granary.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MerkleTreeTest {
    @Test
    void aPathProvesItsLeafAtItsIndexAndNowhereElse() {
        for (int size = 1; size <= 33; size++) {
            List<Hash> leaves = leaves(size);
            var tree = new MerkleTree(leaves);
            for (int leaf = 0; leaf < size; leaf++) {
                for (int claimed = -1; claimed <= size; claimed++) {
                    assertThat(tree.path(leaf).proves(leaves.get(leaf), claimed, size, tree.root()))
                            .isEqualTo(claimed == leaf);
                }
            }
        }
    }

    @Test
    void theShapeIsThatOfRfc6962() {
        for (int size = 1; size <= 70; size++) {
            assertThat(new MerkleTree(leaves(size)).root()).isEqualTo(recursiveRoot(leaves(size)));
        }
    }

    @Test
    void twoChildrenCannotPassForALeaf() {
        List<Hash> leaves = leaves(2);

        assertThat(HashDomain.LEAF.hash(out -> out.each(leaves)))
                .isNotEqualTo(new MerkleTree(leaves).root())
                .isNotEqualTo(MerkleTree.join(leaves.getFirst(), leaves.getLast()));
    }

    @Test
    void rememberedJoinsAreOfBothChildren() {
        var joins = new MerkleJoinCache();
        for (Hash left : leaves(100)) {
            for (Hash right : leaves(3)) {
                assertThat(joins.apply(left, right)).isEqualTo(MerkleTree.join(left, right));
                assertThat(joins.apply(right, left)).isEqualTo(MerkleTree.join(right, left));
            }
        }
    }

    private static Hash recursiveRoot(List<Hash> leaves) {
        if (leaves.size() == 1) {
            return leaves.getFirst();
        }
        int split = Integer.highestOneBit(leaves.size() - 1);
        return MerkleTree.join(
                recursiveRoot(leaves.subList(0, split)), recursiveRoot(leaves.subList(split, leaves.size())));
    }

    private static List<Hash> leaves(int count) {
        return IntStream.range(0, count)
                .mapToObj(i -> HashDomain.LEAF.hash(out -> out.i32(i)))
                .toList();
    }
}
