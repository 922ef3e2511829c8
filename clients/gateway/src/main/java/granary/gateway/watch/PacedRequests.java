package granary.gateway.watch;

import granary.client.peer.Backoff;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.Message;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one search's requests from filling a slow link with answers of up to a megabyte. A request stays open while the
 * search repeats it, so a late answer still counts. It goes to another orderer only after twice the time that the last
 * answer took, and less often the longer nothing comes. It serves one caller at a time.
 */
final class PacedRequests implements SegmentSearch.Orderers {
    private static final long LEAST_WAIT_MILLIS = 700;

    interface Sender {
        /** Asks the next orderer in turn, whose answer completes the future unless that is done. */
        void sendToNext(Message request, Predicate<Message> isAnswer, CompletableFuture<Message> answer);
    }

    private final Sender sender;
    private final LongSupplier clockMillis;
    private final Duration turn;
    private CompletableFuture<Message> answer = new CompletableFuture<>();
    private @Nullable ChainMessage open;
    private volatile long answeredSendingMillis;
    private long nextMillis = Long.MIN_VALUE;
    private long waitMillis = LEAST_WAIT_MILLIS;
    private int unanswered;

    PacedRequests(Sender sender) {
        this(sender, () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()), Duration.ofMillis(LEAST_WAIT_MILLIS));
    }

    /** @param turn how long one call waits for the answer */
    PacedRequests(Sender sender, LongSupplier clockMillis, Duration turn) {
        this.sender = sender;
        this.clockMillis = clockMillis;
        this.turn = turn;
    }

    @Override
    public Optional<Message> askNext(ChainMessage request, Predicate<Message> isAnswer) throws InterruptedException {
        long nowMillis = clockMillis.getAsLong();
        if (!request.equals(open)) {
            answer.cancel(false);
            answer = new CompletableFuture<>();
            open = request;
        }
        if (!answer.isDone() && nowMillis >= nextMillis) {
            nextMillis = nowMillis + Backoff.millisAfter(waitMillis, unanswered++);
            send(request, isAnswer, nowMillis);
        }
        Optional<Message> found = OptionalReplies.await(answer.copy().orTimeout(turn.toNanos(), TimeUnit.NANOSECONDS));
        if (found.isPresent()) {
            waitMillis = Math.clamp(
                    2 * (clockMillis.getAsLong() - answeredSendingMillis), LEAST_WAIT_MILLIS, Backoff.MAX_MILLIS);
            open = null;
            nextMillis = Long.MIN_VALUE;
            unanswered = 0;
        }
        return found;
    }

    /** Each sending has a future of its own, so that the turns of silent nodes do not count as the time that the answer took. */
    private void send(ChainMessage request, Predicate<Message> isAnswer, long nowMillis) {
        CompletableFuture<Message> ofAny = answer;
        var ofThis = new CompletableFuture<Message>();
        var _ = ofThis.thenAccept(message -> {
            answeredSendingMillis = nowMillis;
            ofAny.complete(message);
        });
        var _ = ofAny.whenComplete((_, _) -> ofThis.cancel(false));
        sender.sendToNext(request, isAnswer, ofThis);
    }
}
