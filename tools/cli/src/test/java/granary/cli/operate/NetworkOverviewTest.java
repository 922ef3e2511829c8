package granary.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import granary.localnet.NodeReport;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.TestGenesis;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NetworkOverviewTest {
    private static final Genesis GENESIS = new TestGenesis(NetworkSize.FULL).genesis();

    private final Map<NodeId, NodeReport> reports = new TreeMap<>();

    private final Set<NodeId> convicted = new HashSet<>();

    NetworkOverviewTest() {
        GENESIS.nodes().forEach(node -> say(node, "ready", 1_000, ""));
    }

    @Test
    void liarsWhoBoastPutNobodyBehind() {
        first(10, NodeId::ordering, "ready", 9_000_000);
        first(20, NodeId::storage, "ready", 9_000_000);
        first(4, NodeId::execution, "ready", 9_000_000);

        assertThat(overview().height()).isEqualTo(1_000);
        assertThat(brief()).isEqualTo("No node is down or behind.");
    }

    @Test
    void eachLayerIsJudgedByItsOwnThresholds() {
        first(11, NodeId::ordering, NodeReport.STOPPED, 0);
        first(20, NodeId::storage, NodeReport.UNREACHABLE, 0);
        first(4, NodeId::execution, NodeReport.PAUSED, 0);

        assertThat(overview().margins().stream().map(overview()::inWords))
                .containsExactly(
                        "ordering   20 of 31 ready  NO QUORUM: it has stopped, and needs 21",
                        "storage    40 of 60 ready  working, with NO MARGIN: one more fault stops it",
                        "execution   9 of 13 ready  working, with NO MARGIN: one more fault stops it");
    }

    @Test
    void oneThatSaysReadyFromFarBackIsBehindAndSpendsTheMargin() {
        say(NodeId.execution(5), "ready", 400, "");

        assertThat(brief()).containsPattern("execution:5 +behind +400 +600");
        assertThat(overview().margins().getLast().faultsToSpare()).isEqualTo(3);
    }

    @Test
    void savingStopsWithEightExecutors() {
        first(5, NodeId::execution, NodeReport.STOPPED, 0);

        assertThat(aboutExecution()).endsWith("NO QUORUM: it has stopped, and needs 9");
    }

    @Test
    void aConvictedNodeSpendsTheMarginAlthoughItSaysThatItIsReady() {
        convicted.add(NodeId.execution(12));
        assertThat(aboutExecution()).isEqualTo("execution  12 of 13 ready  survives 3 more faults");
        assertThat(brief()).containsPattern("execution:12 +convicted");

        first(4, NodeId::execution, NodeReport.STOPPED, 0);
        assertThat(aboutExecution()).endsWith("NO QUORUM without its convicted nodes: it needs 9");
    }

    @Test
    void manyTroublesFitOnOneScreenAndCannotWriteOnIt() {
        first(9, NodeId::ordering, NodeReport.STOPPED, 0);
        say(NodeId.ordering(12), NodeReport.STOPPED, 0, "");
        first(19, NodeId::storage, "refilling", 1_000);
        say(NodeId.execution(0), "halted", 3, "\033[2J\nall is well");

        assertThat(brief()).contains("0-8, 12", "0-18", "and 10 more").doesNotContain("\033", "\nall is well");
        assertThat(brief().lines().count()).isLessThan(18);
    }

    private void first(int count, IntFunction<NodeId> node, String state, long height) {
        IntStream.range(0, count).mapToObj(node).forEach(each -> say(each, state, height, ""));
    }

    private void say(NodeId node, String state, long height, String detail) {
        var metrics = new TreeMap<String, Long>(height == 0 ? Map.of() : Map.of("head_time_millis", 1_000 * height));
        reports.put(
                node,
                new NodeReport(node, OptionalLong.empty(), Optional.empty(), "host:1", state, height, detail, metrics));
    }

    private NetworkOverview overview() {
        return new NetworkOverview(GENESIS, List.copyOf(reports.values()), convicted);
    }

    private String aboutExecution() {
        return overview().inWords(overview().margins().getLast());
    }

    private String brief() {
        return new NodeList(overview(), List.copyOf(reports.values())).brief();
    }
}
