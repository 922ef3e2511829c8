package granary.protocol.batch;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.MalformedException;
import granary.protocol.codec.Reader;
import granary.protocol.codec.Writer;
import granary.protocol.transaction.Body;
import granary.protocol.transaction.Transaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;

/**
 * A batch before coding: its transactions one after another, each after its length in two bytes.
 *
 * <p>Storage and ordering ration bytes, but an executor pays by the operation, and one takes as little as ten bytes. So a
 * transaction with several is followed by zeros, until it takes as much room as that many ordinary ones would.
 */
public final class BatchBytes {
    public static final int OVERHEAD_PER_TRANSACTION = 2;

    private static final int LEAST_BYTES_PER_OPERATION = 256;
    private static final byte[] ZEROS = new byte[Body.MAX_OPERATIONS * LEAST_BYTES_PER_OPERATION];

    private BatchBytes() {}

    /** What a transaction takes of a batch, with its zeros but without the two bytes before it. */
    public static int roomFor(Bytes transaction) {
        return roomFor(transaction.length(), Body.operationsIn(transaction));
    }

    public static byte[] join(List<Bytes> transactions) {
        int length = transactions.stream()
                .mapToInt(transaction -> roomFor(transaction) + OVERHEAD_PER_TRANSACTION)
                .sum();
        var out = new Writer(length);
        for (Bytes transaction : transactions) {
            out.u16(transaction.length()).raw(transaction.array());
            out.raw(new byte[roomFor(transaction) - transaction.length()]);
        }
        return out.toArray();
    }

    public static List<Transaction> split(byte[] batch) {
        var transactions = new ArrayList<Transaction>();
        parseEach(batch).forEachRemaining(transactions::add);
        return transactions;
    }

    /** Parses each transaction only when it is asked for, and only then finds it malformed. */
    public static Iterator<Transaction> parseEach(byte[] batch) {
        var in = new Reader(batch);
        return new Iterator<>() {
            @Override
            public boolean hasNext() {
                return in.remaining() > 0;
            }

            @Override
            public Transaction next() {
                int length = in.u16();
                Transaction transaction = Transaction.parse(batch, in.skip(length), length);
                int zeros = roomFor(length, transaction.body().operations().size()) - length;
                int from = in.skip(zeros);
                MalformedException.require(
                        Arrays.equals(batch, from, from + zeros, ZEROS, 0, zeros),
                        "a transaction is not followed by its zeros");
                return transaction;
            }
        };
    }

    private static int roomFor(int length, int operations) {
        return operations > 1 ? Math.max(length, operations * LEAST_BYTES_PER_OPERATION) : length;
    }
}
