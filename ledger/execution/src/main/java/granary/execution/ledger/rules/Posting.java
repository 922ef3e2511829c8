package granary.execution.ledger.rules;

import granary.protocol.codec.Bytes;
import granary.protocol.state.Entry;
import granary.protocol.transaction.TransactionKey;

/**
 * One change to an account as an operation makes it, before it is numbered and hash-chained to become an {@link Entry}.
 */
public record Posting(Cause cause, Entry.Kind kind, long counterparty, long amount, long heldAmount) {
    /** One operation of one transaction, the position of that transaction's result, and its reference in UTF-8. */
    public record Cause(TransactionKey transaction, int position, int step, Bytes reference) {}
}
