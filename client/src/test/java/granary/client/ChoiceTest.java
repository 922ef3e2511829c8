package granary.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChoiceTest {
    private static final Genesis GENESIS = SampleGenesis.GENESIS;

    @Test
    void membersSpreadOverAllExecutorsAndEachCanReachEveryOne() {
        List<NodeId> executors = GENESIS.execution().nodes();
        List<List<NodeId>> orders = IntStream.range(0, 45)
                .mapToObj(member -> ExecutorChoice.order(GENESIS, member))
                .toList();

        assertThat(orders).allSatisfy(order -> assertThat(order).containsExactlyInAnyOrderElementsOf(executors));
        assertThat(orders.stream().map(List::getFirst).distinct()).containsExactlyElementsOf(executors);
    }
}
