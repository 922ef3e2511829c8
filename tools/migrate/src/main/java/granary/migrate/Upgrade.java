package granary.migrate;

import granary.client.GranaryClient;
import granary.client.keys.ApplicationKeys;
import granary.client.keys.Claimant;
import granary.client.keys.KeyAnswer;
import granary.client.keys.KeyLedger;
import granary.client.keys.KeyedNote;
import granary.client.keys.Note;
import granary.client.keys.PaymentKeys;
import granary.client.keys.PaymentSecret;
import granary.client.paidbefore.OldIds;
import granary.protocol.genesis.Genesis;
import granary.protocol.keys.KeyLog;
import granary.protocol.keys.PaymentKey;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionKey;
import granary.runtime.SetupException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Imports what one member paid under release 0.2, from one of its folders, and then lets its payers pay. */
public final class Upgrade implements AutoCloseable {
    /** The note under this key dates the member's first upgrade, so that all its folders share one wait. */
    private static final PaymentKey BEGUN = new PaymentKey(0, 1);

    /** The note under this key lies above every transaction of the old payers. */
    private static final PaymentKey QUIET = new PaymentKey(0, 2);

    private static final List<KeyLog> LOGS = List.of(KeyLog.REQUESTS, KeyLog.FILES, KeyLog.RUNS);
    private static final Duration PAUSE = Duration.ofMillis(500);

    private final Genesis genesis;
    private final PaymentSecret secret;
    private final OldHistory history;
    private final Consumer<String> progress;
    private final Map<KeyLog, PaymentKeys> logs = new EnumMap<>(KeyLog.class);
    private final List<OldJournal> opened = new ArrayList<>();

    /** How many journals were imported, and how many transactions that they lacked were found on the ledger. */
    public record Summary(int journals, int traces) {}

    private record Source(OldPayer payer, LogImport into, List<OldJournal> journals) {
        boolean lacks(TransactionKey key) {
            return into.ids().mayHaveMade(key)
                    && journals.stream()
                            .noneMatch(journal -> journal.outcome(key).isPresent());
        }
    }

    public Upgrade(
            Path cacheFolder, GranaryClient client, OldBlocks blocks, Claimant member, Consumer<String> progress) {
        genesis = member.genesis();
        secret = member.secret();
        this.progress = progress;
        history = new OldHistory(client, blocks, genesis.timing(), progress);
        LOGS.forEach(
                log -> logs.put(log, PaymentKeys.openToUpgrade(cacheFolder, KeyLedger.of(client), member.in(log))));
    }

    /** Whether an upgrade of this member has been completed, in any folder. */
    public boolean isDone() {
        return logs.values().stream()
                .allMatch(log -> log.view(PaymentKeys.within(OldHistory.PATIENCE))
                        .find(PaymentKeys.UPGRADED)
                        .isPresent());
    }

    /**
     * Imports the journals in the folder, and the traces that they lack.
     *
     * @param lingering how long after the member's first upgrade began a transaction of its old payers might still run
     */
    public Summary run(Path dir, List<OldPayer> payers, Duration lingering) {

        List<Source> sources = payers.stream()
                .map(payer -> new Source(
                        payer,
                        new LogImport(log(payer.log()), secret, OldIds.ofMember(secret, payer.idKind()), history),
                        open(payer.journalsIn(dir))))
                .toList();
        long height = awaitQuiet(lingering);
        for (Source source : sources) {
            source.payer().importFiles(dir, source.into());
            for (OldJournal journal : source.journals()) {
                progress.accept("Importing " + journal.folder() + ".");
                source.payer().importJournal(journal, source.into());
            }
        }
        List<OldTrace> traces = trace(height, key -> sources.stream().anyMatch(source -> source.lacks(key)));
        for (Source source : sources) {
            source.payer()
                    .importTraces(
                            traces.stream()
                                    .filter(trace -> source.lacks(trace.key()))
                                    .toList(),
                            source.into());
        }
        LOGS.forEach(log -> mark(log, PaymentKeys.UPGRADED));
        return new Summary(opened.size(), traces.size());
    }

