package granary.gateway.watch;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.message.ChainMessage.BlocksRequest;
import granary.protocol.message.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

/** The link carries one answer at a time, in made-up time. */
class PacedRequestsTest {
    private static final long STEP_MILLIS = 100;

    private record Underway(long arrivesMillis, Message message, CompletableFuture<Message> answer) {}

    private final List<Underway> link = new ArrayList<>();
    private long nowMillis;
    private long freeMillis;
    private int sent;

    @Test
    void answersThatTakeTwoSecondsAreUsedAndSoonAskedForOnlyOnce() throws InterruptedException {
        PacedRequests requests = over(2000, _ -> true);

        for (int height = 1; height <= 20; height++) {
            fetch(requests, height);
        }

        assertThat(sent).isLessThanOrEqualTo(25);
    }

    @Test
    void aSilentOrdererCostsOneShortWait() throws InterruptedException {
        PacedRequests requests = over(STEP_MILLIS, request -> request % 3 != 0);

        for (int height = 1; height <= 20; height++) {
            long beganMillis = nowMillis;
            fetch(requests, height);
            assertThat(nowMillis - beganMillis).isLessThanOrEqualTo(700 + STEP_MILLIS);
        }
    }

    /** B3250. */
    @Test
    void silentTurnsDoNotLengthenLaterWaits() throws InterruptedException {
        assertEachComesWithin(700 + STEP_MILLIS, over(STEP_MILLIS, request -> request % 2 == 1));
    }

    /** B3250. An explorer has 20 s. */
    @Test
    void aPrunedBlockComesFromTheOneArchiverOfFiveThatAnswers() throws InterruptedException {
        var sender = new ArchiversFirst(sender(STEP_MILLIS, request -> request % 5 == 4), (_, _, _) -> {});

        assertEachComesWithin(6000, new PacedRequests(sender, () -> nowMillis, Duration.ZERO));
    }

    @Test
    void aRecentBlockComesFromAnOrdererIfNoArchiverAnswers() throws InterruptedException {
        var sender = new ArchiversFirst((_, _, _) -> {}, sender(STEP_MILLIS, _ -> true));

        assertEachComesWithin(700 + STEP_MILLIS, new PacedRequests(sender, () -> nowMillis, Duration.ZERO));
    }

    private void assertEachComesWithin(long millis, PacedRequests requests) throws InterruptedException {
        for (int height = 1; height <= 20; height++) {
            long beganMillis = nowMillis;
            fetch(requests, height);
            assertThat(nowMillis - beganMillis).isLessThanOrEqualTo(millis);
        }
    }

    private PacedRequests over(long millisEach, IntPredicate isAnswered) {
        return new PacedRequests(sender(millisEach, isAnswered), () -> nowMillis, Duration.ZERO);
    }

    private PacedRequests.Sender sender(long millisEach, IntPredicate isAnswered) {
        return (request, _, answer) -> {
            if (isAnswered.test(sent++)) {
                freeMillis = Math.max(freeMillis, nowMillis) + millisEach;
                link.add(new Underway(freeMillis, request, answer));
            }
        };
    }

    private void fetch(PacedRequests requests, long height) throws InterruptedException {
        long deadlineMillis = nowMillis + 30_000;
        while (requests.askNext(new BlocksRequest(height), _ -> true).isEmpty()) {
            nowMillis += STEP_MILLIS;
            assertThat(nowMillis).isLessThan(deadlineMillis);
            link.stream()
                    .filter(underway -> underway.arrivesMillis <= nowMillis)
                    .forEach(underway -> underway.answer.complete(underway.message));
        }
    }
}
