package granary.client.journal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class PageThrottleTest {
    private final PageThrottle throttle = new PageThrottle(2);
    private final AtomicInteger tries = new AtomicInteger();

    @Test
    void aReadThatTimedOutBehindAnotherIsMadeAgainAndOnePlaceIsLeft() {
        String page = throttle.read(() -> {
            if (tries.incrementAndGet() == 1) {
                var _ = throttle.read(() -> "another page");
                throw new CompletionException(new TimeoutException());
            }
            return "the page";
        });

        assertThat(page).isEqualTo("the page");
        assertThat(throttle.places()).isEqualTo(1);
    }

    @Test
    void aReadFailsIfNothingCameInItsTime() {
        assertThatThrownBy(() -> throttle.read(() -> {
                    tries.incrementAndGet();
                    throw new CompletionException(new TimeoutException());
                }))
                .isInstanceOf(CompletionException.class);

        assertThat(tries).hasValue(1);
        assertThat(throttle.places()).isEqualTo(2);
    }
}
