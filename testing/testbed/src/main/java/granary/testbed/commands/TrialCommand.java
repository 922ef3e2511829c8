package granary.testbed.commands;

import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.ExitCode;
import granary.cli.terminal.TermsOptions;
import granary.localnet.NetworkPlan;
import granary.localnet.NodeProgram;
import granary.member.ceremony.NetworkTerms;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import granary.runtime.SetupException;
import granary.testbed.trial.MultiHostTrial;
import granary.testbed.trial.TrialHost;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "trial",
        description = "Turn a list of hosts into a folder for each. See docs/bench.md.",
        sortOptions = false)
public final class TrialCommand extends BaseCommand implements Callable<Integer> {

    @Parameters(paramLabel = "HOSTS", description = "A CSV file: name,address,ordering,storage,execution.")
    Path hostsFile;

    @Option(names = "--out", required = true, paramLabel = "DIR", description = "A new folder, for the hosts' folders.")
    Path out;

    @Option(names = "--accounts", paramLabel = "N", description = "How many accounts (default: 2000000).")
    int accounts = 2_000_000;

    @Option(names = "--opening-balance", paramLabel = "N", description = "Of each account (default: 10^12).")
    long openingBalance = 1_000_000_000_000L;

    @Option(
            names = "--signing",
            paramLabel = "each|shared",
            description = "A key for each account (the default), or for each member.")
    NetworkPlan.Signing signing = NetworkPlan.Signing.EACH;

    @Option(
            names = "--first-port",
            paramLabel = "N",
            description = "The nodes take the ports from here up (default: 7001). 0 finds free ones on this machine.")
    int firstPort = 7001;

    @Mixin
    TermsOptions terms;

    // Gains nodes that can be told to lie. Off so that the production nodes run, which cannot. Turn it on only to test
    // or show Byzantine faults. There is no gain to measure. See journal/liars.md.
    @Option(names = "--liars", description = "Run the testbed's nodes, which 'node lie' can turn.")
    boolean liars;

    @Override
    public Integer call() {
        List<TrialHost> hosts = TrialHost.readAll(hostsFile);
        var plan = new NetworkPlan(
                TrialHost.sizeOf(hosts),
                accounts,
                openingBalance,
                signing,
                false,
                terms.givenOr(NetworkTerms.STANDARD));
        var trial = new MultiHostTrial(hosts, plan, liars ? NodeProgram.TESTBED : NodeProgram.PRODUCTION);
        Genesis genesis;
        try {
            genesis = trial.found(out, firstPort);
        } catch (IOException e) {
            throw new SetupException("cannot write the folders: " + e, e);
        }
        genesis.ownershipWarnings().forEach(warning -> common.progress("Warning: " + warning));
        var nodes = new LinkedHashMap<String, List<String>>();
        hosts.forEach(host -> nodes.put(host.name(), words(trial.nodesOf(host))));
        List<String> dispersers = words(genesis.dispersers());
        common.print(new TreeMap<>(Map.of("hosts", nodes, "dispersers", dispersers)), forPeople(nodes, dispersers));
        return ExitCode.DONE;
    }

    private String forPeople(Map<String, List<String>> nodes, List<String> dispersers) {
        var text = new StringBuilder();
        nodes.forEach((host, own) ->
                text.append("  %-12s  %s%n".formatted(host, own.isEmpty() ? "load" : String.join(" ", own))));
        return text
                + """

                %s
                Copy each folder of %s to its host, and there run: granary up --dir FOLDER
                """.formatted(
                                dispersers.isEmpty()
                                        ? "Each member disperses for itself."
                                        : "The dispersers are " + String.join(" ", dispersers) + ".",
                                out);
    }

    private static List<String> words(List<NodeId> nodes) {
        return nodes.stream().map(NodeId::toString).toList();
    }
}
