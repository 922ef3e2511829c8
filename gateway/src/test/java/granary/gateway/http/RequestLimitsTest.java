package granary.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import granary.testkit.KnownBug;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each class of requests has its own limit, so callers can fill them all at once. */
class RequestLimitsTest {
    private static final long HEAP_MIB = 1024;

    @Test
    @KnownBug(value = "B49", failsWith = "MiB that the bodies")
    void theBodiesOfAllRequestsFitInTheHeap() {
        long bodyBytes = Stream.of(RequestClass.values())
                .mapToLong(requests -> (long) requests.atOnce * requests.maxBodyBytes)
                .sum();

        assertThat(2 * bodyBytes >> 20)
                .as("MiB that the bodies can take, each with only one parsed copy of its own size")
                .isLessThan(HEAP_MIB);
    }
}