    /**
     * Imports the journals that the member's own programs kept with {@code PaymentJournal}, and then lets {@code KeyedPayer}
     * pay. Their ids were random, so the ledger has no trace of a journal that is left out.
     */
    public Summary importApplications(List<Path> folders) {
        for (Path folder : folders) {
            OldJournal journal = open(List.of(folder)).stream()
                    .findFirst()
                    .orElseThrow(() -> new SetupException(folder + " has no journal of release 0.2"));
            progress.accept("Importing " + folder + ".");
            LogImport.write(
                    log(KeyLog.REQUESTS), journal.signed("").flatMap(signed -> noteOf(signed, journal).stream()));
        }
        var _ = mark(KeyLog.REQUESTS, ApplicationKeys.IMPORTED);
        return new Summary(folders.size(), 0);
    }

    /** A key keeps its first payment, or else its first refusal. One whose transactions all expired stays free. */
    private Optional<KeyedNote> noteOf(OldJournal.Signed signed, OldJournal journal) {
        var names = new ApplicationKeys(secret);
        List<OldOutcome> ended = history.outcomes(
                signed.transactions().stream().map(Transaction::key).toList(), journal::outcome);
        return ended.stream()
                .filter(one -> one.outcome().isPresent())
                .max(Comparator.comparing(OldOutcome::settled))
                .map(kept -> {
                    TransactionBody body =
                            signed.transactions().get(ended.indexOf(kept)).body();
                    return new KeyedNote(
                            names.key(signed.key()),
                            names.request(body.origin(), body.operations(), body.reference()),
                            kept.asNote());
                });
    }

    @Override
    public void close() {
        logs.values().forEach(PaymentKeys::close);
        opened.forEach(OldJournal::close);
    }

    private List<OldJournal> open(List<Path> folders) {
        int first = opened.size();
        folders.forEach(folder -> OldJournal.open(folder, genesis).ifPresent(opened::add));
        return List.copyOf(opened.subList(first, opened.size()));
    }

    /** Returns a height above which nothing old has run, or ever will. */
    private long awaitQuiet(Duration lingering) {
        long quietMillis = mark(KeyLog.REQUESTS, BEGUN).timeMillis() + lingering.toMillis();
        if (ledgerMillis() <= quietMillis) {
            progress.accept("Waiting until %s, when nothing that release 0.2 signed can run any more."
                    .formatted(Instant.ofEpochMilli(quietMillis + 1000).truncatedTo(ChronoUnit.SECONDS)));
        }
        while (ledgerMillis() <= quietMillis) {
            LockSupport.parkNanos(PAUSE.toNanos());
        }
        return mark(KeyLog.REQUESTS, QUIET).height();
    }

    private List<OldTrace> trace(long height, Predicate<TransactionKey> wanted) {
        int members = genesis.members().size();
        progress.accept(
                "Reading the ledger through height %,d for payments that no journal here has.".formatted(height));
        return history.traces(members, height, wanted, member -> {
            if ((member + 1) % 10 == 0) {
                progress.accept("Read %d of %d members' feeds.".formatted(member + 1, members));
            }
        });
    }

    private long ledgerMillis() {
        return log(KeyLog.REQUESTS)
                .view(PaymentKeys.within(OldHistory.PATIENCE))
                .timeMillis();
    }

    private KeyUse mark(KeyLog log, PaymentKey key) {
        var note = new KeyedNote(key, KeyedNote.NO_CONTENT, new Note.Opened(0));
        return KeyAnswer.requireUsed(log(log).write(List.of(note), PaymentKeys.within(OldHistory.PATIENCE)))
                .getFirst();
    }

    private PaymentKeys log(KeyLog log) {
        return Objects.requireNonNull(logs.get(log));
    }
}
