package granary.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.protocol.genesis.Layer;
import granary.protocol.port.Writes;
import granary.runtime.monitor.MetricsRegistry;
import java.io.IOException;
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

        try (var _ = new GroupCommitDisk(store, Runnable::run, failure::complete, new MetricsRegistry())) {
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

        assertKept(IN_TABLE, IN_LOG, LATER);
    }

    @Test
    void anIdleStoreSavesWhatItsDeletedLogHeld() throws IOException {
        delete("*.log");

        store.checkFiles();

        assertKept(IN_TABLE, IN_LOG);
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
