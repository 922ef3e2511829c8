package granary.gateway.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class CallerQueuesTest {
    private static final Duration LONG = Duration.ofMinutes(2);
    private static final long MIB = 1 << 20;

    private final FairConcurrencyLimit room = new FairConcurrencyLimit(3);
    private final CallerQueues queues = new CallerQueues(room, LONG);
    private final Semaphore places = new Semaphore(0);

    @Test
    void eachCallerIsServedInOrderAndTheCallersTakeTurns() {
        CompletableFuture<Boolean> first = queue("busy");
        CompletableFuture<Boolean> second = queue("busy");
        assertThat(queues.await("busy", places::tryAcquire, LONG))
                .as("beyond its share of the room")
                .isFalse();
        CompletableFuture<Boolean> other = queue("modest");

        for (CompletableFuture<Boolean> next : List.of(first, other, second)) {
            assertThat(next).isNotDone();
            places.release();
            queues.serve();
            assertThat(next).succeedsWithin(LONG).isEqualTo(true);
        }
        assertThat(room.free()).isEqualTo(3);
    }

    @Test
    void aRequestLeavesAQueueThatStandsStillAndIsHandedNothingLater() {
        var stalling = new CallerQueues(room, Duration.ofMillis(10));

        assertThat(stalling.await("busy", places::tryAcquire, LONG)).isFalse();

        places.release();
        stalling.serve();
        assertThat(List.of(places.availablePermits(), room.free())).containsExactly(1, 3);
    }

    @Test
    void noPlaceIsLostWhenRequestsGiveUpJustAsTheyAreServed() {
        places.release();
        try (var threads = Executors.newFixedThreadPool(4)) {
            for (int request = 0; request < 20_000; request++) {
                Duration patience = Duration.ofNanos(request);
                threads.execute(() -> {
                    if (queues.await("busy", places::tryAcquire, patience)) {
                        places.release();
                        queues.serve();
                    }
                });
            }
        }

        assertThat(List.of(places.availablePermits(), room.free())).containsExactly(1, 3);
    }

    @Test
    void aBulkWaitsForItsCallersMemoryAndLeavesSomeToItsPaymentsAndToOthers() {
        var budget = new MemoryBudget(512 * MIB);
        MemoryBudget.Lease running = budget.leaseFor("busy");
        assertThat(running.growInTurn(300 * MIB, LONG)).isTrue();

        CompletableFuture<Boolean> next = waiting(() -> budget.leaseFor("busy").growInTurn(40 * MIB, LONG));
        assertThat(budget.freeBytes()).isEqualTo(212 * MIB);
        assertThat(budget.leaseFor("busy").tryResize(8 * MIB)).isTrue();
        assertThat(budget.leaseFor("modest").growInTurn(100 * MIB, LONG)).isTrue();
        running.close();

        assertThat(next.join()).isTrue();
    }

    private CompletableFuture<Boolean> queue(String caller) {
        return waiting(() -> queues.await(caller, places::tryAcquire, LONG));
    }

    /** Returns once the request is in its queue. */
    private static CompletableFuture<Boolean> waiting(Supplier<Boolean> request) {
        var result = new CompletableFuture<Boolean>();
        Thread thread = Thread.ofPlatform().daemon().start(() -> result.complete(request.get()));
        while (thread.getState() != Thread.State.TIMED_WAITING && !result.isDone()) {
            Thread.onSpinWait();
        }
        return result;
    }
}
