package granary.execution.ledger;

import granary.execution.ledger.dedup.IdWindow;
import granary.execution.ledger.dedup.KeyedHash;
import granary.execution.ledger.history.ResultLocation;
import granary.execution.ledger.register.AccountTails;
import granary.execution.ledger.register.Register;
import granary.execution.ledger.rules.WorkingState;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Timing;
import granary.protocol.port.Parallel;
import granary.protocol.register.Account;
import granary.protocol.register.Hold;
import granary.protocol.register.RegisterRecord;
import granary.protocol.state.Outcome;
import granary.protocol.state.Result;
import granary.protocol.transaction.AccountStatus;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.Keyring;
import granary.protocol.transaction.Operation.PlaceHold;
import granary.protocol.transaction.TransactionId;
import granary.protocol.transaction.TransactionKey;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Measures the constants of {@code HeapRequirement} on a real heap, with an executor's collector. No test runs it:
 *
 * <pre>
 * java --add-modules=jdk.incubator.vector -Xmx6g -XX:G1HeapRegionSize=8m -cp "$(scripts/test-classpath)" granary.execution.ledger.HeapCost
 * </pre>
 */
public final class HeapCost {
    private static final int IDS = 21_000_000;
    private static final int ACCOUNTS = 2_000_000;
    private static final int RECORDS = 2_000_000;
    private static final long OPENED_ORIGIN = 1L << 40;

    private HeapCost() {}

    public static void main(String[] arguments) {
        print("an id of a founding account, spread evenly", IDS, () -> window(7, 70_000));
        // A table doubles when it is two thirds full, and members choose how many ids fall in each second.
        for (int perBucket : List.of(70_000, 87_400, 349_600, 699_100, IDS)) {
            print(
                    "an id of an opened account, " + perBucket + " a bucket",
                    IDS,
                    () -> window(OPENED_ORIGIN, perBucket));
        }
        print("a founding account", ACCOUNTS, () -> {
            var fixture = new Fixture(Collections.nCopies(ACCOUNTS, 1L));
            return List.of(fixture.opening, fixture.open(1));
        });
        print("an account with eight keys", RECORDS, () -> register(HeapCost::largestAccount));
        print("a hold, with its place in a queue and its own payer's count", RECORDS, () -> {
            var fixture = new Fixture(List.of(1L));
            return new WorkingState(
                    fixture.genesis, register(number -> hold(new HoldId(number, fixture.idAt(number), 0))));
        });
    }

    private static IdWindow window(long origin, int perBucket) {
        var window = new IdWindow(Timing.STANDARD, new KeyedHash(1), Fixture.START_MILLIS);
        var random = new SplittableRandom(1);
        for (int i = 0; i < IDS; i++) {
            TransactionId id = TransactionId.at(Fixture.START_MILLIS + 1024L * (i / perBucket), random);
            var key = new TransactionKey(origin, id, new Hash(i, 0, 0, 0));
            window.add(new Result(key, Outcome.SETTLED), new ResultLocation(1, 0));
        }
        return window;
    }

    private static Register register(IntFunction<RegisterRecord> records) {
        var fixture = new Fixture(List.of(1L));
        Register register = Register.open(fixture.genesis, fixture.opening, new KeyedHash(1), Parallel.SERIAL);
        for (int first = 1; first < RECORDS; first += 10_000) {
            register.update(
                    new AccountTails(0),
                    List.of(),
                    List.of(),
                    IntStream.range(first, first + 10_000).mapToObj(records).toList());
        }
        return register;
    }

    private static Account largestAccount(int number) {
        Keyring keys = Market.keys(1, LongStream.range(0, Keyring.MAX_KEYS).toArray());
        return new Account(number, 0, new AssetId(0, "X".repeat(32)), AccountStatus.OPEN, false, keys, 0, 0, Hash.ZERO);
    }

    private static Hold hold(HoldId id) {
        return new Hold(id, Hash.ZERO, new PlaceHold(id.origin(), 1, 1, 1, 1, 1), Hold.State.ACTIVE, 1, 0);
    }

    private static void print(String what, int count, Supplier<Object> build) {
        long before = usedBytes();
        Object built = build.get();
        System.out.printf("%d bytes for %s%n", Math.ceilDiv(usedBytes() - before, count), what);
        Reference.reachabilityFence(built);
    }

    private static long usedBytes() {
        ManagementFactory.getMemoryMXBean().gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
