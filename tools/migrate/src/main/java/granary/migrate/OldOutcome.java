package granary.migrate;

import granary.client.keys.Note;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.TransactionKey;
import java.util.Optional;

/**
 * How a transaction of release 0.2 ended, for good.
 *
 * @param outcome is empty if it expired, and then the height, position and time are 0
 */
public record OldOutcome(
        TransactionKey transaction, Optional<Outcome> outcome, long height, int position, long timeMillis) {
    static OldOutcome expired(TransactionKey transaction) {
        return new OldOutcome(transaction, Optional.empty(), 0, 0, 0);
    }

    public boolean settled() {
        return outcome.equals(Optional.of(Outcome.SETTLED));
    }

    public Note.Earlier asNote() {
        return new Note.Earlier(transaction, outcome, height, position);
    }
}
