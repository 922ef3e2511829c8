package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.localnet.LocalNetwork;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class SharedWarmUpIT {
    @TempDir
    Path dir;

    @AfterEach
    void stopNodes() {
        LocalNetwork.stopAll(dir);
    }

    @Test
    void aWarmUpHasAllTheTimeThatIsLeftBeforeTheStart() throws Exception {
        var terminal = new Terminal(dir);
        terminal.offline("up --accounts 100").done();
        Path log = dir.resolve("started.log");
        long inAnHour = Instant.now().getEpochSecond() + 3600;

        Process share = terminal.start(
                "bench --rate 100 --duration 5 --warmup 1 --share 1/1 --out ~/run --start-at " + inAnHour);

        try {
            while (!Files.readString(log).contains("begins in")) {
                assertThat(share.waitFor(Duration.ofMillis(200)))
                        .as(Files.readString(log))
                        .isFalse();
            }
            assertThat(log).content().contains("the warm-up is undone");
        } finally {
            share.destroyForcibly().onExit().join();
        }
    }
}
