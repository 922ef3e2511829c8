package granary.gateway.api;

import granary.protocol.codec.Bytes;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionKey;
import java.util.Optional;

/**
 * Keeps recent transactions as their own bytes, so that what it is charged is what it holds. A parsed transaction is several
 * times larger, and may keep its whole batch alive. This class is thread-safe.
 */
final class TransactionCache {
    /** About what an entry's key and objects take. */
    private static final int OVERHEAD_BYTES = 256;

    private final LruCache<TransactionKey, Bytes> encoded;

    TransactionCache(long maxBytes) {
        encoded = new LruCache<>(maxBytes, bytes -> OVERHEAD_BYTES + bytes.length());
    }

    void keep(Transaction transaction) {
        encoded.keep(transaction.key(), transaction.bytes());
    }

    Optional<Transaction> find(TransactionKey key) {
        return encoded.find(key).map(Transaction::parse);
    }
}
