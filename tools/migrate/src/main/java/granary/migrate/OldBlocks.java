package granary.migrate;

import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionKey;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/** The storage layer, as the source of transactions that no journal has. */
public interface OldBlocks {
    /** Returns these transactions, which have results at that height. */
    Map<TransactionKey, Transaction> fetch(long height, Set<TransactionKey> wanted, Supplier<Duration> timeLeft)
            throws InterruptedException, TimeoutException;
}
