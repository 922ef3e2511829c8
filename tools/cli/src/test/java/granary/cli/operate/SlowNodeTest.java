package granary.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import granary.localnet.NodeReport;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.runtime.monitor.StallMeter;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.TestGenesis;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class SlowNodeTest {
    private static final Genesis GENESIS = new TestGenesis(NetworkSize.FULL).genesis();

    @Test
    void elevenOrderersNameALeaderAndItsMember() {
        assertThat(named(
                        node -> node.layer() == Layer.ORDERING && node.index() >= 20,
                        "failed_turns_percent.ordering:7"))
                .containsExactly("SLOW: ordering:7, of member 2 (member 2): it fails 80% of its turns as leader.");
    }

    @Test
    void tenOrderersAndAllOtherNodesNameNobody() {
        assertThat(named(
                        node -> node.layer() != Layer.ORDERING || node.index() > 20, "failed_turns_percent.ordering:7"))
                .isEmpty();
    }

    @Test
    void aStalledNodeOfAnyLayerNamesItself() {
        assertThat(named(NodeId.storage(9)::equals, StallMeter.METRIC))
                .containsExactly("SLOW: storage:9, of member 4 (member 4): it is stalled for 80% of the time.");
    }

    private static List<String> named(Predicate<NodeId> tells, String metric) {
        List<NodeReport> reports = GENESIS.nodes().stream()
                .map(node -> new NodeReport(
                        node,
                        OptionalLong.empty(),
                        Optional.empty(),
                        "host:1",
                        "ready",
                        1,
                        "",
                        new TreeMap<>(Map.of(metric, tells.test(node) ? 80L : 0L))))
                .toList();
        return SlowNode.among(GENESIS, reports).stream().map(SlowNode::inWords).toList();
    }
}
