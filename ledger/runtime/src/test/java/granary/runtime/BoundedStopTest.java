package granary.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class BoundedStopTest {
    /** B2705. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aStopThatHangsIsLeftBehindAndAnyOtherIsAwaited() {
        var disk = new CompletableFuture<Void>();

        BoundedStop.run(disk::join, Duration.ofMillis(10));
        BoundedStop.run(() -> disk.complete(null));

        assertThat(disk).isDone();
    }
}
