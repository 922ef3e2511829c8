package granary.execution.ledger;

import com.sun.management.ThreadMXBean;
import granary.protocol.chain.BlockHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.keys.Claim;
import granary.protocol.keys.Fingerprint;
import granary.protocol.keys.KeyLog;
import granary.protocol.keys.PaymentKey;
import granary.protocol.port.Parallel;
import granary.protocol.register.Catalogue;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Operation.DefineAsset;
import granary.protocol.transaction.Operation.OpenAccount;
import granary.protocol.transaction.Operation.Transfer;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Measures what the ledger alone costs on the applying thread, outside any network. It asserts no speed, and no test runs it:
 *
 * <pre>
 * java --add-opens=java.base/sun.security.provider=ALL-UNNAMED -cp "$(scripts/test-classpath)" granary.execution.ledger.LedgerCost zipf
 * </pre>
 */
public final class LedgerCost {
    private static final int FOUNDED = Integer.getInteger("accounts", 2_000_000);
    private static final int BLOCK = Integer.getInteger("block", 4000);
    private static final int BLOCKS = 3_000_000 / BLOCK;
    private static final int OPENED = 1_000_000;
    private static final int MEMBERS = 40;

    private static final int LEGS = TransactionBody.MAX_OPERATIONS;
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private record Cost(long nanos, long serialNanos, long finishNanos, long bytes) {}

    private final Fixture fixture = new Fixture(Collections.nCopies(FOUNDED, 1L << 40), MEMBERS);
    private final Ledger ledger = fixture.open(1);
    private final RandomGenerator random = new SplittableRandom(1);
    private long serial;
    private long splitNanos;

    /** Runs the parts in turn, and adds up the time of all but the longest, which other cores could have taken. */
    private final Parallel parallel = (parts, part) -> {
        LongSummaryStatistics serial = IntStream.range(0, parts)
                .mapToLong(index -> {
                    long began = THREADS.getCurrentThreadCpuTime() - splitNanos;
                    part.accept(index);
                    return THREADS.getCurrentThreadCpuTime() - splitNanos - began;
                })
                .summaryStatistics();
        splitNanos += parts > 1 ? serial.getSum() - serial.getMax() : 0;
    };

    private LedgerCost() {}

    /** The argument is zipf, keyed, uniform, hot, cold, widest or catalogues. */
    public static void main(String[] arguments) {
        new LedgerCost().measure(arguments[0]);
    }

    private void measure(String load) {
        switch (load) {
            case "zipf" -> measure(BLOCKS, BLOCK, () -> transfer(zipf(), zipf()));
            case "keyed" -> measure(BLOCKS, BLOCK, () -> keyed(transfer(zipf(), zipf())));
            case "uniform" -> measure(BLOCKS, BLOCK, () -> transfer(random.nextInt(FOUNDED), random.nextInt(FOUNDED)));
            case "hot" -> measure(BLOCKS, BLOCK, afterOpening(() -> transfer(FOUNDED, FOUNDED + 1)));
            case "cold" -> measure(150, 4000, afterOpening(() -> transfer(anyOpened(), anyOpened())));
            case "widest" -> measure(8, 2047, afterOpening(this::widest));
            case "catalogues" -> measure(20, 1000, this::definitions);
            default -> throw new IllegalArgumentException("there is no load named " + load);
        }
    }

    /** Gives the median of the later half of the blocks. */
    private void measure(int blocks, int size, Supplier<Transaction> load) {
        List<Cost> costs = Stream.generate(() -> run(size, load)).limit(blocks).toList();
        Cost median = costs.subList(blocks / 2, blocks).stream()
                .sorted(Comparator.comparingLong(Cost::nanos))
                .toList()
                .get(blocks / 4);
        System.out.printf(
                "%d ns, of which %d are serial, and %d bytes a transaction; finishing the block took %d ms; the root is %s%n",
                median.nanos / size,
                median.serialNanos / size,
                median.bytes / size,
                median.finishNanos / 1_000_000,
                ledger.head().state().root());
    }

