package granary.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import granary.localnet.NodeReport;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ConfirmedStatusTest {
    @Test
    void aStorageNodeIsReadyOnlyIfItSaysSoAtOrAboveTheHeight() {
        List<NodeReport> told = List.of(
                report(NodeId.storage(0), "ready", 99),
                report(NodeId.storage(1), "ready", 100),
                report(NodeId.storage(2), "refilling", 101),
                report(NodeId.execution(0), "ready", 99));

        assertThat(ConfirmedStatus.asOf(100, told))
                .extracting(NodeReport::state)
                .containsExactly("catching-up", "ready", "refilling", "ready");
    }

    @ParameterizedTest
    @EnumSource(Layer.class)
    void aNodeThatHasNotReadItsDataIsNotConfirmed(Layer layer) {
        List<NodeReport> told = List.of(report(new NodeId(layer, 0), "ready", 100, false));

        assertThat(ConfirmedStatus.asOf(100, told))
                .extracting(NodeReport::state)
                .containsExactly("refilling");
    }

    private static NodeReport report(NodeId node, String state, long height) {
        return report(node, state, height, state.equals("ready"));
    }

    private static NodeReport report(NodeId node, String state, long height, boolean verified) {
        return new NodeReport(
                node,
                OptionalLong.empty(),
                Optional.empty(),
                "",
                state,
                height,
                "",
                new TreeMap<>(),
                verified,
                Optional.empty(),
                Optional.empty());
    }
}
