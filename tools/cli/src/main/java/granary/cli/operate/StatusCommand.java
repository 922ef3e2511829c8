package granary.cli.operate;

import granary.cli.folder.LedgerAccess;
import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.ExitCode;
import granary.localnet.CommandName;
import granary.localnet.NodeReport;
import granary.member.ceremony.GenesisSummary;
import granary.protocol.genesis.FaultMargin;
import granary.protocol.genesis.Terms;
import granary.protocol.message.MembershipStatus;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.json.JsonMapper;

/** The {@code status} command shows every node's state, and how many more faults each layer tolerates. */
@Command(name = "status", description = "Ask every node of the network how it is.")
public final class StatusCommand extends BaseCommand implements Callable<Integer> {
    /** A larger network lists only the nodes that need attention. */
    private static final int MOST_NODES_LISTED = 20;

    private static final int MOST_SLOW_LISTED = 6;

    // Gains a line for every node. Off because 104 lines hide the few that matter. Turn it on to look up a healthy
    // node. There is no gain to measure, and no journal entry.
    @Option(names = "--all", description = "List every node, also of a large network.")
    boolean all;

    // Gains each node's figures without Prometheus. Off because they swamp the states. Turn it on in a script that
    // needs them. There is no gain to measure. See journal/metrics.md.
    @Option(names = "--metrics", description = "With --json, add each node's counters, gauges and times.")
    boolean metrics;

    // Saves writing Prometheus's list of targets by hand. Off because it replaces the status. Turn it on when you set
    // up monitoring. There is no gain to measure. See journal/metrics.md.
    @Option(
            names = "--targets",
            description = "Print where your own nodes serve their metrics, as a file for Prometheus.")
    boolean targets;

    // Gains a 'ready' that also covers the blocks to come, even of a node resumed from a snapshot. Off because it takes
    // a minute, and has no answer while the chain stalls. Turn it on before you wipe or restore a node. See
    // journal/bugs/B181-ready-before-links-break.md.
    @Option(
            names = "--confirm",
            description =
                    "Show a node as ready only if it is verified, and a storage node only once it has also outlasted all"
                            + " that was signed before this question. That takes a minute. Use it before you wipe or"
                            + " restore a node.")
    boolean confirm;

    @Option(names = "--every", paramLabel = "SECONDS", description = "Ask again this often, until interrupted.")
    int everySeconds;

    @Override
    public Integer call() throws InterruptedException {
        try (LedgerAccess network = LedgerAccess.open(common.dir())) {
            if (targets) {
                common.printVerbatim(asTargets(network));
                return ExitCode.DONE;
            }
            while (true) {
                Instant asked = Instant.now();
                Optional<List<NodeReport>> answered = ask(network);
                if (answered.isEmpty()) {
                    common.print(
                            Map.of("confirmed", false),
                            "Nothing is confirmed, because the chain has stalled or no quorum of orderers answered.");
                    return ExitCode.UNKNOWN;
                }
                List<NodeReport> reports = answered.get();
                var overview = new NetworkOverview(network.epoch(), reports, Convictions.in(network, reports));
                Map<String, Object> status = asJson(network, reports, overview, metrics);
                ClockComparison.warning(reports).ifPresent(common::progress);
                var change = new EpochChange(network, reports);
                status.putAll(change.asJson(metrics));
                status.put("asked_at_ms", asked.toEpochMilli());
                common.print(status, forPeople(network, reports, overview, change));
                if (everySeconds <= 0) {
                    return ExitCode.DONE;
                }
                Thread.sleep(Duration.between(Instant.now(), asked.plusSeconds(everySeconds)));
            }
        }
    }

    private Optional<List<NodeReport>> ask(LedgerAccess network) throws InterruptedException {
        if (!confirm) {
            return Optional.of(network.status());
        }
        common.progress("Waiting until all that storage has signed so far is ordered or has expired.");
        return ConfirmedStatus.of(network);
    }

    static Map<String, Object> asJson(
            LedgerAccess network, List<NodeReport> reports, NetworkOverview overview, boolean withMetrics) {
        var status = new LinkedHashMap<String, Object>();
        status.put(
                "nodes",
                reports.stream()
                        .map(report -> asJson(network.epoch().terms(), report, withMetrics))
                        .toList());
        status.put(
                "layers", overview.margins().stream().map(StatusCommand::asJson).toList());
        status.put(
                "behind",
                reports.stream()
                        .filter(overview::isBehind)
                        .map(report -> report.node().toString())
                        .toList());
        status.put(
                "convicted",
                reports.stream()
                        .filter(overview::isConvicted)
                        .map(report -> report.node().toString())
                        .toList());
        status.put(
                "slow",
                SlowNode.among(network.epoch(), reports).stream()
                        .map(SlowNode::asJson)
                        .toList());
        status.put("epoch", network.epoch().number());
        status.put("trial", network.genesis().isTrial());
        status.put("genesis", network.genesisFile().toString());
        status.putAll(GatewayCommand.asJson(network.dir()));
        return status;
    }

