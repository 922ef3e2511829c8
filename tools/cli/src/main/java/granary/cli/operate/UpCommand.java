package granary.cli.operate;

import granary.cli.folder.DemoLedgerAccess;
import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.ExitCode;
import granary.cli.terminal.TermsOptions;
import granary.client.answer.Answer;
import granary.localnet.CommandName;
import granary.localnet.LocalGateway;
import granary.localnet.LocalNetwork;
import granary.localnet.NetworkPlan;
import granary.localnet.NetworkPlan.Signing;
import granary.localnet.NetworkPlan.Size;
import granary.localnet.NodeProgram;
import granary.localnet.NodeReport;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.runtime.SetupException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code up} command creates or resumes a local network, and checks it with a first transfer. */
@Command(name = "up", description = "Start a local network with funded demo accounts, or resume the one in --dir.")
public final class UpCommand extends BaseCommand implements Callable<Integer> {
    private static final NetworkPlan USUAL = new NetworkPlan(Size.SMALL, 10_000, 1_000_000, Signing.EACH);

    @Option(
            names = "--size",
            paramLabel = "small|full",
            description = "4/4/4 (the default) or 31/60/13 ordering, storage and execution nodes.")
    @Nullable
    Size size;

    @Option(names = "--accounts", paramLabel = "N", description = "How many accounts (default: 10000).")
    @Nullable
    Integer accounts;

    @Option(names = "--opening-balance", paramLabel = "N", description = "Minor units in each (default: 1000000).")
    @Nullable
    Long openingBalance;

    @Option(
            names = "--signing",
            paramLabel = "each|shared",
            description = "A key for each account (the default), or one for all of a member's.")
    @Nullable
    Signing signing;

    @Mixin
    TermsOptions terms;

    @Option(names = "--data", paramLabel = "DIR", description = "Move the nodes' data under this folder first, once.")
    @Nullable
    Path data;

    // Gains nodes that can be told to lie. Off so that the production nodes run, which cannot. Turn it on only to test
    // or show Byzantine faults. There is no gain to measure. See journal/liars.md.
    @Option(names = "--liars", description = "Run the testbed's nodes, which 'node lie' can turn. A release has none.")
    boolean liars;

    @Override
    public Integer call() throws InterruptedException {
        if (liars) {
            NodeProgram.TESTBED.requireInstalled();
        }
        boolean resumed = LocalNetwork.exists(common.dir());
        try (LocalNetwork network = resumed ? resume() : create()) {
            if (data != null) {
                network.moveData(data);
            }
            List<NodeId> nodes = network.hosted();
            int started = network.start(nodes, network.nodeProgram()).size();
            network.startGuests(network.nodeProgram());
            if (network.isTrial() && !nodes.isEmpty()) {
                return reportHost(network, started);
            }
            common.progress(
                    started == nodes.size()
                            ? "Starting " + started + " nodes."
                            : "Starting " + started + " of the " + nodes.size() + " nodes; the rest are running.");
            Optional<LocalGateway> gateway =
                    network.isTrial() ? Optional.empty() : Optional.of(new LocalGateway(network.dir()));
            gateway.ifPresent(LocalGateway::start);
            if (!StartupWatcher.await(network, !resumed || network.isTrial(), common::progress)) {
                return reportLostOrdering();
            }
            UpgradeCommand.onLocalNetwork(new DemoLedgerAccess(network), common::progress);
            gateway.ifPresent(LocalGateway::awaitListening);
            common.progress("Sending a first transfer.");
            Answer first = SmokeTransfer.send(network);
            if (first instanceof Answer.Saved && gateway.isPresent()) {
                StartupWatcher.awaitReady(gateway.get(), common::progress);
            }
            return report(network, first);
        }
    }

    /** Waits only until this host's nodes listen, because they cannot be ready without the other hosts. */
    private int reportHost(LocalNetwork network, int started) throws InterruptedException {
        boolean listening = StartupWatcher.awaitListening(network);
        common.print(
                new TreeMap<>(Map.of("started", started, "listening", listening)),
                "Started %d of this host's nodes: %s. 'up' on a load host waits for the whole network."
                        .formatted(started, network.hosted()));
        return listening ? ExitCode.DONE : ExitCode.UNKNOWN;
    }

