package granary.execution.supply;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.ledger.Fixture;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signature;
import granary.protocol.genesis.NodeId;
import granary.protocol.port.Clock;
import granary.protocol.port.Workers;
import granary.protocol.verify.Verifier;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No task ever ends here, so these count how many are begun. */
class BatchCheckerTest implements Workers, Clock {
    private final BatchChecker checker =
            new BatchChecker(new Verifier(new Fixture(List.of(0L)).genesis, Ed25519.SCHEME), this, this, _ -> {});
    private int begun;
    private int added;
    private long nowMillis;
    private final TreeMap<Long, Runnable> timers = new TreeMap<>();

    @Test
    void anOrderedBatchBeginsAtOnceBehindAnyNumberOfUnorderedOnes() {
        addUnordered(100, BatchHeader.MAX_WEIGHT);
        int unordered = begun;

        checker.add(new BatchChecker.Ordered(new BatchDelivery(Hash.ZERO), signed(1), List.of()));
        checker.dispatch();

        assertThat(unordered).isBetween(1, 4);
        assertThat(begun).isEqualTo(unordered + 1);
    }

    @Test
    void thinBatchesShareATask() {
        addUnordered(16, 1);

        assertThat(begun).isEqualTo(1);
    }

    @Test
    void withNoLeadForwardedBatchesWaitForCompanyOnlyBehindARunningTask() {
        var begunAfterEach = new ArrayList<Integer>();
        for (int batch = 0; batch < 5; batch++) {
            addUnordered(1, BatchHeader.MAX_WEIGHT / 2);
            begunAfterEach.add(begun);
        }

        assertThat(begunAfterEach).containsExactly(1, 1, 1, 1, 2);
    }

    @ParameterizedTest
    @CsvSource({"60, 20", "60000, 50"})
    void forwardedBatchesWaitForAThirdOfTheirUsualLeadAndAtMostHalfATick(long leadMillis, long expectedMillis) {
        orderManyAfter(leadMillis);

        addUnordered(1, 1);
        addUnordered(1, 1);
        assertThat(begun).isZero();
        assertThat(timers.keySet()).containsExactly(nowMillis + expectedMillis);

        nowMillis += expectedMillis;
        timers.firstEntry().getValue().run();
        assertThat(begun).isEqualTo(1);
    }

    @Test
    void forwardedBatchesThatFillATaskDoNotWait() {
        orderManyAfter(90);

        addUnordered(2, BatchHeader.MAX_WEIGHT);

        assertThat(begun).isEqualTo(1);
    }

    @Override
    public long wallMillis() {
        return nowMillis;
    }

    @Override
    public long steadyMillis() {
        return nowMillis;
    }

    @Override
    public Timer after(long delayMillis, Runnable event) {
        timers.put(nowMillis + delayMillis, event);
        return Timer.NONE;
    }

    @Override
    public <T> void run(Supplier<T> task, Consumer<T> done) {
        begun++;
    }

    @Override
    public <T> void runInBackground(Supplier<T> task, Consumer<T> done) {
        throw new AssertionError("learners could hold up a batch there");
    }

    private void orderManyAfter(long leadMillis) {
        var delivery = new BatchDelivery(Hash.ZERO);
        delivery.queuedMillis = nowMillis;
        nowMillis += leadMillis;
        for (int batch = 0; batch < 1000; batch++) {
            checker.onOrdered(delivery);
        }
    }

    private void addUnordered(int batches, int work) {
        for (int batch = 1; batch <= batches; batch++) {
            var delivery = new BatchDelivery(new Hash(++added, 0, 0, 0));
            checker.add(new BatchChecker.Unordered(delivery, signed(work), NodeId.storage(0), new TreeMap<>()));
        }
        checker.dispatch();
    }

    private static SignedHeader signed(int work) {
        return new SignedHeader(
                new BatchHeader(NodeId.storage(0), 1, work, Hash.ZERO, 0, 0), Signature.of(new byte[Signature.BYTES]));
    }
}
