package granary.client.journal;

import granary.client.trade.TradeException;
import granary.protocol.port.Disk;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Writes;
import granary.protocol.state.Entry;
import granary.protocol.transaction.TransactionKey;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Keeps what a journal knows of its own memory: the gap in which it may have forgotten something, and the transactions
 * that {@link JournalRecovery} has found there. Every opening leaves a gap on disk, so no crash can skip a recovery. It
 * is thread-safe.
 */
public final class JournalMemory {
    private static final int SCANNED_AT_ONCE = 1024;

    private final Path folder;
    private final JournalDisk disk;
    private final JournalMarks marks;
    private volatile Optional<JournalGap> gap;

    JournalMemory(Path folder, JournalDisk disk, JournalMarks marks, long floor) {
        this.folder = folder;
        this.disk = disk;
        this.marks = marks;
        JournalGap earlier = Optional.ofNullable(disk.get(JournalTable.GAP.key().toArray()))
                .map(bytes -> UnreadableDataException.decodeStored(bytes, JournalGap::read))
                .orElse(new JournalGap(floor, false, JournalGap.UNKNOWN));
        JournalGap opened = marks.vouched() ? earlier : new JournalGap(earlier.afterHeight(), true, JournalGap.UNKNOWN);
        marks.sync(new Writes().put(JournalTable.GAP.key().toArray(), opened.encode()));
        gap = Optional.of(opened);
    }

    /** Whether the journal is a copy that has not been brought up to date yet. */
    public boolean isRecovering() {
        return gap.filter(JournalGap::restored).isPresent();
    }

    /** Throws a {@link TradeException} that says what to do, if the journal may not sign anything new yet. */
    public void requireRecovered() {
        gap.filter(JournalGap::restored).ifPresent(open -> {
            String when = open.untilMillis() == JournalGap.UNKNOWN
                    ? "in five minutes"
                    : "after " + Instant.ofEpochMilli(open.untilMillis() + 1000).truncatedTo(ChronoUnit.SECONDS);
            throw new TradeException(
                    TradeException.Reason.UNANSWERED,
                    ("the journal %s was restored or copied, or its machine has started anew, so it may lack payments that"
                                    + " are still under way. Nothing new is signed until the ledger has shown what became of"
                                    + " them. %s")
                            .formatted(folder, marks.count().problem().orElse("Try the same again " + when)));
        });
    }

    /** Returns the forgotten transactions that are stored under this fingerprint. */
    public List<ForgottenTransaction> forgotten(long fingerprint) {
        return forgottenBetween(fingerprint, fingerprint + 1);
    }

    /** Returns the same transactions' keys, and also those of any whose answers the journal has learnt since. */
    public List<TransactionKey> everForgotten(long fingerprint) {
        return recalledBetween(fingerprint, fingerprint + 1).stream()
                .map(ForgottenTransaction::key)
                .toList();
    }

    /** Returns all that was found to have settled, with or without an entry, from {@code lowest} until just before {@code end}. */
    public List<TransactionKey> settledBetween(long lowest, long end) {
        return Stream.concat(
                        recalledBetween(lowest, end).stream().map(ForgottenTransaction::key),
                        refusals().settledBetween(lowest, end).stream())
                .toList();
    }

    public List<ForgottenTransaction> allForgotten() {
        return forgottenBetween(0, Long.MAX_VALUE);
    }

    public ForgottenRefusals refusals() {
        return new ForgottenRefusals(disk);
    }

    Optional<JournalGap> gap() {
        return gap;
    }

    /** Replaces the gap, unless it is no longer the one that the caller has worked on. */
    synchronized void replace(JournalGap expected, Optional<JournalGap> next) {
        if (gap.equals(Optional.of(expected))) {
            byte[] place = JournalTable.GAP.key().toArray();
            disk.sync(next.map(later -> new Writes().put(place, later.encode()))
                    .orElseGet(() -> new Writes().delete(place)));
            gap = next;
        }
    }

    /** Stores those of these verified entries whose transactions have no answer in the journal. */
    void recall(List<Entry> entries, ForgottenIndex index) {
        var answers = new StoredAnswers(disk);
        var writes = new Writes();
        for (Entry entry : entries) {
            if (!answers.has(entry.transaction())) {
                index.fingerprintsOf(entry)
                        .forEach(fingerprint -> writes.put(place(fingerprint, entry), entry.encode()));
            }
        }
        if (!writes.changes().isEmpty()) {
            disk.sync(writes);
        }
    }

    /**
     * Syncs what has been signed, so that no copy of the journal without it can pass for the journal. Whoever signs has
     * made its check, which ends the gap of an ordinary opening.
     */
    void syncSigned(Writes writes) {
        gap.filter(open -> !open.restored()).ifPresent(open -> replace(open, Optional.empty()));
        marks.sync(writes);
    }

    private static byte[] place(long fingerprint, Entry entry) {
        return JournalTable.FORGOTTEN
                .key()
                .i64(fingerprint)
                .put(entry.transaction())
                .u8(entry.step())
                .toArray();
    }

    private List<ForgottenTransaction> forgottenBetween(long lowest, long end) {
        var answers = new StoredAnswers(disk);
        return recalledBetween(lowest, end).stream()
                .filter(transaction -> !answers.has(transaction.key()))
                .toList();
    }

    /** A transaction's entries are stored in the order of its operations, so the last one is kept. */
    private List<ForgottenTransaction> recalledBetween(long lowest, long end) {
        var found = new LinkedHashMap<TransactionKey, ForgottenTransaction>();
        byte[] from = JournalTable.FORGOTTEN.key().i64(lowest).toArray();
        byte[] until = JournalTable.FORGOTTEN.key().i64(end).toArray();
        for (List<Disk.Entry> rows = disk.scan(from, until, SCANNED_AT_ONCE);
                !rows.isEmpty();
                rows = disk.scan(rows.getLast().nextKey(), until, SCANNED_AT_ONCE)) {
            rows.stream()
                    .map(row -> new ForgottenTransaction(row.decode(Entry::read)))
                    .forEach(transaction -> found.put(transaction.key(), transaction));
        }
        return List.copyOf(found.values());
    }
}
