package granary.client.keys;

import granary.client.trade.TradeException;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signature;
import granary.protocol.crypto.Signer;
import java.time.Duration;
import java.util.List;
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

    /** Returns a signer that begins no signature after the deadline, and waits for none beyond it. */
    public static Signer within(Signer signer, Supplier<Duration> timeLeft) {
        return new Signer() {
            @Override
            public PublicKey publicKey() {
                return signer.publicKey();
            }

            @Override
            public Signature sign(byte[] message) {
                requireTime(timeLeft);
                return signer.mayStall() ? await(begin(() -> signer.sign(message)), timeLeft) : signer.sign(message);
            }
        };
    }

    public static List<Signer> within(List<Signer> signers, Supplier<Duration> timeLeft) {
        return signers.stream().map(signer -> within(signer, timeLeft)).toList();
    }

    static void requireTime(Supplier<Duration> timeLeft) {
        if (!timeLeft.get().isPositive()) {
            throw late();
        }
    }

    private static TradeException late() {
        return new TradeException(TradeException.Reason.UNANSWERED, "the time ran out before this attempt was signed");
    }
}
