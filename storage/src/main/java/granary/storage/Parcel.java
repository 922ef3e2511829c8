package granary.storage;

import granary.protocol.batch.BatchBytes;
import granary.protocol.codec.Bytes;
import granary.protocol.transaction.Authorisation;
import java.util.List;

/**
 * A part of a request, small enough to be the unit of taking turns and of filling a batch.
 *
 * @param firstIndex of its first transaction in the request
 * @param bytes that the transactions take in a batch
 */
record Parcel(Submission submission, int firstIndex, List<Bytes> transactions, int bytes) {
    /** As many as one signature covers, and about 5 ms of checking if each has its own. */
    static final int MAX_TRANSACTIONS = Authorisation.MAX_BODIES;

    static final int MAX_BYTES = 128 << 10;

    /** What a transaction costs in memory beyond its bytes, so that empty ones do not queue for free. */
    private static final int OVERHEAD_BYTES = 48;

    /** Takes at least one. If that alone is above the limit it is oversized, and will be refused. */
    static Parcel startingAt(Submission submission, List<Bytes> all, int from) {
        int until = from + 1;
        int bytes = bytesInBatch(all.get(from));
        while (until < all.size()
                && until - from < MAX_TRANSACTIONS
                && bytes + bytesInBatch(all.get(until)) <= MAX_BYTES) {
            bytes += bytesInBatch(all.get(until++));
        }
        return new Parcel(submission, from, List.copyOf(all.subList(from, until)), bytes);
    }

    Parcel keeping(List<Bytes> valid) {
        return new Parcel(
                submission,
                firstIndex,
                valid,
                valid.stream().mapToInt(Parcel::bytesInBatch).sum());
    }

    int memoryBytes() {
        return bytes + OVERHEAD_BYTES * transactions.size();
    }

    private static int bytesInBatch(Bytes transaction) {
        return BatchBytes.roomFor(transaction) + BatchBytes.OVERHEAD_PER_TRANSACTION;
    }
}
