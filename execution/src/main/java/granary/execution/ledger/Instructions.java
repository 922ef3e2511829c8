package granary.execution.ledger;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.Writer;
import granary.protocol.transaction.Transaction;
import java.util.List;
import java.util.stream.Collector;

/**
 * A checked batch as it waits for its block: one array, in place of some twenty objects for each transaction that the
 * collector would have to move.
 */
public record Instructions(int count, Bytes packed) {
    public static final Instructions NONE = new Instructions(0, Bytes.EMPTY);

    /** Small transactions make the array grow, and large ones leave some of it unused until it is trimmed. */
    private static final int USUAL_SHRINKAGE = 4;

    public static Instructions of(List<Transaction> transactions) {
        return transactions.stream().collect(packing(0));
    }

    /** Packs the transactions of a batch of about that length, in order. */
    public static Collector<Transaction, ?, Instructions> packing(int batchBytes) {
        return Collector.of(
                () -> new Packer(batchBytes / USUAL_SHRINKAGE), Packer::add, Packer::append, Packer::finish);
    }

    private static final class Packer {
        private final Writer out;
        private int count;

        Packer(int expectedBytes) {
            out = new Writer(expectedBytes);
        }

        void add(Transaction transaction) {
            Instruction.of(transaction).write(out);
            count++;
        }

        Packer append(Packer later) {
            out.raw(later.out.toArray());
            count += later.count;
            return this;
        }

        Instructions finish() {
            return new Instructions(count, Bytes.wrap(out.toArray()));
        }
    }
}
