package granary.testbed.bench;

import granary.execution.ExecutionTuning;
import granary.execution.archive.Archive;
import granary.execution.archive.Checkpointer;
import granary.execution.archive.LedgerRestorer;
import granary.execution.ledger.ExecutedBlock;
import granary.execution.ledger.Ledger;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Reservations;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.MerklePath;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signature;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Member;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.RecordLimits;
import granary.protocol.genesis.Timing;
import granary.protocol.keys.Claim;
import granary.protocol.keys.Fingerprint;
import granary.protocol.keys.KeyLog;
import granary.protocol.keys.PaymentKey;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.Workers;
import granary.protocol.port.Writes;
import granary.protocol.register.OpeningAccounts;
import granary.protocol.transaction.Authorisation;
import granary.protocol.transaction.Goods;
import granary.protocol.transaction.Keyring;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import granary.runtime.WorkerPools;
import granary.runtime.disk.BlockingStore;
import granary.runtime.disk.DataFolder;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Measures how long an executor takes from opening its database to having its ledger. It asserts no speed, and no test
 * runs it. The first command runs keyed transfers into a real database, and dies as in a power cut. The second makes the
 * files cold, and the third restores the ledger, which fails unless it has the checkpoint's root.
 *
 * <pre>
 * java -Xmx12g -cp "$(scripts/test-classpath)" granary.testbed.bench.StartCost DATA 2000000 40000 310
 * find DATA -type f -exec dd if={} iflag=nocache count=0 status=none \;
 * java -Xms4g -Xmx12g -XX:+AlwaysPreTouch -cp "$(scripts/test-classpath)" granary.testbed.bench.StartCost DATA 2000000
 * </pre>
 */
public final class StartCost {
    private static final int MEMBERS = 45;
    private static final int BLOCKS_PER_SECOND = 10;
    private static final NodeId SELF = NodeId.execution(0);

    private final SimWorld world = new SimWorld(1, NetworkSize.SMALL);
    private final RandomGenerator random = new SplittableRandom(1);
    private final int accounts;
    private final OpeningAccounts opening;
    private final Genesis genesis;

    private StartCost(int accounts) {
        this.accounts = accounts;
        opening = OpeningAccounts.of(
                List.of(new Operation.DefineAsset(TestGenesis.ASSET, new Goods.Currency("Unit", 0), MEMBERS)),
                IntStream.range(0, accounts)
                        .mapToObj(n ->
                                new OpeningAccounts.Opening(n, TestGenesis.ASSET, Keyring.of(keyOf(n)), 1L << 36)));
        genesis = new Genesis(
                "start",
                world.wallMillis(),
                Timing.STANDARD,
                Capacity.standard(MEMBERS, 4).withLimits(new RecordLimits(accounts / 40, 1000)),
                IntStream.range(0, MEMBERS)
                        .mapToObj(member -> new Member("member " + member, keyOf(-1 - member)))
                        .toList(),
                Stream.of(Layer.values()).map(world.genesis()::committee).toList(),
                opening.pin());
    }

    /** The arguments are the folder and the accounts, and then, to fill it, the transfers a second and the seconds. */
    public static void main(String[] arguments) {
        var cost = new StartCost(Integer.parseInt(arguments[1]));
        DataFolder folder = DataFolder.hold(Path.of(arguments[0]), Layer.EXECUTION);
        var disk = new DirectDisk(timed("Opening the database", folder::open));
        if (arguments.length > 2) {
            cost.fill(disk, Integer.parseInt(arguments[2]), Integer.parseInt(arguments[3]));
        } else {
            var restorer = new LedgerRestorer(
                    disk, cost.genesis, cost.opening, 1, WorkerPools.forNode(Layer.EXECUTION)::forkAndJoin);
            Ledger ledger = timed("Restoring the ledger", restorer::restore).ledger();
            System.out.println(ledger.size());
        }
        System.exit(0);
    }

