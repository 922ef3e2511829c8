package granary.execution.ledger;

import com.sun.management.ThreadMXBean;
import granary.execution.archive.StoredKeyLogs;
import granary.protocol.chain.BlockHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.Timing;
import granary.protocol.keys.Claim;
import granary.protocol.keys.Fingerprint;
import granary.protocol.keys.KeyLog;
import granary.protocol.keys.PaymentKey;
import granary.protocol.port.Writes;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.TestGenesis;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Measures what payment keys add to the applying thread's CPU time. Two ledgers run the same transfers by turns, one of
 * them with claims, until the standard window has been full for a while. It asserts no speed, and no test runs it:
 *
 * <pre>
 * java --add-opens=java.base/sun.security.provider=ALL-UNNAMED -Xmx8g -cp "$(scripts/test-classpath)" granary.execution.ledger.KeyCost 4000 1 500
 * </pre>
 */
public final class KeyCost {
    private static final int BLOCKS = 3400;
    private static final int MEASURED_BLOCKS = 400;
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private final TestGenesis keys = new TestGenesis(NetworkSize.SMALL, Timing.STANDARD, 1000);
    private final RandomGenerator random = new SplittableRandom(1);

    private KeyCost() {}

    /** The arguments are the transfers in a block, the keys in a claim, and the age of its time in milliseconds. */
    public static void main(String[] arguments) {
        new KeyCost()
                .measure(Integer.parseInt(arguments[0]), Integer.parseInt(arguments[1]), Long.parseLong(arguments[2]));
    }

    private void measure(int size, int keysEach, long ageMillis) {
        Ledger plain = Ledger.open(keys.genesis(), keys.accounts(), 1);
        Ledger keyed = Ledger.open(keys.genesis(), keys.accounts(), 1);
        List<Transaction> models = Stream.generate(
                        () -> keys.transfer(TransactionId.at(0, random), random.nextInt(1000), random.nextInt(1000), 1))
                .limit(size)
                .toList();
        var plainNanos = new ArrayList<Long>();
        var keyedNanos = new ArrayList<Long>();
        for (int block = 0; block < BLOCKS; block++) {
            BlockHeader header =
                    Fixture.after(plain.head().header(), plain.head().timeMillis() + 100);
            List<Transaction> transfers = models.stream()
                    .map(model -> renamed(model, header.timeMillis()))
                    .toList();
            plainNanos.add(run(plain, header, transfers));
            keyedNanos.add(run(
                    keyed,
                    header,
                    transfers.stream()
                            .map(transfer ->
                                    ClaimRulesTest.with(transfer, claim(keysEach, header.timeMillis() - ageMillis)))
                            .toList()));
        }
        System.out.printf(
                "%d ns a plain transfer, and %d ns more for each key, with %,d keys in the window%n",
                median(plainNanos) / size,
                (median(keyedNanos) - median(plainNanos)) / size / keysEach,
                keyed.keys().size());
    }

    private Transaction renamed(Transaction model, long timeMillis) {
        var body = model.body();
        return Transaction.of(
                new TransactionBody(
                        body.networkTag(),
                        TransactionId.at(timeMillis, random),
                        body.origin(),
                        body.signers(),
                        body.operations(),
                        Bytes.EMPTY),
                model.authorisations());
    }

    private Claim claim(int count, long sinceMillis) {
        int member = random.nextInt(TestGenesis.MEMBERS);
        PublicKey memberKey = keys.genesis().members().get(member).clientKey();
        List<PaymentKey> names = Stream.generate(() -> new PaymentKey(random.nextLong(), random.nextLong()))
                .limit(count)
                .toList();
        return new Claim(member, KeyLog.REQUESTS, memberKey, sinceMillis, names, new Fingerprint(1, 2), Bytes.EMPTY);
    }

    /** The time includes preparing the writes of the logs, which is also done on the applying thread. */
    private static long run(Ledger ledger, BlockHeader header, List<Transaction> transactions) {
        List<PackedTransactions> batches = List.of(PackedTransactions.of(transactions));
        long began = THREADS.getCurrentThreadCpuTime();
        var writes = new Writes();
        ledger.applyPacked(header, batches).keyLogs().forEach(growth -> StoredKeyLogs.put(writes, growth));
        return THREADS.getCurrentThreadCpuTime() - began;
    }

    private static long median(List<Long> nanos) {
        return nanos.stream().skip(BLOCKS - MEASURED_BLOCKS).sorted().toList().get(MEASURED_BLOCKS / 2);
    }
}
