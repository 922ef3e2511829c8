package granary.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.codec.Bytes;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionId;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.TestGenesis;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** B3261. */
class TransactionCacheTest {
    private final TestGenesis keys = new TestGenesis(NetworkSize.SMALL);
    private final Random random = new Random(1);

    @Test
    void aKeptTransactionDoesNotKeepItsBatchAlive() {
        var cache = new TransactionCache(1 << 20);
        Transaction sent = transfer();

        WeakReference<byte[]> batch = keepFromABatch(cache, sent.bytes());
        System.gc();

        assertThat(batch.refersTo(null)).as("the batch was collected").isTrue();
        assertThat(cache.find(sent.key())).contains(sent);
    }

    @Test
    void theOldestGiveWayOnceTheirBytesPassTheLimit() {
        List<Transaction> sent = Stream.generate(this::transfer).limit(100).toList();
        int bytes = sent.getFirst().bytes().length();
        var cache = new TransactionCache(50L * bytes);

        sent.forEach(cache::keep);
        sent.subList(95, 100).forEach(cache::keep);

        assertThat(sent.subList(0, 50)).allMatch(old -> cache.find(old.key()).isEmpty());
        assertThat(sent.subList(90, 100))
                .allMatch(recent -> cache.find(recent.key()).isPresent());
    }

    private static WeakReference<byte[]> keepFromABatch(TransactionCache cache, Bytes transaction) {
        byte[] batch = Arrays.copyOf(transaction.array(), 512 << 10);
        cache.keep(Transaction.parse(batch, 0, transaction.length()));
        return new WeakReference<>(batch);
    }

    private Transaction transfer() {
        return keys.transfer(TransactionId.at(1_800_000_000_000L, random), 1, 2, 5);
    }
}
