package granary.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Trees that grow side by side outlive a young collection, and many of them stall the whole gateway. */
@Timeout(120)
class LargeBodiesTest {
    private static final byte[] TREE =
            ("[" + "[[[[[[[[{\"a\":{}}]]]]]]]],".repeat(9000) + "0]").getBytes(StandardCharsets.US_ASCII);

    @Test
    void ofManyLargeBodiesTwoAreParsedAtATimeAndAllInTheEnd() {
        List<CompletableFuture<Integer>> sizes = Stream.generate(() -> CompletableFuture.supplyAsync(
                        () -> Json.parse(TREE, Duration.ofMinutes(2)).size(),
                        Thread.ofPlatform().name("parser")::start))
                .limit(24)
                .toList();

        while (!sizes.stream().allMatch(CompletableFuture::isDone)) {
            assertThat(parsingNow()).isLessThanOrEqualTo(2);
        }

        assertThat(sizes.stream().map(CompletableFuture::join)).containsOnly(9001);
    }

    /** All the stacks are taken at one moment. */
    private static long parsingNow() {
        return Thread.getAllStackTraces().entrySet().stream()
                .filter(thread -> thread.getKey().getName().equals("parser"))
                .filter(thread -> Stream.of(thread.getValue())
                        .anyMatch(frame -> frame.getMethodName().equals("readTree")))
                .count();
    }
}
