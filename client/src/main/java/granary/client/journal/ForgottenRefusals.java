package granary.client.journal;

import granary.protocol.port.Disk;
import granary.protocol.port.Writes;
import granary.protocol.state.Outcome;
import granary.protocol.state.Result;
import granary.protocol.transaction.TransactionId;
import granary.protocol.transaction.TransactionKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The refusals that the ledger has shown with one of the journal's {@link TaggedIds}, and whose outcomes the journal did
 * not have. Nothing can run under any of their ids, so a retry that is given one again moves nothing. A stranger can
 * have a copy of an id refused, but only in a way that does not use the id. It is thread-safe.
 */
public final class ForgottenRefusals {
    private static final int SCANNED_AT_ONCE = 1024;

    private final JournalDisk disk;

    ForgottenRefusals(JournalDisk disk) {
        this.disk = disk;
    }

    /** Returns the id that a retry should have. One that its origin signed comes before any that may be a stranger's. */
    public static Optional<TransactionId> idAmong(Stream<Result> refusals) {
        return refusals.min(Comparator.comparing(
                                (Result refusal) -> !refusal.outcome().usesId())
                        .thenComparing(refusal -> refusal.key().id()))
                .map(refusal -> refusal.key().id());
    }

    /** Returns those whose ids have a fingerprint from {@code lowest} until just before {@code end}. */
    public List<Result> between(long lowest, long end) {
        return listedBetween(lowest, end).stream()
                .filter(result -> result.outcome() != Outcome.SETTLED)
                .toList();
    }

    /** Returns the transactions that were listed with the refusals because their ids asked for it, and have settled. */
    public List<TransactionKey> settled(long fingerprint) {
        return settledBetween(fingerprint, fingerprint + 1);
    }

    List<TransactionKey> settledBetween(long lowest, long end) {
        return listedBetween(lowest, end).stream()
                .filter(result -> result.outcome() == Outcome.SETTLED)
                .map(Result::key)
                .toList();
    }

    public List<Result> all() {
        return between(0, Long.MAX_VALUE);
    }

    private List<Result> listedBetween(long lowest, long end) {
        var found = new ArrayList<Result>();
        byte[] from = JournalTable.REFUSED.key().i64(lowest).toArray();
        byte[] until = JournalTable.REFUSED.key().i64(end).toArray();
        for (List<Disk.Entry> rows = disk.scan(from, until, SCANNED_AT_ONCE);
                !rows.isEmpty();
                rows = disk.scan(rows.getLast().nextKey(), until, SCANNED_AT_ONCE)) {
            rows.forEach(row -> found.add(row.decode(Result::read)));
        }
        return found;
    }

    /** However many bodies a stranger makes for one id, they take one row. */
    void recall(List<Result> refusals, TaggedIds ids) {
        var answers = new StoredAnswers(disk);
        var writes = new Writes();
        for (Result refusal : refusals) {
            if (!answers.has(refusal.key())) {
                writes.put(
                        JournalTable.REFUSED
                                .key()
                                .i64(ids.fingerprintIn(refusal.key()))
                                .i64(refusal.key().origin())
                                .put(refusal.key().id())
                                .flag(refusal.outcome().usesId())
                                .toArray(),
                        refusal.encode());
            }
        }
        if (!writes.changes().isEmpty()) {
            disk.sync(writes);
        }
    }
}
