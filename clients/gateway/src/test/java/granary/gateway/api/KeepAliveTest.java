package granary.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class KeepAliveTest {
    private final CountDownLatch comments = new CountDownLatch(3);
    private final KeepAlive keepAlive = new KeepAlive(Duration.ofMillis(10), comments::countDown);

    @Test
    void aStreamSpeaksForAsLongAsItsReadsTake() throws Exception {
        assertThat(keepAlive.during(() -> comments.await(30, TimeUnit.SECONDS))).isTrue();
    }

    @Test
    void aReadThatFailsThrowsAsItWouldHave() {
        assertThatThrownBy(() -> keepAlive.during(CompletableFuture.failedFuture(new TimeoutException())::join))
                .isInstanceOf(CompletionException.class)
                .hasCauseInstanceOf(TimeoutException.class);
    }
}
