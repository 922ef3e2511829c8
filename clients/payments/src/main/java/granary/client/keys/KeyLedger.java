package granary.client.keys;

import granary.client.GranaryClient;
import granary.client.answer.Answer;
import granary.client.answer.KeyLogReading;
import granary.protocol.chain.Block;
import granary.protocol.keys.KeyLog;
import granary.protocol.transaction.Transaction;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** All that {@link PaymentKeys} asks of the ledger. A method without a comment is as {@link GranaryClient}'s of the same name. */
public interface KeyLedger {
    CompletableFuture<KeyLogReading> keyLog(int member, KeyLog log, long from, Duration wait, Duration timeout);

    void submit(Transaction transaction, Duration timeout, Consumer<Answer> listener);

    long floor();

    CompletableFuture<Long> raiseFloorToPresent(Duration timeout);

    /** Whether no handover has ruled out the seal of a page that {@link #keyLog} has given. */
    default boolean stands(long epoch, long height, long timeMillis) {
        return true;
    }

    /** Whether that epoch had not ended when this call began. */
    default CompletableFuture<Boolean> goesOn(long epoch, Duration timeout) {
        return CompletableFuture.completedFuture(true);
    }

    /** Returns the most weight that the client sends ahead of its receipts. */
    default int mostInFlight() {
        return Block.STANDARD_WEIGHT;
    }

    static KeyLedger of(GranaryClient client) {
        return new KeyLedger() {
            @Override
            public CompletableFuture<KeyLogReading> keyLog(
                    int member, KeyLog log, long from, Duration wait, Duration timeout) {
                return client.keyLog(member, log, from, wait, timeout);
            }

            @Override
            public void submit(Transaction transaction, Duration timeout, Consumer<Answer> listener) {
                client.submit(transaction, timeout, listener);
            }

            @Override
            public boolean stands(long epoch, long height, long timeMillis) {
                return client.epoch().isWithin(epoch, height, timeMillis);
            }

            @Override
            public CompletableFuture<Boolean> goesOn(long epoch, Duration timeout) {
                return client.confirmEpoch(timeout).thenApply(present -> present == epoch);
            }

            @Override
            public int mostInFlight() {
                return Block.maxWeight(client.epoch().capacity());
            }

            @Override
            public long floor() {
                return client.floor();
            }

            @Override
            public CompletableFuture<Long> raiseFloorToPresent(Duration timeout) {
                return client.raiseFloorToPresent(timeout);
            }
        };
    }
}
