package granary.client.peer;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.SampleGenesis;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ExecutorSelectorTest {
    private static final Genesis GENESIS = SampleGenesis.GENESIS;

    @Test
    void membersSpreadOverAllExecutorsAndEachCanReachEveryOne() {
        List<NodeId> executors = GENESIS.execution().nodes();
        List<List<NodeId>> orders = IntStream.range(0, 45)
                .mapToObj(member -> ExecutorSelector.order(GENESIS, member))
                .toList();

        assertThat(orders).allSatisfy(order -> assertThat(order).containsExactlyInAnyOrderElementsOf(executors));
        assertThat(orders.stream().map(List::getFirst).distinct()).containsExactlyElementsOf(executors);
    }
}
