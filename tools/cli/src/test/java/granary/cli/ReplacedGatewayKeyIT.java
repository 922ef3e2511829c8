package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.testkit.Slow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

@Slow
class ReplacedGatewayKeyIT extends GatewayFixture {
    private static final String CAUSE = "refuse this client's key";

    /** B2573. */
    @Test
    void aGatewayWhoseKeyWasReplacedSaysSoWhenItIsNotReady() throws IOException {
        // The command would restart a gateway that it can find.
        Path pid = network.dir().resolve("gateway/pid");
        Path hidden = Files.move(pid, pid.resolveSibling("hidden"));
        try {
            granary(network.dir(), "amend", "--rekey-member", "44");
        } finally {
            Files.move(hidden, pid);
        }

        Instant deadline = Instant.now().plus(TIMEOUT);
        while (!readiness().contains(CAUSE) && Instant.now().isBefore(deadline)) {
            LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
        }

        assertThat(readiness()).contains(CAUSE);
    }

    private String readiness() {
        return gateway.get("/ready").text();
    }
}
