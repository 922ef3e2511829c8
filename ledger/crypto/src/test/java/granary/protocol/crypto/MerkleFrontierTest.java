package granary.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.MerkleFrontier.Subtree;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MerkleFrontierTest {
    private static final List<Hash> LEAVES =
            IntStream.range(0, 700).mapToObj(leaf -> new Hash(leaf, 1, 2, 3)).toList();

    @Test
    void howeverLeavesAreAppendedThePeaksAndTheReportedSubtreesAreThoseOfTheWholeTree() {
        var random = new SplittableRandom(1);
        for (int most : List.of(2, 9, 100, 701)) {
            MerkleFrontier frontier = MerkleFrontier.EMPTY;
            Map<Subtree, Hash> reported = new HashMap<>();
            for (int size = 0; size < LEAVES.size(); ) {
                int end = Math.min(LEAVES.size(), size + random.nextInt(most));
                byte[] hashes =
                        new LayoutWriter().each(LEAVES.subList(size, end)).toArray();
                frontier = frontier.withLeaves(
                        hashes,
                        3,
                        (subtree, root) ->
                                assertThat(reported.put(subtree, root)).isNull());
                size = end;

                assertThat(frontier).isEqualTo(frontierOf(size));
            }
            assertThat(reported).hasSize(87 + 43 + 21 + 10 + 5 + 2 + 1);
            reported.forEach((subtree, root) -> assertThat(root).isEqualTo(rootOf(subtree)));
        }
    }

    @Test
    void theSubtreesThatCoverARangeLeadFromTheFrontierAtItsStartToThatAtItsEnd() {
        for (int from = 0; from < 40; from++) {
            for (int end = from; end < 70; end++) {
                MerkleFrontier frontier = frontierOf(from);
                for (Subtree subtree : MerkleFrontier.cover(from, end)) {
                    frontier = frontier.withSubtree(subtree, rootOf(subtree));
                }

                assertThat(frontier).isEqualTo(frontierOf(end));
            }
        }
    }

    private static MerkleFrontier frontierOf(int size) {
        List<Hash> peaks = IntStream.iterate(10, level -> level >= 0, level -> level - 1)
                .filter(level -> (size >> level) % 2 == 1)
                .mapToObj(level -> rootOf(new Subtree(level, size >> level << level)))
                .toList();
        return new MerkleFrontier(size, peaks);
    }

    private static Hash rootOf(Subtree subtree) {
        int end = (int) subtree.end();
        return new MerkleTree(LEAVES.subList(end - (1 << subtree.level()), end)).root();
    }
}
