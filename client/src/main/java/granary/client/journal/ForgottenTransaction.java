package granary.client.journal;

import granary.protocol.state.Entry;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.TransactionKey;

/**
 * A settled transaction that a feed has shown with one of the journal's {@link TaggedIds}, and whose outcome the journal
 * did not have.
 *
 * @param entry a verified entry of its last operation
 */
public record ForgottenTransaction(Entry entry) {
    public TransactionKey key() {
        return entry.transaction();
    }

    /** Returns who paid whom, for a transaction that was one payment, whether direct or by a route. */
    public Operation.Transfer payment() {
        long payee = entry.amount() > 0 ? entry.account() : entry.counterparty();
        return new Operation.Transfer(key().origin(), payee, Math.abs(entry.amount()));
    }
}
