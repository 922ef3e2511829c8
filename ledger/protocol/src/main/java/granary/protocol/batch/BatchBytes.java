package granary.protocol.batch;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.keys.Claim;
import granary.protocol.transaction.Authorisation;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Ticket;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import java.util.ArrayList;
import java.util.List;

/** Encodes and parses a batch before erasure coding: a sequence of transactions, each after its two-byte length. */
public final class BatchBytes {
    private static final int LENGTH_BYTES = 2;

    /** So many bodies are hashed together, and their objects still fit the processor's cache. */
    private static final int PARSED_AT_ONCE = 32;

    /** The work that a return adds for the two Merkle paths of its evidence, which take up to 95 hashes. */
    private static final int WORK_OF_PATHS = 8;

    private BatchBytes() {}

    /** What a transaction adds to a batch's length. */
    public static int lengthOf(Bytes transaction) {
        return LENGTH_BYTES + transaction.length();
    }

    /** Returns the units that a transaction would weigh by itself. */
    public static int weightOf(Transaction transaction) {
        return Math.max(Math.ceilDiv(lengthOf(transaction.bytes()), BatchHeader.BYTES_PER_UNIT), workOf(transaction));
    }

    /** Returns how many bytes longer a transaction could be, and weigh the same. */
    public static int roomIn(Transaction transaction) {
        return weightOf(transaction) * BatchHeader.BYTES_PER_UNIT - lengthOf(transaction.bytes());
    }

    /** Returns how many bytes of paths a body with a claim has room for in one unit, which is negative if it weighs more. */
    public static int roomIn(TransactionBody body) {
        int signatures = (body.signers().size() + 1) * Authorisation.encodedBytes(0, 1);
        return BatchHeader.BYTES_PER_UNIT - LENGTH_BYTES - body.encode().length - signatures;
    }

    /**
     * What a transaction adds to a batch's work. One unit pays for running an operation or settling a position, checking a signer's signature and
     * remembering a payment key and a charge, or looking up a ticket's party. A claim's own signature is free, or every payment with a key would weigh two.
     */
    public static int workOf(Transaction transaction) {
        TransactionBody body = transaction.body();
        Claim claim = body.claim();
        Ticket ticket = body.ticket();
        int named = claim != null
                ? Math.max(claim.keys().size(), claim.charges().size())
                : ticket != null ? ticket.parties().size() : 0;
        int steps = Math.max(body.operations().size(), TransactionBody.positionsIn(body.operations()));
        int work = Math.max(named, Math.max(steps, body.signers().size()));
        for (int step = 0; step < body.operations().size(); step++) {
            if (body.operations().get(step) instanceof Operation.Return back) {
                work += WORK_OF_PATHS + back.evidence().witnesses().size();
            }
        }
        return work;
    }

    public static byte[] join(List<Bytes> transactions) {
        var out = new LayoutWriter(
                transactions.stream().mapToInt(BatchBytes::lengthOf).sum());
        transactions.forEach(transaction -> out.u16(transaction.length()).raw(transaction.array()));
        return out.toArray();
    }

    public static List<Transaction> split(byte[] batch) {
        var transactions = new ArrayList<Transaction>();
        for (var in = new LayoutReader(batch); in.remaining() > 0; ) {
            transactions.addAll(parseNext(batch, in));
        }
        return transactions;
    }

    /** Parses the next few transactions of the batch that the reader is in. */
    public static List<Transaction> parseNext(byte[] batch, LayoutReader in) {
        var parsed = new ArrayList<Transaction.Unhashed>(PARSED_AT_ONCE);
        while (parsed.size() < PARSED_AT_ONCE && in.remaining() > 0) {
            int length = in.u16();
            parsed.add(new Transaction.Unhashed(batch, in.skip(length), length));
        }
        return Transaction.hashEach(parsed);
    }
}
