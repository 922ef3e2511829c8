package granary.client.submit;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.SampleGenesis;
import granary.protocol.batch.BatchBytes;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.Genesis;
import granary.protocol.port.Clock;
import granary.protocol.transaction.Transaction;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Members' windows around a ledger that serves the members in turn at the rate in its genesis, after a fixed least wait. */
class SendWindowTest implements Clock {
    private static final int MEMBERS = 45;
    private static final int PARCEL = 100;
    private static final int STEP_MILLIS = 20;
    private static final long LEAST_WAIT_MILLIS = 300;
    private static final Signer PAYER = SampleGenesis.signer("payer");
    private static final Transaction TRANSFER =
            Transaction.signAlone(SampleGenesis.GENESIS, SampleGenesis.transfer(5, List.of(PAYER)), PAYER);

    private final List<SendWindow> windows = new ArrayList<>();
    private final List<Deque<Long>> sentMillis = new ArrayList<>();
    private final long[] offeredPerSecond = new long[MEMBERS];
    private final long[] waitingThousandths = new long[MEMBERS];
    private final long[] saved = new long[MEMBERS];
    private int turn;
    private long nowMillis;
    private long longestWaitMillis;

    @ParameterizedTest
    @ValueSource(ints = {20_000, 50_000})
    void overloadWaitsInTheClientsAndTheLedgerIsFullyAndEvenlyUsed(int capacity) {
        found(capacity);
        Arrays.fill(offeredPerSecond, 1500);
        offeredPerSecond[0] = 14_000;
        run(30, capacity);

        run(30, capacity);

        assertThat(Arrays.stream(saved).sum()).isGreaterThan(30L * capacity * 99 / 100);
        assertThat(saved[0]).isLessThan(Arrays.stream(saved).min().orElseThrow() * 5 / 4);
        assertThat(longestWaitMillis).isLessThan(3500);
    }

    /** A window never shrinks below its reservation, so all of those together, 126,000 transfers, wait inside the ledger. */
    @ParameterizedTest
    @ValueSource(ints = {20_000, 50_000})
    void aLedgerThatIsSlowerThanItsGenesisSaysHoldsAQueueThatStopsGrowing(int rate) {
        found(Capacity.STANDARD_PER_SECOND);
        Arrays.fill(offeredPerSecond, 1500);
        offeredPerSecond[0] = 14_000;
        run(30, rate);

        run(30, rate);

        assertThat(Arrays.stream(saved).sum()).isGreaterThan(30L * rate * 99 / 100);
        assertThat(longestWaitMillis).isLessThan(126_000L * 1000 / rate + 1500);
    }

    @Test
    void oneMemberMayUseAllThatTheOthersLeaveAsSoonAsAnOverloadIsOver() {
        found(50_000);
        Arrays.fill(offeredPerSecond, 2000);
        run(10, 50_000);
        Arrays.fill(offeredPerSecond, 0);
        Arrays.fill(waitingThousandths, 0);
        waitingThousandths[7] = 200_000_000;
        run(2, 50_000);

        run(6, 50_000);

        assertThat(waitingThousandths[7]).isZero();
    }

    @Test
    void aNarrowWindowRegainsItsReservationAfterASecondWithRoomInTheLane() {
        found(Capacity.STANDARD_PER_SECOND);
        SendWindow window = windows.getFirst();
        window.narrow();
        window.add((int) window.reserved() - 1);

        nowMillis += 1000;
        assertThat(window.isFull(false)).isTrue();
        window.onRoomInLane(1000);
        assertThat(window.isFull(false)).isFalse();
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
        throw new AssertionError("a window needs no timers");
    }

    private void found(int capacity) {
        Genesis genesis = SampleGenesis.with(Capacity.sharedEqually(capacity, MEMBERS, 9, 60));
        for (int member = 0; member < MEMBERS; member++) {
            windows.add(new SendWindow(genesis, member, this));
            sentMillis.add(new ArrayDeque<>());
        }
    }

    private void run(int seconds, int capacity) {
        Arrays.fill(saved, 0);
        longestWaitMillis = 0;
        for (int step = 0; step < seconds * 1000 / STEP_MILLIS; step++) {
            nowMillis += STEP_MILLIS;
            for (int left = capacity * STEP_MILLIS / 1000 / PARCEL; left > 0 && findNextDue(); left--) {
                save(turn, sentMillis.get(turn).remove());
            }
            for (int member = 0; member < MEMBERS; member++) {
                send(member);
            }
        }
    }

    private boolean findNextDue() {
        for (int tried = 0; tried < MEMBERS; tried++) {
            turn = (turn + 1) % MEMBERS;
            Deque<Long> queue = sentMillis.get(turn);
            if (!queue.isEmpty() && nowMillis - queue.getFirst() >= LEAST_WAIT_MILLIS) {
                return true;
            }
        }
        return false;
    }

    private void save(int member, long atMillis) {
        SendWindow window = windows.get(member);
        IntStream.range(0, PARCEL).forEach(_ -> window.remove(BatchBytes.weightOf(TRANSFER), true));
        saved[member] += PARCEL;
        longestWaitMillis = Math.max(longestWaitMillis, nowMillis - atMillis);
    }

    private void send(int member) {
        SendWindow window = windows.get(member);
        waitingThousandths[member] += offeredPerSecond[member] * STEP_MILLIS;
        while (waitingThousandths[member] >= PARCEL * 1000 && !window.isFull(false)) {
            waitingThousandths[member] -= PARCEL * 1000;
            sentMillis.get(member).add(nowMillis);
            IntStream.range(0, PARCEL).forEach(_ -> window.add(BatchBytes.weightOf(TRANSFER)));
        }
    }
}
