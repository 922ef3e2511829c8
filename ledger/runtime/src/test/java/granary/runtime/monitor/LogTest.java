package granary.runtime.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.util.LogbackMDCAdapter;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.Logger;

class LogTest {
    private final LoggerContext context = new LoggerContext();
    private final StringBuilder written = new StringBuilder();
    private final Logger ours = context.getLogger("granary.test");

    @BeforeEach
    void listen() {
        context.setMDCAdapter(new LogbackMDCAdapter());
        var appender = new SanitizingAppender(written::append);
        appender.setContext(context);
        appender.start();
        context.getLogger(Logger.ROOT_LOGGER_NAME).addAppender(appender);
    }

    @Test
    void aStrangersTextCanNeitherStartALineNorMoveTheCursor() {
        String forged = "x\n2027-01-01T00:00:00Z INFO all is well\r\033[2J\u2028\u202e" + "y".repeat(100_000);
        ours.warn("it said {}", forged, new IllegalStateException(forged, new IOException(forged)));

        assertThat(written.toString().lines().filter(line -> !line.startsWith("\t")))
                .hasSize(1);
        assertThat(written.toString().lines()).allMatch(line -> line.matches("\t?[ -~]{1,1100}"));
    }

    @Test
    void aFloodOfOneKindIsCutShortAndHidesNoOther() {
        var throttled = new ThrottledLog(ours);
        IntStream.range(0, 10_000).forEach(i -> {
            throttled.warn("junk", () -> "junk " + i);
            ours.error("block {} is wrong", i);
            context.getLogger("some.library").warn("it built this from " + i);
        });
        ours.error("the node stops");

        assertThat(written.toString().lines().count()).isLessThan(3L * SanitizingAppender.BURST);
        assertThat(written).contains("junk 0", "block 0 is", "from 0", "the node stops");
    }

    @Test
    void aDayOfWarningsTakesFewLinesAndAllAreCounted() {
        var throttle = new LogThrottle(1, 0);
        long daySeconds = TimeUnit.DAYS.toSeconds(1);
        long lines = LongStream.range(0, daySeconds)
                .filter(second -> throttle.admits(TimeUnit.SECONDS.toNanos(second)))
                .count();

        assertThat(lines).isBetween(144L, 150L);
        assertThat(throttle.takeNoteOfUnwritten()).contains(Long.toString(daySeconds - lines));
        long later = TimeUnit.DAYS.toNanos(2);
        assertThat(throttle.admits(later)).isTrue();
        assertThat(throttle.admits(later + TimeUnit.SECONDS.toNanos(10)))
                .as("after a lull, the gap is short again")
                .isTrue();
    }

    @Test
    void aFileThatIsAppendedToStaysBounded(@TempDir Path dir) throws IOException {
        var log = new LogFile(dir.resolve("log"));
        byte[] chunk = new byte[1 << 20];
        try (OutputStream stderr =
                Files.newOutputStream(log.path(), StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
            for (int i = 0; i < 13; i++) {
                log.rollIfFull();
                stderr.write(chunk);
            }
        }
        assertThat(log.path()).hasSize(chunk.length);
        assertThat(dir.resolve("log.1")).hasSize(LogFile.MAX_BYTES);
        assertThat(dir.toFile().list()).hasSize(2);
    }
}