    private int reportLostOrdering() {
        String why = "too many orderers have lost their data or vote marks";
        common.print(
                Map.of("error", why),
                "The nodes are running, but %s. If those are gone, run:%n%n  %s amend --recover%s"
                        .formatted(why, CommandName.TYPED, dirOption()));
        return ExitCode.UNKNOWN;
    }

    private String dirOption() {
        return common.givenDir().map(given -> " --dir " + given).orElse("");
    }

    private LocalNetwork create() {
        NetworkPlan plan = givenOr(USUAL);
        common.progress(
                "Creating a %s network with %,d accounts in %s.".formatted(plan.size(), plan.accounts(), common.dir()));
        LocalNetwork network = LocalNetwork.create(common.dir(), plan);
        if (liars) {
            network.allowByzantineNodes();
        }
        return network;
    }

    private LocalNetwork resume() {
        LocalNetwork network = LocalNetwork.openToResume(common.dir(), common::progress);
        NetworkPlan plan = network.plan();
        if (!givenOr(plan).equals(plan)) {
            network.close();
            throw new SetupException(("the ledger in %s was created with --size %s --accounts %d --opening-balance %d"
                            + " --signing %s %s. Leave these options out to resume it, or choose another --dir.")
                    .formatted(
                            network.dir(),
                            plan.size(),
                            plan.accounts(),
                            plan.openingBalance(),
                            plan.signing(),
                            plan.terms().asOptions()));
        }
        if (liars && network.nodeProgram() != NodeProgram.TESTBED) {
            network.close();
            throw new SetupException(
                    "the ledger in " + network.dir() + " was created without --liars. Choose another --dir.");
        }
        common.progress("Resuming the ledger in " + network.dir() + ".");
        return network;
    }

    private NetworkPlan givenOr(NetworkPlan otherwise) {
        return new NetworkPlan(
                Objects.requireNonNullElse(size, otherwise.size()),
                Objects.requireNonNullElse(accounts, otherwise.accounts()),
                Objects.requireNonNullElse(openingBalance, otherwise.openingBalance()),
                Objects.requireNonNullElse(signing, otherwise.signing()),
                otherwise.indexed(),
                terms.givenOr(otherwise.terms()));
    }

    private int report(LocalNetwork network, Answer first) {
        List<NodeReport> reports = network.status();
        var access = new DemoLedgerAccess(network);
        var overview = new NetworkOverview(network.epoch(), reports, Convictions.in(access, reports));
        String margins = overview.margins().stream()
                .map(margin -> "  " + overview.inWords(margin))
                .collect(Collectors.joining("\n", "\n\n", "\n\n"));
        Map<String, Object> json = StatusCommand.asJson(access, reports, overview, false);
        if (first instanceof Answer.Saved saved) {
            String news = "The ledger is up. A first transfer was saved at height %,d, and its receipt verified."
                    .formatted(saved.height());
            if (reports.stream()
                    .anyMatch(report ->
                            report.node().layer() == Layer.STORAGE && report.isWorking() && !report.isReady())) {
                news += "\nA storage node works at once after a restart, and is ready some 35 s later.";
            }
            String gateway = GatewayCommand.forPeople(network.dir())
                    .map(line -> line + "\n\n")
                    .orElse("");
            common.print(json, news + margins + gateway + whatToTry(network));
            return ExitCode.DONE;
        }
        String news = "The nodes are running, but the outcome of a first transfer is " + first + ".";
        common.print(json, news + margins + CommandName.TYPED + " status says what each node is waiting for.");
        return ExitCode.UNKNOWN;
    }

    private String whatToTry(LocalNetwork network) {
        String dir = dirOption();
        Path genesis = common.givenDir()
                .orElse(Path.of(".granary"))
                .resolve(network.genesisFile().getFileName());
        return """
                Accounts 0 to %1$d each opened with %2$,d. Try:

                  %3$s transfer%4$s --from 1 --to 2 --amount 500 --receipt receipt.json
                  %3$s balance%4$s 2
                  %3$s verify receipt.json --genesis %5$s
                  %3$s status%4$s
                  %3$s down%4$s
                """.formatted(
                network.plan().accounts() - 1, network.plan().openingBalance(), CommandName.TYPED, dir, genesis);
    }
}
