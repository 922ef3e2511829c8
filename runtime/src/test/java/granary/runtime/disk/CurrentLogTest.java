package granary.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;

import granary.testkit.KnownBug;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The test writes as RocksDB does, each record at the end of the last, whatever has become of the file. */
class CurrentLogTest {
    private static final byte[] RECORD = "record".repeat(20).getBytes(StandardCharsets.US_ASCII);

    /** The first cut reaches into the record before. */
    @ParameterizedTest
    @ValueSource(ints = {130, 16})
    @KnownBug(value = "B579", failsWith = "whether the cut went unnoticed", controls = 1)
    void aCutWhileAWriteIsSyncedIsNoticed(int cutBytes, @TempDir Path folder) throws IOException {
        try (var file = new RandomAccessFile(folder.resolve("000004.log").toFile(), "rw");
                var log = new CurrentLog(folder)) {
            file.write(RECORD);
            assertThat(log.tookWrite()).isTrue();

            file.write(RECORD);
            file.setLength(2L * RECORD.length - cutBytes);
            boolean unnoticed = log.tookWrite();
            file.seek(2L * RECORD.length);
            file.write(RECORD);

            assertThat(unnoticed && log.tookWrite())
                    .as("whether the cut went unnoticed")
                    .isFalse();
        }
    }
}