    private void fill(Disk disk, int perSecond, int seconds) {
        Host host = world.scripted(SELF).host().with(new DirectWorkers());
        var archive = new Archive(world.keys().identity(SELF), host, disk);
        Archive.Restored opened =
                new LedgerRestorer(disk, genesis, opening, 1, host.workers().parallel()).restore();
        var checkpointer = new Checkpointer(
                archive, host, opened, ExecutionTuning.STANDARD.checkpoints(), Runnable::run, () -> {});
        Ledger ledger = opened.ledger();
        for (int left = seconds * BLOCKS_PER_SECOND; left > 0; left--) {
            BlockHeader parent = ledger.head().header();
            long nextMillis = parent.timeMillis() + 1000 / BLOCKS_PER_SECOND;
            ExecutedBlock block = ledger.apply(
                    Block.after(parent, parent.view() + 1, nextMillis, AvailabilityCertificate.EMPTY, Reservations.FULL)
                            .header(),
                    Stream.generate(() -> transfer(parent.timeMillis()))
                            .limit(perSecond / BLOCKS_PER_SECOND)
                            .toList());
            archive.append(block, null, () -> {});
            checkpointer.ran(block, null);
        }
        disk.sync(new Writes(), () -> System.out.println(ledger.size()));
    }

    /** The ledger checks no signature, so these are blank. */
    private Transaction transfer(long nowMillis) {
        long from = zipfAccount();
        int member = genesis.memberOf(from);
        var key = new PaymentKey(random.nextLong(), random.nextLong());
        var claim = new Claim(
                member,
                KeyLog.REQUESTS,
                keyOf(-1 - member),
                nowMillis - 500,
                List.of(key),
                new Fingerprint(1, 2),
                Bytes.EMPTY);
        TransactionBody body = TransactionBody.transfer(
                        genesis,
                        TransactionId.at(nowMillis, random),
                        keyOf(from),
                        new Operation.Transfer(from, zipfAccount(), 1),
                        Bytes.EMPTY)
                .withClaim(claim);
        var blank = new Authorisation(Signature.of(new byte[Signature.BYTES]), 0, 1, MerklePath.EMPTY);
        return Transaction.of(body, Collections.nCopies(body.signers().size(), blank));
    }

    private long zipfAccount() {
        return (long) Math.pow(accounts, random.nextDouble()) * 1_000_003 % accounts;
    }

    private static PublicKey keyOf(long number) {
        return PublicKey.of(ByteBuffer.allocate(PublicKey.BYTES).putLong(number).array());
    }

    private static <T> T timed(String step, Supplier<T> work) {
        long beganNanos = System.nanoTime();
        Duration cpuBefore = cpuTime();
        T result = work.get();
        System.out.printf(
                "%s took %,d ms, and %,d ms of CPU time%n",
                step,
                Duration.ofNanos(System.nanoTime() - beganNanos).toMillis(),
                cpuTime().minus(cpuBefore).toMillis());
        return result;
    }

    private static Duration cpuTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }

    private static final class DirectWorkers implements Workers {
        @Override
        public <T> void run(Supplier<T> task, Consumer<T> done) {
            done.accept(task.get());
        }

        @Override
        public <T> void runInBackground(Supplier<T> task, Consumer<T> done) {
            run(task, done);
        }
    }

    private record DirectDisk(BlockingStore store) implements Disk {
        @Override
        public byte @Nullable [] get(byte[] key) {
            return store.get(key);
        }

        @Override
        public List<Entry> scan(byte[] from, byte[] until, int limit) {
            return store.scan(from, until, limit);
        }

        @Override
        public @Nullable Entry last(byte[] from, byte[] until) {
            return store.last(from, until);
        }

        @Override
        public void write(Writes writes, Runnable written) {
            store.apply(List.of(writes), false);
            written.run();
        }

        @Override
        public void sync(Writes writes, Runnable durable) {
            store.apply(List.of(writes), true);
            durable.run();
        }
    }
}
