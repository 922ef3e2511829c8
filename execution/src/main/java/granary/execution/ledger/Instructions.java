package granary.execution.ledger;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.Writer;
import granary.protocol.transaction.Transaction;
import java.util.List;

/**
 * A checked batch as it waits for its block: one array, in place of some twenty objects for each transaction that the
 * collector would have to move.
 */
public record Instructions(int count, Bytes packed) {
    public static final Instructions NONE = new Instructions(0, Bytes.EMPTY);

    /** With one signer and one transfer. */
    private static final int USUAL_BYTES = 115;

    public static Instructions of(List<Transaction> transactions) {
        var out = new Writer(transactions.size() * USUAL_BYTES);
        transactions.forEach(transaction -> out.put(Instruction.of(transaction)));
        return new Instructions(transactions.size(), Bytes.wrap(out.toArray()));
    }
}
