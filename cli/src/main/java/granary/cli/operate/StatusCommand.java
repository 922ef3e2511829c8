package granary.cli.operate;

import granary.cli.folder.Ledger;
import granary.cli.terminal.CommonOptions;
import granary.cli.terminal.ExitCode;
import granary.protocol.genesis.Genesis;
import granary.testbed.local.NodeReport;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Ask every node of the network how it is.")
public final class StatusCommand implements Callable<Integer> {
    /** A larger network lists only the nodes that need attention. */
    private static final int MOST_NODES_LISTED = 20;

    @Mixin
    CommonOptions common;

    @Option(names = "--all", description = "List every node, also of a large network.")
    boolean all;

    @Option(names = "--figures", description = "With --json, add each node's counters, gauges and times.")
    boolean figures;

    @Option(names = "--every", paramLabel = "SECONDS", description = "Ask again this often, until interrupted.")
    int everySeconds;

    @Override
    public Integer call() throws InterruptedException {
        try (Ledger network = Ledger.open(common.dir())) {
            while (true) {
                Instant asked = Instant.now();
                List<NodeReport> reports = network.status();
                Map<String, Object> status = asJson(network, reports, figures);
                status.put("asked_at_ms", asked.toEpochMilli());
                common.print(status, forPeople(network, reports));
                if (everySeconds <= 0) {
                    return ExitCode.DONE;
                }
                Thread.sleep(Duration.between(Instant.now(), asked.plusSeconds(everySeconds)));
            }
        }
    }

    static Map<String, Object> asJson(Ledger network, List<NodeReport> reports, boolean withFigures) {
        var status = new LinkedHashMap<String, Object>();
        status.put(
                "nodes",
                reports.stream()
                        .map(report -> asJson(network.genesis(), report, withFigures))
                        .toList());
        status.put("genesis", network.genesisFile().toString());
        status.putAll(GatewayCommand.asJson(network.dir()));
        return status;
    }

    static Map<String, @Nullable Object> asJson(Genesis genesis, NodeReport report, boolean withFigures) {
        var node = new LinkedHashMap<String, @Nullable Object>();
        node.put("layer", report.node().layer().toString());
        node.put("index", report.node().index());
        node.put("pid", report.pid().isPresent() ? report.pid().getAsLong() : null);
        node.put("data_dir", report.dataDir().map(Path::toString).orElse(null));
        node.put("address", report.address());
        node.put("metrics", report.metricsUrl(genesis.seat(report.node())).orElse(null));
        node.put("state", report.state());
        node.put("height", report.height());
        node.put("detail", report.detail());
        if (withFigures) {
            node.put("figures", report.figures());
        }
        return node;
    }

    private String forPeople(Ledger network, List<NodeReport> reports) {
        long height = reports.stream().mapToLong(NodeReport::height).max().orElse(0);
        var lines = new ArrayList<String>();
        if (reports.stream().allMatch(NodeReport::isStopped)) {
            return "The ledger in " + network.dir() + " is not running. ./granary up resumes it.";
        }
        lines.add("The ledger in %s is at height %,d.%n".formatted(network.dir(), height));
        Margin.ofEachLayer(network.genesis(), reports).forEach(margin -> lines.add("  " + margin));
        List<NodeReport> listed = reports.stream()
                .filter(report -> all || reports.size() <= MOST_NODES_LISTED || !report.isReady())
                .toList();
        if (!listed.isEmpty()) {
            lines.add("");
            lines.add(row("NODE", "STATE", "HEIGHT", "PID", "ADDRESS", ""));
            listed.forEach(report -> lines.add(row(report)));
        }
        GatewayCommand.forPeople(network.dir()).ifPresent(gateway -> lines.add("\n" + gateway));
        return String.join("\n", lines);
    }

    private static String row(NodeReport report) {
        return row(
                report.node().toString(),
                report.state(),
                report.figures().isEmpty() ? "-" : Long.toString(report.height()),
                report.pid().isPresent() ? Long.toString(report.pid().getAsLong()) : "-",
                report.address(),
                report.detail());
    }

    private static String row(String node, String state, String height, String pid, String address, String detail) {
        return "  %-12s  %-11s  %8s  %7s  %-15s  %s"
                .formatted(node, state, height, pid, address, detail)
                .stripTrailing();
    }
}
