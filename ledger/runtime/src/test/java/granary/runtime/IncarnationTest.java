package granary.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.Layer;
import io.netty.channel.DefaultEventLoop;
import io.netty.channel.EventLoop;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IncarnationTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theTimersOfOneThatIsOverKeepNothingInMemory(boolean fails) {
        var loop = new DefaultEventLoop();
        try (var pools = WorkerPools.forNode(Layer.EXECUTION)) {
            var incarnation = new Incarnation(loop, pools, _ -> {});
            WeakReference<?> before = heldByATimerOf(incarnation);
            if (fails) {
                incarnation.fail(new IllegalStateException());
            } else {
                incarnation.end();
            }
            WeakReference<?> after = heldByATimerOf(incarnation);

            System.gc();

            assertThat(before.get()).isNull();
            assertThat(after.get()).isNull();
            Reference.reachabilityFence(incarnation);
        } finally {
            loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        }
    }

    @Test
    void itsEventsDoNotEachWaitForAWholeRoundOfOtherWork() {
        var loop = new DefaultEventLoop();
        try (var pools = WorkerPools.forNode(Layer.ORDERING)) {
            var incarnation = new Incarnation(loop, pools, _ -> {});
            var rounds = new AtomicInteger();
            var roundsAtTheEnd = new CompletableFuture<Integer>();
            loop.execute(() -> {
                IntStream.range(0, 40).forEach(_ -> incarnation.execute(() -> work(2)));
                incarnation.execute(() -> roundsAtTheEnd.complete(rounds.get()));
                keepBusy(loop, rounds);
            });

            assertThat(roundsAtTheEnd.join()).isLessThan(40);
        } finally {
            loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        }
    }

    private static void keepBusy(EventLoop loop, AtomicInteger rounds) {
        var _ = loop.schedule(() -> keepBusy(loop, rounds), 1, TimeUnit.MILLISECONDS);
        rounds.incrementAndGet();
        work(30);
    }

    private static void work(long millis) {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(millis));
    }

    private static WeakReference<?> heldByATimerOf(Incarnation incarnation) {
        var ledger = new ArrayList<String>();
        incarnation.after(3_600_000, ledger::clear);
        return new WeakReference<>(ledger);
    }
}
