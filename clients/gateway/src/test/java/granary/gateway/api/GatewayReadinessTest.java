package granary.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GatewayReadinessTest {
    @Test
    void onlySoManyProbesWaitAndTheRestAreNotToldOfAProofThatNeverCame() {
        var proof = new CompletableFuture<String>();
        var readiness = new GatewayReadiness(() -> proof);

        List<CompletableFuture<Boolean>> waiting = Stream.generate(readiness::check)
                .limit(GatewayReadiness.MAX_WAITING)
                .toList();

        assertThat(waiting).noneMatch(CompletableFuture::isDone);
        assertThat(readiness.check()).isCompletedWithValue(false);
        proof.complete("proven");
        assertThat(waiting).allMatch(CompletableFuture::join);
        assertThat(readiness.check()).isCompletedWithValue(true);
    }

    /** A read's own timeout runs on the client's one thread, so it does not end while that thread is busy. */
    @Test
    void aProbeIsAnsweredWithinFiveSecondsWhileTheClientIsBusy() {
        var readiness = new GatewayReadiness(CompletableFuture::new);

        assertThat(readiness.check())
                .as("the probe's answer")
                .succeedsWithin(Duration.ofSeconds(5))
                .isEqualTo(false);
    }

    @Test
    void aFloodOfReadsThatAreProvenDoesNotMakeTheGatewayUnready() {
        var starved = new CompletableFuture<String>();
        var othersReads = new AtomicLong(7);
        var readiness = new GatewayReadiness(() -> starved, othersReads::get);

        CompletableFuture<Boolean> during = readiness.check();
        othersReads.incrementAndGet();
        CompletableFuture<Boolean> after = readiness.check();
        starved.completeExceptionally(new TimeoutException());

        assertThat(List.of(during.join(), after.join())).containsExactly(true, false);
    }

    @Test
    void strangersProbesBesideAFloodOfProvenReadsDoNotMakeTheGatewayUnready() {
        var othersReads = new AtomicLong(7);
        var readiness = new GatewayReadiness(CompletableFuture::new, othersReads::get);
        for (int probe = 0; probe < GatewayReadiness.MAX_WAITING; probe++) {
            var _ = readiness.check();
        }
        assertThat(readiness.check()).as("with only reads of unknown age").isCompletedWithValue(false);

        othersReads.incrementAndGet();

        assertThat(readiness.check()).isCompletedWithValue(true);
    }

    @Test
    void aProbeThatJoinsAReadJustBeforeItsTimeoutHasItsOwnFourSeconds() {
        var starved = new CompletableFuture<String>();
        var next = new CompletableFuture<String>();
        var readiness = new GatewayReadiness(() -> starved.isDone() ? next : starved);
        var _ = readiness.check();

        CompletableFuture<Boolean> late = readiness.check(Duration.ofDays(-1));
        starved.completeExceptionally(new TimeoutException());
        next.complete("proven");

        assertThat(late).isCompletedWithValue(true);
    }

    /** This probe has a day until its deadline, so only the other read can end its wait. */
    @Test
    void aProbeDoesNotWaitForItsDeadlineOnceAnothersReadIsProven() {
        var othersReads = new AtomicLong();
        var readiness = new GatewayReadiness(CompletableFuture::new, othersReads::incrementAndGet);

        assertThat(readiness.check(Duration.ofDays(-1)))
                .succeedsWithin(Duration.ofSeconds(30))
                .isEqualTo(true);
    }
}
