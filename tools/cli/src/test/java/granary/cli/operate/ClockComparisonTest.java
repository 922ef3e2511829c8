package granary.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import granary.localnet.NodeReport;
import granary.protocol.genesis.NodeId;
import granary.runtime.OperatorClient;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ClockComparisonTest {
    @Test
    void thisMachineIsWarnedOnlyIfMostNodesDisagreeWithIt() {
        assertThat(warningFor(-45_010, -45_020, 0).orElseThrow()).contains("45 s ahead of");
        assertThat(warningFor(400_000, 400_000, 400_000).orElseThrow()).contains("400 s behind");
        assertThat(warningFor(-45_000, -30, 20)).isEmpty();
        assertThat(warningFor()).isEmpty();
    }

    private static Optional<String> warningFor(long... leadsMillis) {
        return ClockComparison.warning(LongStream.of(leadsMillis)
                .mapToObj(lead -> new NodeReport(
                        NodeId.storage(0),
                        OptionalLong.empty(),
                        Optional.empty(),
                        "",
                        "ready",
                        1,
                        "",
                        new TreeMap<>(Map.of(OperatorClient.CLOCK_LEAD_METRIC, lead))))
                .toList());
    }
}
