package granary.protocol.limit;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.ClientId;
import granary.protocol.port.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FairSchedulerTest {
    private static final long RATE = 100_000;
    private static final int SECONDS = 100;

    private final ManualClock clock = new ManualClock();
    private final FairScheduler scheduler = new FairScheduler(clock, RATE, 1000, 1);
    private final long[] spent = new long[15];

    @Test
    void aMemberThatIsAloneGetsTheWholeRate() {
        askWithoutEnd(new ClientId(0, 1), 500);

        clock.advance(SECONDS * 1000);

        assertThat(spent[0] / SECONDS).isBetween(RATE * 99 / 100, RATE * 101 / 100);
    }

    @Test
    void neitherDearerJobsNorMoreConnectionsBuyALargerShare() {
        askWithoutEnd(new ClientId(0, 1), 100);
        askWithoutEnd(new ClientId(1, 2), 20_000);
        IntStream.range(0, 64).forEach(connection -> askWithoutEnd(new ClientId(2, 3 + connection), 1000));
        askWithoutEnd(new ClientId(3, 99), 1000);

        clock.advance(SECONDS * 1000);

        for (int member = 0; member < 4; member++) {
            assertThat(spent[member] / SECONDS).isBetween(RATE * 24 / 100, RATE * 26 / 100);
        }
    }

    @Test
    void aModestMemberDoesNotWaitForWhatFourteenOthersOwe() {
        IntStream.range(1, 15).forEach(member -> askWithoutEnd(new ClientId(member, member), 100 * RATE));
        clock.advance(10);

        scheduler.submit(new ClientId(0, 99), finished -> finished.accept(++spent[0]));

        assertThat(spent[0]).isEqualTo(1);
    }

    /** Each job takes a millisecond, in which the rate earns more than the job costs. */
    @Test
    void jobsThatAreSlowerThanTheirRateLeaveTheThreadToOtherEvents() {
        for (int job = 0; job < 1000; job++) {
            scheduler.submit(new ClientId(1, 1), finished -> {
                clock.pass(1);
                spent[1]++;
                finished.accept(1);
            });
        }
        assertThat(spent[1]).as("jobs that ran within one event").isEqualTo(5);

        scheduler.submit(new ClientId(0, 2), finished -> finished.accept(spent[0] = spent[1]));
        clock.advance(2000);

        assertThat(spent[0]).as("jobs that ran before another member's").isBetween(5L, 6L);
        assertThat(spent[1]).isEqualTo(1000);
    }

    @Test
    void membersTakeTurnsWhenItIsTheJobsThatAreSlow() {
        var started = new ArrayList<Integer>();
        var running = new ArrayList<LongConsumer>();
        for (int member : List.of(1, 1, 1, 1, 2, 2)) {
            scheduler.submit(new ClientId(member, member), finished -> {
                started.add(member);
                running.add(finished);
            });
        }

        while (!running.isEmpty()) {
            assertThat(running).hasSize(1);
            running.removeFirst().accept(0);
        }

        assertThat(started).containsExactly(1, 1, 2, 1, 2, 1);
    }

    private void askWithoutEnd(ClientId client, long cost) {
        scheduler.submit(client, finished -> {
            spent[client.member()] += cost;
            finished.accept(cost);
            askWithoutEnd(client, cost);
        });
    }

    private static final class ManualClock implements Clock {
        private record Due(long atMillis, Runnable event) {}

        private final List<Due> timers = new ArrayList<>();
        private long nowMillis;

        /** No timer runs, as within one event. */
        void pass(long millis) {
            nowMillis += millis;
        }

        void advance(long millis) {
            for (long endMillis = nowMillis + millis; nowMillis < endMillis; ) {
                nowMillis++;
                List<Due> due = timers.stream()
                        .filter(timer -> timer.atMillis <= nowMillis)
                        .toList();
                timers.removeAll(due);
                due.forEach(timer -> timer.event.run());
            }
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
            var due = new Due(nowMillis + delayMillis, event);
            timers.add(due);
            return () -> timers.remove(due);
        }
    }
}
