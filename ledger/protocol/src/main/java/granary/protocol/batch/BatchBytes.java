package granary.protocol.batch;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.keys.Claim;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** Encodes and parses a batch before erasure coding: a sequence of transactions, each after its two-byte length. */
public final class BatchBytes {
    private static final int LENGTH_BYTES = 2;

    private BatchBytes() {}

    /** What a transaction adds to a batch's length. */
    public static int lengthOf(Bytes transaction) {
        return LENGTH_BYTES + transaction.length();
    }

    /**
     * What a transaction adds to a batch's work. One unit pays for running an operation, checking a signer's signature and
     * remembering a payment key. A claim's own signature is free, or every payment with a key would weigh two.
     */
    public static int workOf(Transaction transaction) {
        TransactionBody body = transaction.body();
        Claim claim = body.claim();
        int keys = claim == null ? 0 : claim.keys().size();
        return Math.max(keys, Math.max(body.operations().size(), body.signers().size()));
    }

    public static byte[] join(List<Bytes> transactions) {
        var out = new LayoutWriter(
                transactions.stream().mapToInt(BatchBytes::lengthOf).sum());
        transactions.forEach(transaction -> out.u16(transaction.length()).raw(transaction.array()));
        return out.toArray();
    }

    public static List<Transaction> split(byte[] batch) {
        var transactions = new ArrayList<Transaction>();
        parseEach(batch).forEachRemaining(transactions::add);
        return transactions;
    }

    /** Parses lazily, so a malformed transaction throws only when the iterator reaches it. */
    public static Iterator<Transaction> parseEach(byte[] batch) {
        var in = new LayoutReader(batch);
        return new Iterator<>() {
            @Override
            public boolean hasNext() {
                return in.remaining() > 0;
            }

            @Override
            public Transaction next() {
                int length = in.u16();
                return Transaction.parse(batch, in.skip(length), length);
            }
        };
    }
}
