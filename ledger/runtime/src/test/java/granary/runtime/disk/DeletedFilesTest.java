package granary.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.protocol.genesis.Layer;
import granary.protocol.port.Writes;
import granary.runtime.monitor.MetricsRegistry;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files are deleted under an open store, whose reads, writes and syncs of them all go on succeeding. */
class DeletedFilesTest {
    private static final byte[] IN_TABLE = {1};
    private static final byte[] IN_LOG = {2};
    private static final byte[] LATER = {(byte) Writes.SHORT_LIVED};
    private static final byte[] VALUE = new byte[4096];

    @TempDir
    Path dir;

    private DataFolder folder;
    private BlockingStore store;

    @BeforeEach
    void open() {
        folder = DataFolder.hold(dir, Layer.STORAGE);
        store = folder.open();
        sync(IN_TABLE);
        store.compact();
        sync(IN_LOG);
    }

    @AfterEach
    void close() {
        store.close();
        folder.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"*", "SYNCED", "CURRENT", "MANIFEST-*", "*.sst", "*.blob"})
    void anIdleDiskFailsSoon(String glob) throws IOException {
        var failure = new CompletableFuture<Throwable>();
        delete(glob);

        try (var _ = new GroupCommitDisk(
                store, folder.openFiles(), Runnable::run, failure::complete, new MetricsRegistry())) {
            assertThat(failure).succeedsWithin(Duration.ofSeconds(20)).isInstanceOf(DiskFailedException.class);
        }
    }

    @Test
    void noWriteToAnEmptiedFolderIsConfirmed() throws IOException {
        delete("*");

        assertThatThrownBy(() -> sync(LATER)).isInstanceOf(DiskFailedException.class);
    }

    @Test
    void noWriteIsConfirmedOnceACopyHasReplacedTheMark() throws IOException {
        Path mark = dir.resolve("db/SYNCED");
        Files.move(Files.copy(mark, dir.resolve("copy")), mark, StandardCopyOption.ATOMIC_MOVE);

        assertThatThrownBy(() -> sync(LATER)).isInstanceOf(DiskFailedException.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aWriteAfterTheLogWasDeletedIsKeptWithAllBeforeIt(boolean logWasEmpty) throws IOException {
        if (logWasEmpty) {
            store.compact();
        }
        delete("*.log");

        sync(LATER);

        assertKeptInACrash(IN_TABLE, IN_LOG, LATER);
        assertKept(IN_TABLE, IN_LOG, LATER);
    }

    @Test
    void anIdleStoreSavesWhatItsDeletedLogHeld() throws IOException {
        delete("*.log");

        store.checkFiles();

        assertKeptInACrash(IN_TABLE, IN_LOG);
        assertKept(IN_TABLE, IN_LOG);
    }

    /** RocksDB goes on at its old offset, so the log grows as usual, behind a hole that would end the replay. */
    @ParameterizedTest
    @ValueSource(ints = {0, 100, 4000})
    void aWriteAfterTheLogWasCutIsKeptWithAllBeforeIt(int length) throws IOException {
        cutLogs(length);

        sync(LATER);

        assertKeptInACrash(IN_TABLE, IN_LOG, LATER);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCloseSavesWhatALostLogHeld(boolean isCut) throws IOException {
        if (isCut) {
            cutLogs(0);
        } else {
            delete("*.log");
        }

        assertKept(IN_TABLE, IN_LOG);
    }

    @Test
    void aCloseLeavesALogThatIsInPlace() throws IOException {
        List<Path> logs = files("*.log");

        store.close();

        assertThat(files("*.log")).isEqualTo(logs);
    }

    @Test
    void theStoresOwnTurnoverOfFilesIsNoLoss() {
        var compactions = CompletableFuture.runAsync(() -> {
            for (int round = 0; round < 30; round++) {
                store.compact();
            }
        });
        while (!compactions.isDone()) {
            sync(LATER);
            store.checkFiles();
        }

        assertThat(compactions).isCompleted();
        assertKept(IN_TABLE, IN_LOG);
    }

    @Test
    void aLogThatIsInPlaceIsNotFlushed() throws IOException {
        List<Path> logs = files("*.log");

        sync(LATER);
        store.apply(List.of(new Writes()), false);
        store.checkFiles();

        assertThat(files("*.log")).isEqualTo(logs);
    }

    private void sync(byte[] key) {
        store.apply(List.of(new Writes().put(key, VALUE)), true);
    }

    private void assertKept(byte[]... keys) {
        store.close();
        store = folder.open();
        assertThat(List.of(keys)).allSatisfy(key -> assertThat(store.get(key)).isEqualTo(VALUE));
    }

    /** A close saves a lost log too, so this looks at the folder while the store is still open. */
    private void assertKeptInACrash(byte[]... keys) throws IOException {
        try (RocksStore left = RocksStore.openToRead(dir.resolve("db"))) {
            assertThat(List.of(keys))
                    .allSatisfy(key -> assertThat(left.get(key)).isEqualTo(VALUE));
        }
    }

    private void cutLogs(int length) throws IOException {
        for (Path log : files("*.log")) {
            try (var file = new RandomAccessFile(log.toFile(), "rw")) {
                file.setLength(length);
            }
        }
    }

    private void delete(String glob) throws IOException {
        for (Path file : files(glob)) {
            Files.delete(file);
        }
    }

    private List<Path> files(String glob) throws IOException {
        var found = new ArrayList<Path>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(dir.resolve("db"), glob)) {
            files.forEach(found::add);
        }
        assertThat(found).isNotEmpty();
        return found;
    }
}
