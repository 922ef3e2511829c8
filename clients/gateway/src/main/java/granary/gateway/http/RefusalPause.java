package granary.gateway.http;

import io.javalin.http.Handler;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Semaphore;

/**
 * Holds back the answer to a request that was over its caller's share. A refusal costs processor time too, and callers
 * that ask again at once would take it all. By then the request holds no place and none of the budget of memory.
 */
final class RefusalPause {
    /** The time that the request has spent in a queue counts towards this. */
    static final Duration PAUSE = Duration.ofSeconds(1);

    /** A request that pauses holds a thread, even once its connection has been closed. Any more are answered at once. */
    private static final int MAX_PAUSING = 2048;

    private final Semaphore pausing = new Semaphore(MAX_PAUSING);

    Handler around(Handler handler) {
        return context -> {
            long beganNanos = System.nanoTime();
            try {
                handler.handle(context);
            } catch (ProblemException refusal) {
                if (refusal.is(Problem.BUSY)) {
                    pause(Collections.min(List.of(
                            PAUSE.minusNanos(System.nanoTime() - beganNanos),
                            ApiCall.timeLeft(context).dividedBy(2))));
                }
                throw refusal;
            }
        };
    }

    private void pause(Duration time) {
        if (pausing.tryAcquire()) {
            try {
                Thread.sleep(time);
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            } finally {
                pausing.release();
            }
        }
    }
}
