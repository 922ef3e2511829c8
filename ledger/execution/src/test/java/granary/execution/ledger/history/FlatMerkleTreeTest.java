package granary.execution.ledger.history;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.crypto.HashDomain;
import granary.protocol.crypto.MerkleTree;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FlatMerkleTreeTest {
    private final RandomGenerator random = new SplittableRandom(1);

    @Test
    void flatTreeHasThePlainShapeAtEverySize() {
        for (int size : IntStream.concat(IntStream.rangeClosed(0, 600), IntStream.of(2047, 2048, 2049, 4097, 6146))
                .toArray()) {
            var values = new byte[size];
            random.nextBytes(values);
            var builder = new FlatMerkleTree.Builder(random.nextInt(2 * size + 1));
            for (int from = 0, end = 0; from < size; from = end) {
                end = random.nextInt(from, size + 1);
                builder.addValues(Arrays.copyOfRange(values, from, end), 1);
            }
            FlatMerkleTree flat = builder.build();
            var plain = new MerkleTree(IntStream.range(0, size)
                    .mapToObj(leaf -> HashDomain.LEAF.hash(values, leaf, 1))
                    .toList());
            assertThat(flat.root()).isEqualTo(plain.root());
            IntStream.range(0, size)
                    .forEach(leaf -> assertThat(flat.path(0, leaf)).isEqualTo(plain.path(leaf)));
            List<Integer> some = IntStream.range(0, size)
                    .filter(_ -> random.nextBoolean())
                    .boxed()
                    .toList();
            assertThat(flat.paths(some))
                    .isEqualTo(some.stream().map(plain::path).toList());
        }
    }
}
