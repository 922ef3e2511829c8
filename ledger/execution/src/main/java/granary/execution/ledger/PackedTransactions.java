package granary.execution.ledger;

import granary.execution.ledger.rules.VerifiedTransaction;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.transaction.Transaction;
import java.util.List;
import java.util.stream.Collector;

/**
 * The verified transactions of one batch, packed into one array while they wait for their block. Unpacked, each would
 * be some twenty objects for the garbage collector to move.
 */
public record PackedTransactions(int count, Bytes packed) {
    public static final PackedTransactions NONE = new PackedTransactions(0, Bytes.EMPTY);

    /**
     * Packed transactions usually take the batch's length divided by this. Small ones make the array grow, and large
     * ones leave some of it unused until it is trimmed.
     */
    private static final int USUAL_SHRINKAGE = 2;

    public static PackedTransactions of(List<Transaction> transactions) {
        return transactions.stream().collect(packing(0));
    }

    /** Packs the transactions of a batch of about that length, in order. */
    public static Collector<Transaction, ?, PackedTransactions> packing(int batchBytes) {
        return Collector.of(
                () -> new Packer(batchBytes / USUAL_SHRINKAGE), Packer::add, Packer::append, Packer::finish);
    }

    private static final class Packer {
        private final LayoutWriter out;
        private int count;

        Packer(int expectedBytes) {
            out = new LayoutWriter(expectedBytes);
        }

        void add(Transaction transaction) {
            VerifiedTransaction.of(transaction).write(out);
            count++;
        }

        Packer append(Packer later) {
            out.raw(later.out.toArray());
            count += later.count;
            return this;
        }

        PackedTransactions finish() {
            return new PackedTransactions(count, Bytes.wrap(out.toArray()));
        }
    }
}
