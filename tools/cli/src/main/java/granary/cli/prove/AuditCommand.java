package granary.cli.prove;

import granary.cli.folder.ClientSession;
import granary.cli.folder.LedgerAccess;
import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.ExitCode;
import granary.cli.terminal.TimeoutOption;
import granary.client.NodeQueries;
import granary.client.answer.RangeReading;
import granary.member.audit.Audit;
import granary.member.audit.AuditStart;
import granary.member.audit.KeyReuseFinder;
import granary.member.audit.KeyReuseFinder.Reuse;
import granary.member.audit.RootComparison.Tally;
import granary.protocol.register.KeyLogHead;
import granary.protocol.register.LeafRange;
import granary.protocol.state.Attestation;
import granary.protocol.state.Seal;
import granary.runtime.ClientRuntime;
import granary.runtime.SetupException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * The {@code audit} command replays the ledger from ordering and storage, and compares its state roots with the
 * executors'.
 */
@Command(name = "audit", description = "Replay the ledger from ordering and storage alone, and compare the roots.")
public final class AuditCommand extends BaseCommand implements Callable<Integer> {
    private static final long PROGRESS_EVERY_NANOS = TimeUnit.SECONDS.toNanos(2);

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            description = "The longest wait for a seal, or without progress (default: 30).")
    double timeoutSeconds = 30;

    @Mixin
    AuditCheckpoints checkpoints = new AuditCheckpoints();

    private final long startedNanos = System.nanoTime();

    @Override
    public Integer call() throws InterruptedException {
        Duration timeout = TimeoutOption.of(timeoutSeconds);
        try (LedgerAccess ledger = LedgerAccess.open(common.dir())) {
            AuditStart start = checkpoints.start(ledger);
            Optional<Attestation> end = checkpoints.end(ledger, start);
            end = end.isPresent() ? end : freshSeal(ledger, timeout).map(Seal::attestation);
            long startHeight = start.head().height();
            if (end.isPresent() && end.get().height() < startHeight) {
                throw new SetupException(
                        "the checkpoint is of height %,d, which no seal has reached".formatted(startHeight));
            }
            common.progress(end.map(known -> "Replaying %,d blocks".formatted(known.height() - startHeight))
                    .orElse("No executor shows a fresh seal. Replaying up to the tip of the chain all the same"));
            try {
                return audit(ledger, start, end, timeout);
            } catch (TimeoutException e) {
                String problem = "the audit " + e.getMessage();
                common.print(Map.of("error", problem), "unknown: " + problem + ".\n" + ClientSession.advice(ledger));
                return ExitCode.UNKNOWN;
            }
        }
    }

    private static Optional<Seal> freshSeal(LedgerAccess ledger, Duration timeout) throws InterruptedException {
        try (var session = new ClientSession(ledger, ledger.defaultMember())) {
            return session.read(timeout, (client, left) -> client.read(LeafRange.of(0), left))
                    .map(RangeReading::seal);
        }
    }

    private int audit(LedgerAccess ledger, AuditStart start, Optional<Attestation> end, Duration timeout)
            throws InterruptedException, TimeoutException {
        var _ = ledger.newestEpoch();
        var nodes = new NodeQueries(ledger.operator(), ledger.verifier());
        try (var runtime = new ClientRuntime(Runtime.getRuntime().availableProcessors());
                var audit = new Audit(runtime, ledger.clientKey(ledger.defaultMember()), nodes, start, timeout)) {
            if (audit.isStartDisputed()) {
                return refuse("the checkpoint is FALSE: the executors signed another state at its height");
            }
            if (!recallOwnKeys(audit, start, ledger, timeout)) {
                return refuse("the executors prove OTHER payment keys than the checkpoint has");
            }
            Audit.Report report =
                    audit.run(end.stream().mapToLong(Attestation::height).findFirst(), new ProgressLines());
            if (audit.mayHaveReplayedFalseBlocks(end)) {
                String problem =
                        "the audit began in an epoch that has ended, and replayed other blocks than the executors signed for. Run it again";
                common.print(Map.of("error", problem), "unknown: " + problem + ".");
                return ExitCode.UNKNOWN;
            }
            return report(report, start, end, ledger);
        }
    }

    private int refuse(String problem) {
        common.print(Map.of("ok", false, "error", problem), "refused: " + problem + ".");
        return ExitCode.REFUSED;
    }

    /** A key that is used twice was first used long ago, and so mostly before the checkpoint. */
    private boolean recallOwnKeys(Audit audit, AuditStart start, LedgerAccess ledger, Duration timeout)
            throws TimeoutException {
        List<KeyLogHead> own = start.keyLogs().stream()
                .filter(log -> ledger.isOwnMember(log.key().member()))
                .toList();
        if (own.isEmpty()) {
            return true;
        }
        common.progress("Reading your %,d earlier uses of payment keys"
                .formatted(own.stream().mapToLong(KeyLogHead::size).sum()));
        try (var session = new ClientSession(ledger, ledger.defaultMember())) {
            KeyReuseFinder.Pages pages = (log, index) -> session.read(
                            timeout,
                            (client, left) -> client.keyLog(log.member(), log.log(), index, Duration.ZERO, left))
                    .orElseThrow(() -> new TimeoutException(
                            "waited " + timeout.toSeconds() + " s for earlier payment keys from the execution layer"))
                    .uses();
            for (KeyLogHead log : own) {
                if (!audit.recall(log, pages)) {
                    return false;
                }
            }
            return true;
        }
    }

    private final class ProgressLines implements Audit.Progress {
        private long reportedNanos = startedNanos;

        @Override
        public void reached(long height, long transactions) {
            report(() -> "  at height %,d, after %,d transactions".formatted(height, transactions));
        }

        @Override
        public void walkedDownTo(long height) {
            report(() -> "  proving older blocks by their hashes, down to height %,d so far".formatted(height));
        }

        private void report(Supplier<String> line) {
            if (System.nanoTime() - reportedNanos >= PROGRESS_EVERY_NANOS) {
                reportedNanos = System.nanoTime();
                common.progress(line.get());
            }
        }
    }

    /** Any member can use its own key twice on purpose, so only the auditor's own keys can fail its audit. */
    private int report(Audit.Report report, AuditStart start, Optional<Attestation> end, LedgerAccess ledger) {
        boolean ownKeyReused = report.keys().byMember().keySet().stream().anyMatch(ledger::isOwnMember);
        boolean agrees = end.equals(Optional.of(report.last()));
        boolean differs =
                (end.isPresent() && !agrees) || report.executors().stream().anyMatch(tally -> tally.different() > 0);
        double seconds = (System.nanoTime() - startedNanos) / 1e9;
        var shown = new LinkedHashMap<String, @Nullable Object>();
        boolean clean = agrees && !differs && !ownKeyReused;
        boolean partial = checkpoints.to != null;
        Optional<Path> written =
                clean ? checkpoints.write(ledger, start, report.last().height()) : Optional.empty();
        shown.put("ok", clean);
        shown.put("partial", partial);
        shown.put("start", AuditCheckpoints.fields(start));
        shown.put("checkpoint", written.map(Path::toString).orElse(null));
        shown.put("height", report.last().height());
        shown.put("state_root", report.last().stateRoot().toString());
        shown.put(
                "sealed_root",
                end.filter(_ -> !partial)
                        .map(known -> known.stateRoot().toString())
                        .orElse(null));
        shown.put("batches", report.batches());
        shown.put("void_batches", report.voidBatches());
        shown.put("transactions", report.results());
        shown.put("payment_keys", report.keys().keys());
        shown.put("keys_used_twice", report.keys().reuses());
        shown.put(
                "reuses",
                report.keys().listed().stream().map(AuditCommand::reuseFields).toList());
        shown.put("seconds", seconds);
        shown.put(
                "executors",
                report.executors().stream().map(AuditCommand::fields).toList());

        var lines = new ArrayList<String>();
        lines.add("Replayed %,d blocks, %,d batches (%,d void) and %,d transactions, to the state root%n  %s"
                .formatted(
                        report.last().height() - start.head().height(),
                        report.batches(),
                        report.voidBatches(),
                        report.results(),
                        report.last().stateRoot()));
        lines.add("That took %,.0f s: %,.0f transactions a second.".formatted(seconds, report.results() / seconds));
        lines.add(AuditCheckpoints.describe(start));
        lines.add(end.isEmpty() ? "There was no seal to compare it with." : describeEnd(partial, agrees));
        if (differs && start.unauditedHeight() > 0) {
            lines.add("The checkpoint may be what is false. Audit from an earlier start before you blame an executor.");
        }
        report.executors().forEach(tally -> lines.add("  %-13s %s".formatted(tally.executor(), inWords(tally))));
        lines.add("Uses of payment keys: %,d. Uses of a key that had been used before: %,d."
                .formatted(report.keys().keys(), report.keys().reuses()));
        if (start.keyLogs().stream()
                .anyMatch(log -> !ledger.isOwnMember(log.key().member()))) {
            lines.add("Other members' keys from before the checkpoint were not compared.");
        }
        report.keys()
                .listed()
                .forEach(reuse -> lines.add(
                        "  Member %d used the key %s of its %s TWICE: at height %d, and at height %d in transaction %s"
                                .formatted(
                                        reuse.log().member(),
                                        reuse.key(),
                                        reuse.log().log(),
                                        reuse.firstHeight(),
                                        reuse.again().height(),
                                        reuse.again().transaction().id())));
        written.ifPresent(path -> lines.add("The next audit can start --from " + path));
        common.print(shown, String.join("\n", lines));
        return differs || ownKeyReused ? ExitCode.REFUSED : agrees ? ExitCode.DONE : ExitCode.UNKNOWN;
    }

    private static String describeEnd(boolean partial, boolean agrees) {
        if (partial) {
            return agrees
                    ? "That is the later checkpoint's root. This is only a PART: the ledger passes once an audit from there reaches a present seal."
                    : "The later checkpoint has ANOTHER root.";
        }
        return agrees ? "That is the root which the executors sealed." : "The executors sealed ANOTHER root.";
    }

    private static Map<String, @Nullable Object> fields(Tally tally) {
        var fields = new LinkedHashMap<String, @Nullable Object>();
        fields.put("node", tally.executor().toString());
        fields.put("answered", tally.answered());
        fields.put("same", tally.same());
        fields.put("different", tally.different());
        fields.put("first_different_height", tally.firstDifferentHeight());
        return fields;
    }

    private static Map<String, Object> reuseFields(Reuse reuse) {
        var fields = new LinkedHashMap<String, Object>();
        fields.put("member", reuse.log().member());
        fields.put("log", reuse.log().log().toString());
        fields.put("key", reuse.key().toString());
        fields.put("first_height", reuse.firstHeight());
        fields.put("height", reuse.again().height());
        fields.put("id", reuse.again().transaction().id().toString());
        return fields;
    }

    private static String inWords(Tally tally) {
        if (tally.different() > 0) {
            return "signed %,d FALSE roots, from height %d".formatted(tally.different(), tally.firstDifferentHeight());
        }
        return tally.answered() ? "signed the same root at %,d heights".formatted(tally.same()) : "did not answer";
    }
}
