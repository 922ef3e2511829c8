package granary.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.protocol.genesis.Layer;
import granary.protocol.port.Writes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Another folder takes the place of the one that was locked, on a system with {@code /proc} and on one without. */
class MovedFolderTest {
    private static final byte[] KEY = {1};
    private static final byte[] VALUE = {42};

    @TempDir
    Path dir;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void nothingTouchesTheOtherFolderAndNoWriteIsConfirmed(boolean withProc) throws IOException {
        create("other", withProc);
        Map<Path, byte[]> before = filesIn("other");
        try (DataFolder folder = hold("data", withProc)) {
            try (BlockingStore store = folder.open()) {
                store.apply(List.of(new Writes().put(VALUE, VALUE)), true);
                move("data", "covered");
                move("other", "data");

                assertThatThrownBy(() -> store.apply(List.of(new Writes().put(KEY, KEY)), true))
                        .isInstanceOf(DiskFailedException.class);
                try {
                    store.compact();
                } catch (DiskFailedException _) {
                    assertThat(withProc).as("the folder can still be reached").isFalse();
                }
            }
            assertThatThrownBy(folder::setAside).isInstanceOf(DiskFailedException.class);
            assertThatThrownBy(folder::open).isInstanceOf(DiskFailedException.class);
        }
        assertThat(filesIn("data")).containsExactlyEntriesOf(before);
        try (DataFolder folder = hold("covered", withProc);
                BlockingStore store = folder.open()) {
            assertThat(store.get(VALUE)).isEqualTo(VALUE);
        }
        assertThat(filesIn("covered").keySet())
                .noneMatch(path -> path.toString().contains(".pin"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aBareMountPointStaysEmptyAndTheFolderIsLockedAgainWhenItReturns(boolean withProc) throws IOException {
        create("data", withProc);
        try (DataFolder folder = hold("data", withProc)) {
            assertThat(folder.regain()).isFalse();
            move("data", "unmounted");
            assertThatThrownBy(folder::regain).isInstanceOf(DiskFailedException.class);
            Path mountPoint = Files.createDirectory(dir.resolve("data"));
            assertThatThrownBy(folder::regain).isInstanceOf(DiskFailedException.class);
            assertThat(mountPoint).isEmptyDirectory();
            hold("unmounted", withProc).close();

            Files.delete(mountPoint);
            move("unmounted", "data");

            assertThat(folder.regain()).isTrue();
            try (BlockingStore store = folder.open()) {
                assertThat(store.get(KEY)).isEqualTo(VALUE);
            }
        }
    }

    private void create(String name, boolean withProc) {
        try (DataFolder folder = hold(name, withProc);
                BlockingStore store = folder.open()) {
            store.apply(List.of(new Writes().put(KEY, VALUE)), true);
        }
    }

    private DataFolder hold(String name, boolean withProc) {
        Path descriptors = withProc ? PinnedFolder.DESCRIPTORS : dir.resolve("absent");
        return DataFolder.hold(dir.resolve(name), Layer.STORAGE, "another test", descriptors);
    }

    private void move(String from, String to) throws IOException {
        Files.move(dir.resolve(from), dir.resolve(to));
    }

    private Map<Path, byte[]> filesIn(String name) throws IOException {
        var files = new TreeMap<Path, byte[]>();
        try (Stream<Path> paths = Files.walk(dir.resolve(name))) {
            for (Path path : paths.toList()) {
                files.put(
                        dir.resolve(name).relativize(path),
                        Files.isRegularFile(path) ? Files.readAllBytes(path) : new byte[0]);
            }
        }
        return files;
    }
}
