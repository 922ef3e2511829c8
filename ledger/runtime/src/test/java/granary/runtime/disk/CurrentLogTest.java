package granary.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import granary.protocol.genesis.Layer;
import granary.protocol.port.Writes;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.LoggerFactory;

/** A real store writes, and a second follower of its log looks only after the harm, as if that came during the write. */
class CurrentLogTest {
    private static final int BLOCK_BYTES = 32 << 10;
    private static final int FLUSHERS = 3;

    @TempDir
    Path dir;

    private DataFolder folder;
    private BlockingStore store;
    private CurrentLog log;

    @BeforeEach
    void open() throws IOException {
        folder = DataFolder.hold(dir, Layer.STORAGE);
        store = folder.open();
        log = new CurrentLog(dir.resolve("db"));
        write(100);
        assertThat(log.tookWrite()).isTrue();
    }

    @AfterEach
    void close() throws IOException {
        log.close();
        store.close();
        folder.close();
    }

    /** The longest cut reaches into the write before. */
    @ParameterizedTest
    @CsvSource({"1, false", "16, false", "200, false", "1, true", "16, true"})
    void aCutWhileAWriteIsSyncedIsNoticed(int cutBytes, boolean inNewLog) throws IOException {
        if (inNewLog) {
            store.compact();
        }
        write(100);

        setLength(Files.size(newestLog()) - cutBytes);

        assertThat(log.tookWrite()).as("whether the cut went unnoticed").isFalse();
    }

    @Test
    void aNewLogThatIsCutToNothingDuringItsFirstWriteIsNoticed() throws IOException {
        store.compact();
        write(100);

        setLength(0);

        assertThat(log.tookWrite()).as("whether the cut went unnoticed").isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3, 7})
    void aCutBetweenTheRecordsOfOneWriteIsNoticed(int bytesIntoBlock) throws IOException {
        write(3 * BLOCK_BYTES);

        setLength(2L * BLOCK_BYTES + bytesIntoBlock);

        assertThat(log.tookWrite()).as("whether the cut went unnoticed").isFalse();
    }

    /** RocksDB hands over a long write in parts, so after a cut between them the log still has its right length. */
    @Test
    void aHoleInsideALongWriteIsNoticed() throws IOException {
        write(2 << 20);

        try (var file = new RandomAccessFile(newestLog().toFile(), "rw")) {
            file.seek((1 << 20) - 16);
            file.write(new byte[16]);
        }

        assertThat(log.tookWrite()).as("whether the cut went unnoticed").isFalse();
    }

    @Test
    void writesThatEndAnywhereNearTheEndOfABlockAreWhole() throws IOException {
        Path file = newestLog();
        long before = Files.size(file);
        write(20_000);
        assertThat(log.tookWrite()).isTrue();
        long overheadBytes = Files.size(file) - before - 20_000;

        for (int leftBytes = -10; leftBytes <= 20; leftBytes++) {
            // This write begins a block, so that the next one's length is easy to choose.
            write((int) (BLOCK_BYTES - Files.size(file) % BLOCK_BYTES));
            assertThat(log.tookWrite()).isTrue();
            write((int) (BLOCK_BYTES - Files.size(file) % BLOCK_BYTES - overheadBytes - leftBytes));
            assertThat(log.tookWrite()).isTrue();
            if (leftBytes > 0) {
                assertThat(Files.size(file) % BLOCK_BYTES).isEqualTo(BLOCK_BYTES - leftBytes);
            }
        }

        assertThat(newestLog())
                .as("the log, which a false alarm would have replaced")
                .isEqualTo(file);
    }

    @Test
    void writesAroundAFlushAreWhole() throws IOException {
        write(100);
        store.compact();
        assertThat(log.tookWrite()).isTrue();

        write(2 << 20);
        assertThat(log.tookWrite()).isTrue();

        store.compact();
        write(2 << 20);
        assertThat(log.tookWrite()).isTrue();
    }

    /** B2357. Other threads flush, as the reclaimer does, so some logs begin and end within one write. */
    @Test
    void flushesAroundAWriteAreNotReportedAsALostLog() {
        var logger = (Logger) LoggerFactory.getLogger(RocksStore.class);
        var logged = new ListAppender<ILoggingEvent>();
        logged.start();
        logger.addAppender(logged);
        var done = new AtomicBoolean();
        try (var flushers = Executors.newFixedThreadPool(FLUSHERS)) {
            for (int i = 0; i < FLUSHERS; i++) {
                flushers.execute(() -> {
                    while (!done.get()) {
                        store.compact();
                    }
                });
            }
            try {
                for (int i = 0; i < 1000; i++) {
                    write(100_000);
                }
            } finally {
                done.set(true);
            }
        } finally {
            logger.detachAppender(logged);
        }

        assertThat(logged.list).isEmpty();
    }

    private void write(int valueBytes) {
        var value = new byte[valueBytes];
        Arrays.fill(value, (byte) 1);
        store.apply(List.of(new Writes().put(new byte[] {1}, value)), false);
    }

    private void setLength(long bytes) throws IOException {
        try (var file = new RandomAccessFile(newestLog().toFile(), "rw")) {
            file.setLength(bytes);
        }
    }

    private Path newestLog() throws IOException {
        try (Stream<Path> files = Files.list(dir.resolve("db"))) {
            return files.filter(file -> file.toString().endsWith(".log"))
                    .max(Comparator.naturalOrder())
                    .orElseThrow();
        }
    }
}
