package granary.gateway.api;

import granary.client.GranaryClient;
import granary.client.SeenHeight;
import granary.client.keys.PaymentKeys;
import granary.client.trade.TradeException;
import granary.gateway.http.ApiCall;
import granary.gateway.http.Problem;
import granary.protocol.state.Seal;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * Keeps the gateway's reads monotonic. It answers no read from below the gateway's own floor, or from below the floor
 * that the caller gives. The own floor is never stored. It is taken at the start from the executors, which
 * have all that any gateway has shown.
 */
public final class FreshReads {
    private static final Duration PAUSE = Duration.ofMillis(50);
    private static final Duration ONE_TRY = Duration.ofSeconds(30);

    private final GranaryClient client;
    private final CountDownLatch floorFound = new CountDownLatch(1);

    public FreshReads(GranaryClient client) {
        this.client = client;
    }

    /** Tries until the gateway has its floor, or the thread is interrupted. */
    public void findFloor(PaymentKeys log) throws InterruptedException {
        while (!hasFloor()) {
            try {
                var _ = log.barrier(PaymentKeys.within(ONE_TRY));
                floorFound.countDown();
            } catch (TradeException _) {
                Thread.sleep(PAUSE.multipliedBy(10));
            }
        }
    }

    /**
     * Repeats a query until its answer reaches the caller's floor. That floor is unverified, so it never becomes the
     * client's: one false height would stop every read.
     */
    public <T> T fresh(ApiCall call, Function<Duration, CompletableFuture<T>> question, ToLongFunction<T> heightOf)
            throws InterruptedException {
        awaitOwnFloor(call::timeLeft);
        while (true) {
            T answer = question.apply(call.timeLeft()).join();
            long height = heightOf.applyAsLong(answer);
            if (height >= call.floor()) {
                return answer;
            }
            if (call.timeLeft().compareTo(PAUSE.multipliedBy(10)) < 0) {
                throw Problem.BELOW_FLOOR.because("the highest height proven is " + height);
            }
            Thread.sleep(PAUSE);
        }
    }

    /** Raises the gateway's floor to a verified seal that may be above its client's floor, before anything under that seal is shown. */
    public void shown(Seal seal) {
        if (seal.height() > client.floor()) {
            client.raiseFloor(new SeenHeight(seal.epoch(), seal.height()));
        }
    }

    boolean hasFloor() {
        return floorFound.getCount() == 0;
    }

    public void awaitOwnFloor(Supplier<Duration> timeLeft) throws InterruptedException {
        if (!floorFound.await(timeLeft.get().toNanos(), TimeUnit.NANOSECONDS)) {
            throw Problem.UNANSWERED.because("too few executors have answered since the gateway started");
        }
    }
}