    static Map<String, @Nullable Object> asJson(Terms terms, NodeReport report, boolean withMetrics) {
        var node = new LinkedHashMap<String, @Nullable Object>();
        node.put("layer", report.node().layer().toString());
        node.put("index", report.node().index());
        node.put("pid", report.pid().isPresent() ? report.pid().getAsLong() : null);
        node.put("data_dir", report.dataDir().map(Path::toString).orElse(null));
        node.put("address", report.address());
        node.put("key", terms.seat(report.node()).key().toString());
        node.put("epoch", report.membership().map(MembershipStatus::epoch).orElse(null));
        node.put("role", report.membership().map(told -> told.role().toString()).orElse(null));
        node.put("complete", report.membership().map(MembershipStatus::complete).orElse(null));
        node.put("version", report.version().orElse(null));
        node.put(
                "newest_protocol_version",
                report.membership().map(MembershipStatus::newestVersion).orElse(null));
        node.put("metrics", report.metricsUrl().orElse(null));
        node.put("state", report.state());
        node.put("height", report.height());
        node.put("verified", report.verified());
        node.put("intact_height", report.verified() ? report.height() : null);
        node.put("oldest_height", report.hasAnswered() ? report.oldestHeight() : null);
        node.put("archiver", terms.pruning().prunes() && terms.pruning().keepsAll(report.node()));
        node.put("detail", report.detail());
        if (withMetrics) {
            node.put("metrics", report.metrics());
        }
        return node;
    }

    private static Map<String, Object> asJson(FaultMargin margin) {
        var layer = new LinkedHashMap<String, Object>();
        layer.put("layer", margin.committee().layer().toString());
        layer.put("size", margin.committee().size());
        layer.put("quorum", margin.committee().liveQuorum());
        layer.put("ready", margin.ready());
        layer.put("working", margin.working());
        layer.put("faults_to_spare", margin.faultsToSpare());
        layer.put("nodes_to_spare", margin.nodesToSpare());
        return layer;
    }

    /** Lists this folder's nodes in the form that Prometheus's {@code file_sd_configs} reads. */
    private static String asTargets(LedgerAccess network) {
        var groups = new ArrayList<Object>();
        network.status().stream()
                .filter(report -> network.isOwn(report.node()))
                .forEach(report -> report.metricsUrl()
                        .ifPresent(url -> groups.add(new TreeMap<>(Map.of(
                                "targets", List.of(URI.create(url).getAuthority()),
                                "labels", Map.of("instance", report.node().toString()))))));
        return JsonMapper.shared().writerWithDefaultPrettyPrinter().writeValueAsString(groups) + "\n";
    }

    private static String readyInWords(List<NodeReport> reports) {
        long unverified = reports.stream()
                .filter(report -> report.isReady() && !report.verified())
                .count();
        return unverified == 0
                ? "A ready node is intact through its height."
                : "Not yet verified: %d of the ready nodes. Wipe nothing until they have checked their data."
                        .formatted(unverified);
    }

    private String forPeople(
            LedgerAccess network, List<NodeReport> reports, NetworkOverview overview, EpochChange change) {
        if (reports.stream().allMatch(NodeReport::isStopped)) {
            return "The ledger in " + network.dir() + " is not running. " + CommandName.TYPED + " up resumes it.";
        }
        var nodes = new NodeList(overview, reports);
        var lines = new ArrayList<String>();
        lines.add("The ledger in %s is at height %,d, in epoch %d.%n"
                .formatted(network.dir(), overview.height(), network.epoch().number()));
        if (network.genesis().isTrial()) {
            lines.add(GenesisSummary.TRIAL + ".\n");
        }
        overview.margins().forEach(margin -> lines.add("  " + overview.inWords(margin)));
        lines.add("\n" + (all || reports.size() <= MOST_NODES_LISTED ? nodes.whole() : nodes.brief()));
        lines.add(readyInWords(reports));
        lines.addAll(new KeptHistory(network.epoch().terms(), reports).inWords());
        List<SlowNode> slow = SlowNode.among(network.epoch(), reports);
        slow.stream().limit(all ? slow.size() : MOST_SLOW_LISTED).forEach(node -> lines.add(node.inWords()));
        if (!all && slow.size() > MOST_SLOW_LISTED) {
            lines.add("%d more are slow, which --all lists.".formatted(slow.size() - MOST_SLOW_LISTED));
        }
        lines.addAll(change.inWords());
        GatewayCommand.forPeople(network.dir()).ifPresent(gateway -> lines.add("\n" + gateway));
        return String.join("\n", lines);
    }
}
