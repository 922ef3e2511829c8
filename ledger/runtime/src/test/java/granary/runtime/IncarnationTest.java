package granary.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.Layer;
import io.netty.channel.DefaultEventLoop;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.concurrent.TimeUnit;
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

    private static WeakReference<?> heldByATimerOf(Incarnation incarnation) {
        var ledger = new ArrayList<String>();
        incarnation.after(3_600_000, ledger::clear);
        return new WeakReference<>(ledger);
    }
}
