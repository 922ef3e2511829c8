package granary.runtime.monitor;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class StandardErrorTest {
    /** B2705. */
    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void nobodyWaitsForAReaderThatHasStoppedAndItIsToldWhatItMissed() throws IOException {
        var resumed = new CompletableFuture<Void>();
        Queue<String> read = new ConcurrentLinkedQueue<>();
        var log = new StandardError(bytes -> {
            resumed.join();
            read.add(new String(bytes, US_ASCII));
        });
        String line = "x".repeat(StandardError.MAX_QUEUED_BYTES / 2);

        for (int i = 0; i < 3; i++) {
            log.write(line.getBytes(US_ASCII));
        }
        log.awaitEmpty(Duration.ofMillis(10));
        resumed.complete(null);
        log.awaitEmpty(Duration.ofMinutes(1));

        assertThat(read).hasSize(3).startsWith(line, line);
        assertThat(read).last().asString().contains(line.length() + " bytes of this log were dropped");
    }
}
