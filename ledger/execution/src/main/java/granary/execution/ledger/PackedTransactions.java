package granary.execution.ledger;

import granary.execution.ledger.rules.VerifiedTransaction;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.List;
import java.util.stream.Collector;

/**
 * The verified transactions of one batch, packed into one array while they wait for their block. Unpacked, each would
 * be some twenty objects for the garbage collector to move.
 *
 * @param accounts the payer and the payee of each transfer, in order
 */
public record PackedTransactions(int count, Bytes packed, Bytes accounts) {
    public static final PackedTransactions NONE = new PackedTransactions(0, Bytes.EMPTY, Bytes.EMPTY);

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

    static long[] accountsOf(List<PackedTransactions> batches) {
        var all = LongBuffer.allocate(batches.stream()
                .mapToInt(batch -> batch.accounts.length() / Long.BYTES)
                .sum());
        batches.forEach(batch -> all.put(ByteBuffer.wrap(batch.accounts.array()).asLongBuffer()));
        return all.array();
    }

    private static final class Packer {
        private final LayoutWriter out;
        private final LayoutWriter accounts = new LayoutWriter();
        private int count;

        Packer(int expectedBytes) {
            out = new LayoutWriter(expectedBytes);
        }

        void add(Transaction transaction) {
            VerifiedTransaction.of(transaction).write(out);
            for (Operation operation : transaction.body().operations()) {
                if (operation instanceof Operation.Transfer transfer) {
                    accounts.i64(transfer.from()).i64(transfer.to());
                }
            }
            count++;
        }

        Packer append(Packer later) {
            out.raw(later.out.toArray());
            accounts.raw(later.accounts.toArray());
            count += later.count;
            return this;
        }

        PackedTransactions finish() {
            return new PackedTransactions(count, Bytes.wrap(out.toArray()), Bytes.wrap(accounts.toArray()));
        }
    }
}
