package granary.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MerkleMultiPathTest {
    @Test
    void everySubsetOfEverySmallTreeIsProvenAndNothingElseIs() {
        for (int size = 1; size <= 9; size++) {
            List<Hash> all = IntStream.range(0, size)
                    .mapToObj(leaf -> HashDomain.LEAF.hash(new byte[] {(byte) leaf}))
                    .toList();
            for (long subset = 1; subset < 1 << size; subset++) {
                check(
                        all,
                        BitSet.valueOf(new long[] {subset}).stream()
                                .asLongStream()
                                .toArray());
            }
        }
    }

    private static void check(List<Hash> all, long[] indexes) {
        int size = all.size();
        Hash root = new MerkleTree(all).root();
        List<Hash> leaves =
                Arrays.stream(indexes).mapToObj(index -> all.get((int) index)).toList();
        var path = MerkleMultiPath.of(
                indexes,
                size,
                (level, index) -> new MerkleTree(
                                all.subList((int) index << level, Math.min(size, (int) (index + 1) << level)))
                        .root());

        assertThat(path.proves(indexes, leaves, size, root)).isTrue();
        var longer = new MerkleMultiPath(
                Stream.concat(path.siblings().stream(), Stream.of(root)).toList());
        assertThat(longer.proves(indexes, leaves, size, root)).isFalse();
        for (int at = 0; at < indexes.length; at++) {
            var altered = new ArrayList<>(leaves);
            altered.set(at, Hash.ZERO);
            assertThat(path.proves(indexes, altered, size, root)).isFalse();
            for (int step : new int[] {-1, 1}) {
                long[] moved = indexes.clone();
                moved[at] += step;
                assertThat(path.proves(moved, leaves, size, root)).isFalse();
            }
        }
    }
}
