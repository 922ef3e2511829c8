package granary.gateway.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Two callers hold all three places. */
@Timeout(60)
class FairConcurrencyLimitTest {
    private static final Duration PATIENCE = Duration.ofSeconds(50);

    private final FairConcurrencyLimit limit = new FairConcurrencyLimit(3);

    @BeforeEach
    void fill() {
        assertThat(Stream.of("first", "first", "second").map(limit::tryTake)).containsOnly(true);
    }

    @Test
    void theNextFreePlaceGoesToACallerThatHadNoneHoweverSoonTheOthersAsk() {
        List<CompletableFuture<Boolean>> tries = List.of(queue("modest"), queue("modest"));
        assertThat(tries.getFirst()
                        .applyToEither(tries.getLast(), taken -> taken)
                        .join())
                .as("a second request in the queue")
                .isFalse();

        limit.giveBack("second");

        assertThat(limit.tryTake("second")).isFalse();
        assertThat(tries.stream().map(CompletableFuture::join)).containsExactlyInAnyOrder(true, false);
        limit.giveBack("modest");
        assertThat(limit.free()).isEqualTo(1);
    }

    @Test
    void aCallerThatHasGivenUpIsHandedNoPlace() {
        assertThat(limit.takeInTurn("modest", Duration.ZERO)).isFalse();

        limit.giveBack("second");

        assertThat(limit.free()).isEqualTo(1);
    }

    private CompletableFuture<Boolean> queue(String caller) {
        return CompletableFuture.supplyAsync(() -> limit.takeInTurn(caller, PATIENCE), Thread::startVirtualThread);
    }
}
