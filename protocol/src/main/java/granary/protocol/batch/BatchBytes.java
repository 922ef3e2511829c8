package granary.protocol.batch;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.Reader;
import granary.protocol.codec.Writer;
import granary.protocol.transaction.Transaction;
import java.util.ArrayList;
import java.util.List;

/** A batch before coding: its transactions one after another, each after its length in two bytes. */
public final class BatchBytes {
    public static final int OVERHEAD_PER_TRANSACTION = 2;

    private BatchBytes() {}

    public static byte[] join(List<Bytes> transactions) {
        int length = transactions.stream()
                .mapToInt(transaction -> transaction.length() + OVERHEAD_PER_TRANSACTION)
                .sum();
        var out = new Writer(length);
        transactions.forEach(transaction -> out.u16(transaction.length()).raw(transaction.array()));
        return out.toArray();
    }

    public static List<Transaction> split(byte[] batch) {
        var in = new Reader(batch);
        var transactions = new ArrayList<Transaction>();
        while (in.remaining() > 0) {
            int length = in.u16();
            transactions.add(Transaction.parse(batch, in.skip(length), length));
        }
        return transactions;
    }
}
