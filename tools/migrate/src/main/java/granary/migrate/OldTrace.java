package granary.migrate;

import granary.protocol.state.Entry;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.TransactionKey;
import java.util.Optional;

/**
 * A transaction on the ledger whose id may be one of the member's {@link OldIds}, and for which the folder's journals have
 * no answer. One in 4,096 of all other transactions passes for one, with a random fingerprint. A refusal that did not use
 * its id may be of a stranger's copy.
 *
 * @param entry a verified entry of its last operation, unless it made none
 */
public record OldTrace(OldOutcome ended, Optional<Entry> entry) {
    public TransactionKey key() {
        return ended.transaction();
    }

    /** Returns who paid whom, for a transaction that was one payment, whether direct or by a route. */
    public Optional<Operation.Transfer> payment() {
        return entry.map(last -> new Operation.Transfer(
                key().origin(), last.amount() > 0 ? last.account() : last.counterparty(), Math.abs(last.amount())));
    }
}
