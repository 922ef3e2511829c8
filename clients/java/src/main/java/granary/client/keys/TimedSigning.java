package granary.client.keys;

import granary.client.trade.TradeException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/** Keeps a call's deadline while a signer, which may be a device that stalls, does its work on another thread. */
public final class TimedSigning {
    private TimedSigning() {}

    public static <T> CompletableFuture<T> begin(Supplier<T> signing) {
        return CompletableFuture.supplyAsync(signing, Thread::startVirtualThread);
    }

    public static <T> T await(CompletableFuture<T> signed, Supplier<Duration> timeLeft) {
        try {
            return signed.orTimeout(TimeUnit.NANOSECONDS.convert(timeLeft.get()), TimeUnit.NANOSECONDS)
                    .join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof TimeoutException) {
                throw late();
            }
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    static TradeException late() {
        return new TradeException(TradeException.Reason.UNANSWERED, "the time ran out before this attempt was signed");
    }
}
