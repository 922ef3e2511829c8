package granary.testbed.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MemoryGuardTest {
    @TempDir
    Path dir;

    @Test
    void itReportsWhenTheMachineRunsShortAndCountsCachesAsFree() throws IOException {
        Path memory = dir.resolve("meminfo");
        var left = new CompletableFuture<Long>();
        assertThat(MemoryGuard.shortage(memory)).isEmpty();
        write(memory, 50_000_000);
        assertThat(MemoryGuard.shortage(memory)).isEmpty();

        try (var guard = new MemoryGuard()) {
            guard.start(memory, left::complete);
            write(memory, 1_000_000);

            assertThat(left).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(1_024_000_000L);
        }
    }

    private void write(Path memory, long availableKibibytes) throws IOException {
        String text = "MemTotal:       131000000 kB\nMemFree:           300000 kB\nMemAvailable:   %d kB\n";
        Path next = Files.writeString(dir.resolve("next"), text.formatted(availableKibibytes));
        Files.move(next, memory, StandardCopyOption.ATOMIC_MOVE);
    }
}
