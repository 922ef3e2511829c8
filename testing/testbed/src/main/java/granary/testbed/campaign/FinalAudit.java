package granary.testbed.campaign;

import granary.client.NodeQueries;
import granary.localnet.LocalNetwork;
import granary.member.audit.Audit;
import granary.member.audit.AuditStart;
import granary.member.audit.RootComparison.Tally;
import granary.protocol.crypto.Ed25519;
import granary.protocol.genesis.NodeId;
import granary.protocol.register.AccountsFile;
import granary.protocol.register.OpeningAccounts;
import granary.protocol.state.Attestation;
import granary.protocol.verify.Verifier;
import granary.runtime.ClientRuntime;
import granary.testbed.bench.fault.LieFault;
import granary.testbed.bench.report.RunRecord;
import granary.testbed.byzantine.plan.Lie;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;

/** Replays the whole ledger from ordering and storage alone, as {@code granary audit} does, and lists what differs. */
record FinalAudit(long blocks, long transactions, List<String> problems) {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    static FinalAudit of(LocalNetwork network, RunRecord record) {
        if (record.end().balances().isEmpty()) {
            return failed("there was no seal to audit: the final balances could not be read");
        }
        Attestation sealed = record.end().balances().get().sealed();
        try {
            Audit.Report report = replay(network, sealed.height());
            return new FinalAudit(report.last().height(), report.results(), differences(report, sealed, record));
        } catch (TimeoutException e) {
            return failed("the audit " + e.getMessage());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return failed("the audit was interrupted");
        }
    }

    private static FinalAudit failed(String problem) {
        return new FinalAudit(0, 0, List.of(problem));
    }

    private static Audit.Report replay(LocalNetwork network, long height)
            throws InterruptedException, TimeoutException {
        OpeningAccounts opening = AccountsFile.readBeside(network.genesis(), network.genesisFile());
        var nodes = new NodeQueries(network.operator(), new Verifier(network.genesis(), Ed25519.SCHEME));
        try (var runtime = new ClientRuntime(Runtime.getRuntime().availableProcessors());
                var audit = new Audit(
                        runtime,
                        network.clientKey(0),
                        nodes,
                        AuditStart.atGenesis(network.genesis(), opening, false),
                        TIMEOUT)) {
            return audit.run(OptionalLong.of(height), (_, _) -> {});
        }
    }

    private static List<String> differences(Audit.Report report, Attestation sealed, RunRecord record) {
        Set<NodeId> forgers = record.end().faults().stream()
                .filter(fault -> fault.planned().action().equals(new LieFault(Lie.FALSE_ROOT)))
                .flatMap(fault -> fault.nodes().stream())
                .collect(Collectors.toSet());
        var problems = new ArrayList<String>();
        if (!report.last().equals(sealed)) {
            problems.add("the audit ends in " + report.last() + ", but the executors sealed " + sealed);
        }
        report.keys().listed().forEach(reuse -> problems.add("a payment key was used twice: " + reuse));
        for (Tally tally : report.executors()) {
            if (!tally.answered()) {
                problems.add(tally.executor() + " did not answer the audit");
            } else if (tally.different() > 0 && !forgers.contains(tally.executor())) {
                problems.add(tally.executor() + " differs from the audit at height " + tally.firstDifferentHeight());
            }
        }
        return problems;
    }
}