    private Cost run(int size, Supplier<Transaction> load) {
        List<PackedTransactions> batches =
                List.of(PackedTransactions.of(Stream.generate(load).limit(size).toList()));
        BlockHeader header = Fixture.after(ledger.head().header(), ledger.head().timeMillis() + 100);
        long bytes = THREADS.getCurrentThreadAllocatedBytes();
        long began = THREADS.getCurrentThreadCpuTime();

        BlockExecution run = ledger.begin(header, batches);
        ledger.forgetIdsClosedAt(header.timeMillis());
        splitNanos = 0;
        run.run(parallel);
        long applied = THREADS.getCurrentThreadCpuTime();
        ledger.finish(run, parallel);
        return new Cost(
                THREADS.getCurrentThreadCpuTime() - began,
                THREADS.getCurrentThreadCpuTime() - began - splitNanos,
                THREADS.getCurrentThreadCpuTime() - applied,
                THREADS.getCurrentThreadAllocatedBytes() - bytes);
    }

    /** Every opened account has the key of account 0. */
    private Supplier<Transaction> afterOpening(Supplier<Transaction> load) {
        while (serial < OPENED) {
            run(4000, () -> {
                long number = FOUNDED + serial++;
                return sign(
                        List.of(0L, -1 - number % MEMBERS),
                        List.of(
                                new OpenAccount(number, Fixture.UNIT, Market.keys(1, 0)),
                                new Transfer(0, number, number == FOUNDED ? 1L << 30 : 1000)));
            });
        }
        return load;
    }

    /** A full block of these has 65,000 transfers between records that are not at hand. */
    private Transaction widest() {
        return sign(
                List.of(0L),
                Stream.<Operation>generate(() -> new Transfer(anyOpened(), anyOpened(), 1))
                        .limit(LEGS)
                        .toList());
    }

    /** The first nearly fill every catalogue. Each of the rest copies one 31 times, and is then refused. */
    private Transaction definitions() {
        int member = (int) (serial++ % MEMBERS);
        boolean filling = serial <= MEMBERS * (Catalogue.MAX_ASSETS / LEGS - 1);
        return sign(
                List.of(0L, -1L - member, (long) MEMBERS + member),
                IntStream.range(0, LEGS)
                        .<Operation>mapToObj(step -> filling || step < LEGS - 1
                                ? new DefineAsset(
                                        new AssetId(member, serial + "-" + step), Market.GOODS, MEMBERS + member)
                                : new Transfer(0, 0, 0))
                        .toList());
    }

    private Transaction transfer(long from, long to) {
        return fixture.transaction(
                fixture.idAt(ledger.head().timeMillis()),
                from,
                List.of(from < FOUNDED ? from : 0),
                List.of(new Transfer(from, to, 1)));
    }

    /** Gives a transfer a payment key and a reference of 16 bytes, as the benchmark does. */
    private Transaction keyed(Transaction transfer) {
        int member = fixture.genesis.memberOf(transfer.key().origin());
        var claim = new Claim(
                member,
                KeyLog.REQUESTS,
                Fixture.keyOf(-1 - member),
                ledger.head().timeMillis() - 500,
                List.of(new PaymentKey(random.nextLong(), random.nextLong())),
                new Fingerprint(1, 2),
                Bytes.EMPTY);
        return Transaction.of(
                transfer.body().withReference("INV-000000000001").withClaim(claim), transfer.authorisations());
    }

    private Transaction sign(List<Long> signers, List<Operation> operations) {
        return fixture.transaction(fixture.idAt(ledger.head().timeMillis()), 0, signers, operations);
    }

    private long zipf() {
        return (long) Math.pow(FOUNDED, random.nextDouble()) * 1_000_003 % FOUNDED;
    }

    private long anyOpened() {
        return FOUNDED + random.nextInt(OPENED);
    }
}
