package granary.migrate;

import granary.client.keys.KeyAnswer;
import granary.client.keys.KeyedNote;
import granary.client.keys.PaymentKeys;
import granary.client.keys.PaymentSecret;
import granary.client.paidbefore.OldIds;
import granary.client.trade.TradeException;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionKey;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * What an {@link OldPayer} imports its keys with. Each step throws a {@link TradeException} if the ledger does not
 * answer, and the upgrade must then be run again.
 */
public final class LogImport {
    private static final int NOTES_AT_ONCE = 4096;

    private final PaymentKeys keys;
    private final PaymentSecret secret;
    private final OldIds ids;
    private final OldHistory history;

    LogImport(PaymentKeys keys, PaymentSecret secret, OldIds ids, OldHistory history) {
        this.keys = keys;
        this.secret = secret;
        this.ids = ids;
        this.history = history;
    }

    /** Returns the log, for notes with guards. */
    public PaymentKeys keys() {
        return keys;
    }

    public PaymentSecret secret() {
        return secret;
    }

    public OldIds ids() {
        return ids;
    }

    /** Returns the time that one call of {@link #keys} may take. */
    public Supplier<Duration> patience() {
        return PaymentKeys.within(OldHistory.PATIENCE);
    }

    /** Returns how each transaction ended, by the journal, or else by the ledger. It waits for any that can still run. */
    public List<OldOutcome> outcomes(OldJournal journal, List<TransactionKey> transactions) {
        return history.outcomes(transactions, journal::outcome);
    }

    /** Fetches from storage the body of each trace, all of which must have used their ids. */
    public List<TransactionBody> bodies(List<OldTrace> traces) {
        return history.bodies(traces.stream().map(OldTrace::ended).toList());
    }

    /** Writes each note whose key is unused. Of notes with one key, the first counts. */
    public void write(Stream<KeyedNote> notes) {
        write(keys, notes);
    }

    static void write(PaymentKeys keys, Stream<KeyedNote> notes) {
        notes.gather(Gatherers.windowFixed(NOTES_AT_ONCE)).forEachOrdered(some -> {
            var seen = new HashSet<>();
            var _ = KeyAnswer.requireUsed(keys.write(
                    some.stream().filter(note -> seen.add(note.key())).toList(),
                    PaymentKeys.within(OldHistory.PATIENCE)));
        });
    }
}
