package granary.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.protocol.genesis.Layer;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkerPoolsTest {
    @Test
    void everyPartHasRunOnceWhenTheCallReturns() {
        try (WorkerPools pools = WorkerPools.forNode(Layer.EXECUTION)) {
            for (int round = 0; round < 2000; round++) {
                var runs = new int[round % 40];
                pools.forkAndJoin(runs.length, part -> runs[part]++);
                assertThat(IntStream.of(runs)).allMatch(count -> count == 1);
            }
        }
    }

    @Test
    void whatAPartThrowsIsThrownByTheCallEvenFromAPartOfAPart() {
        try (WorkerPools pools = WorkerPools.forNode(Layer.EXECUTION)) {
            assertThatThrownBy(() -> pools.forkAndJoin(
                            16, outer -> pools.forkAndJoin(16, inner -> Objects.checkIndex(outer + inner, 30))))
                    .isInstanceOf(IndexOutOfBoundsException.class);
        }
    }
}
