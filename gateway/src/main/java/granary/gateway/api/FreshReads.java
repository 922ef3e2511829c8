package granary.gateway.api;

import granary.client.GranaryClient;
import granary.client.journal.JournalRecovery;
import granary.client.journal.PaymentJournal;
import granary.gateway.http.ApiCall;
import granary.gateway.http.Problem;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * Keeps the gateway's reads monotonic. It answers no read from below the gateway's own floor, which survives a restart,
 * or from below the floor that the caller gives.
 */
public final class FreshReads {
    private static final Duration PAUSE = Duration.ofMillis(50);

    private final GranaryClient client;
    private final PaymentJournal journal;
    private final JournalRecovery recovery;

    public FreshReads(GranaryClient client, PaymentJournal journal, JournalRecovery recovery) {
        this.recovery = recovery;
        this.client = client;
        this.journal = journal;
        client.raiseFloor(journal.floor());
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
                shown(height);
                return answer;
            }
            if (call.timeLeft().compareTo(PAUSE.multipliedBy(10)) < 0) {
                throw Problem.BELOW_FLOOR.because("the highest height proven is " + height);
            }
            Thread.sleep(PAUSE);
        }
    }

    /** A restored journal has lost its floor, and waits some seconds for a seal that is above all that it has shown. */
    void awaitOwnFloor(Supplier<Duration> timeLeft) throws InterruptedException {
        while (!recovery.secureFloor(timeLeft.get())) {
            if (timeLeft.get().compareTo(PAUSE.multipliedBy(10)) < 0) {
                throw Problem.BELOW_FLOOR.because("the journal was restored or copied, and the ledger has not been seen"
                        + " to pass all that the gateway may have shown before");
            }
            Thread.sleep(PAUSE.multipliedBy(4));
        }
    }

    /** Raises the gateway's floor. It must be called before anything of that verified height leaves the gateway. */
    public void shown(long height) {
        journal.raiseFloor(height);
        client.raiseFloor(height);
    }
}
