package granary.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.Layer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** A file that cannot be opened for a moment, as in a process that has run out of descriptors, says nothing of the data. */
class PassingFailureTest {
    @TempDir
    Path dir;

    /** An opening without the second column family would miss its commits, and take the store for damaged. */
    @Test
    void aListOfFilesThatCannotBeReadJustNowHidesNoColumnFamily() throws IOException, RocksDBException {
        try (DataFolder folder = DataFolder.hold(dir, Layer.STORAGE)) {
            folder.open().close();
        }
        Files.move(dir.resolve("db/CURRENT"), dir.resolve("away"));

        try (var settings = new RocksSettings(Layer.STORAGE)) {
            assertThat(settings.familiesIn(dir.resolve("db"))).hasSameSizeAs(settings.families());
        }
    }

    /** These are RocksDB's words if it fails once, or twice, to open {@code CURRENT}. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "Direct I/O is not supported by the specified DB.",
                "Found options incompatible with filesystem: IO error: While open a file for random read: Too many open files"
            })
    void aFileThatDoesNotOpenIsAFailureOfTheDisk(String problem) {
        var error =
                new RocksDBException(problem, new Status(Status.Code.InvalidArgument, Status.SubCode.None, problem));

        assertThat(RocksErrors.diagnose(error, true)).isInstanceOf(DiskFailedException.class);
    }
}
