package granary.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import granary.protocol.genesis.Layer;
import granary.protocol.port.ImmutableFiles;
import granary.protocol.port.ImmutableFiles.Name;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The real files keep the promises of {@link ImmutableFiles}. */
class HistoryFolderTest {
    private static final Name NAME = new Name("pack", 12_345);
    private static final int DATA = ChunkedFile.DATA_BYTES;

    @TempDir
    Path dir;

    private DataFolder folder;
    private HistoryFolder files;

    @BeforeEach
    void open() {
        folder = DataFolder.hold(dir.resolve("data"), Layer.STORAGE);
        files = folder.openFiles();
    }

    @AfterEach
    void close() {
        files.close();
        folder.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, DATA - 1, DATA, DATA + 1, 2 * DATA, 20 * DATA + 7})
    void aFileIsSeenOnlyOncePublishedAndReadsAsWritten(int length) {
        byte[] bytes = random(length);
        ImmutableFiles.Draft draft = files.create(NAME);
        draft.append(Arrays.copyOf(bytes, length / 3));
        draft.append(Arrays.copyOfRange(bytes, length / 3, length));
        try (var readBack = draft.sync()) {
            assertThat(readBack.length()).isEqualTo(length);
            assertThat(readBack.read(0, length)).isEqualTo(bytes);
        }
        assertThat(files.open(NAME)).isNull();

        draft.publish();

        assertThat(read(NAME, length / 2, length - length / 2))
                .isEqualTo(Arrays.copyOfRange(bytes, length / 2, length));
        assertThat(read(NAME, 1, length)).isNull();
    }

    @Test
    void aBadSectorCostsOnlyItsChunk() throws IOException {
        byte[] bytes = publish(NAME, 3 * DATA);
        try (var file = FileChannel.open(path(), StandardOpenOption.WRITE)) {
            file.write(ByteBuffer.allocate(4096), 0);
        }

        assertThat(read(NAME, DATA - 1, 2)).isNull();
        assertThat(read(NAME, DATA, 2 * DATA)).isEqualTo(Arrays.copyOfRange(bytes, DATA, 3 * DATA));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3, ChunkedFile.CHUNK_BYTES, ChunkedFile.CHUNK_BYTES + 8, 2 * DATA})
    void aShortenedFileEndsInDamage(int keptBytes) throws IOException {
        publish(NAME, 3 * DATA);
        try (var file = FileChannel.open(path(), StandardOpenOption.WRITE)) {
            file.truncate(keptBytes);
        }

        try (var reader = Objects.requireNonNull(files.open(NAME))) {
            assertThat(reader.read(reader.length() - 1, 1)).isNull();
        }
    }

    @Test
    void aFileUnderAnotherNameIsDamagedThereButCanBeReadAsACopy() throws IOException {
        byte[] bytes = publish(NAME, 100);
        Path moved = Files.move(path(), path().resolveSibling("12346"));

        assertThat(read(new Name("pack", 12_346), 0, 100)).isNull();
        try (var copy = HistoryFile.open(moved)) {
            assertThat(copy.read(0, 100)).isEqualTo(bytes);
        }
    }

    @Test
    void aFileWrittenByACommandCanTakeANodesPlace() throws IOException {
        byte[] old = publish(NAME, 100);
        try (var reader = Objects.requireNonNull(files.open(NAME))) {
            ImmutableFiles.Draft draft = HistoryFile.create(path(), NAME);
            draft.append(random(200));
            draft.sync().close();
            draft.publish();

            assertThat(reader.read(0, 100)).isEqualTo(old);
        }
        assertThat(read(NAME, 0, 200)).isEqualTo(random(200));
    }

    @Test
    void filesAreListedAcrossFolders() {
        List.of(0L, 999L, 1000L, 5000L, 1L << 33).forEach(number -> publish(new Name("pack", number), 1));
        files.delete(new Name("pack", 1L << 33));

        assertThat(files.numbers("pack", 1, 5000)).containsExactly(999L, 1000L);
        assertThat(files.last("pack")).hasValue(5000);
        assertThat(files.last("other")).isEmpty();
    }

    @Test
    void filesOutliveADamagedDatabaseAndDraftsDoNotOutliveACrash() throws IOException {
        folder.open().close();
        byte[] bytes = publish(NAME, 100);
        Path left = Files.write(dir.resolve("data/files/.drafts/pack-9"), bytes);

        folder.setAside();
        folder.open().close();

        assertThat(read(NAME, 0, 100)).isEqualTo(bytes);
        assertThat(left).doesNotExist();
    }

    /** B2060. The copy is a sparse file, so that it seems to take much room. */
    @Test
    void aSalvagedDatabaseIsKeptUntilAWriteNeedsItsRoom() throws IOException {
        Path data = dir.resolve("data");
        Path partial = Files.createDirectories(data.resolve(DamagedCopies.PARTIAL));
        try (var file = new RandomAccessFile(partial.resolve("1.blob").toFile(), "rw")) {
            file.setLength(1L << 40);
        }
        Path aside = data.resolve(DamagedCopies.completePartial(data));
        long moreThanIsFree = data.toFile().getUsableSpace() + (1L << 39);

        assertThat(files.hasRoomFor(1)).isTrue();
        assertThat(files.hasRoomFor(moreThanIsFree)).isTrue();
        assertThat(files.hasRoomFor(1L << 60)).isFalse();
        var _ = DamagedCopies.makeRoom(data, 1L << 60);
        publish(NAME, 100);
        assertThat(aside).hasFileName("damaged-first").exists();

        var _ = DamagedCopies.makeRoom(data, moreThanIsFree);
        assertThat(aside).doesNotExist();
    }

    @Test
    void nothingIsConfirmedInAMovedFolderOrAfterClosing() throws IOException {
        ImmutableFiles.Draft draft = files.create(NAME);
        draft.append(random(10));
        draft.sync().close();
        Files.move(dir.resolve("data"), dir.resolve("moved"));

        assertThatThrownBy(draft::publish)
                .isInstanceOf(DiskFailedException.class)
                .hasMessageContaining("moved");
        files.close();
        assertThatThrownBy(() -> files.delete(NAME))
                .isInstanceOf(DiskFailedException.class)
                .hasMessageContaining("closed");
    }

    /** B2207. */
    @Test
    void aReadThatFailsIsDamageOnlyOnceItHasKeptFailing() throws IOException {
        publish(NAME, 100);
        var nowNanos = new AtomicLong();
        var failing = new BadSectors(
                (_, _, _) -> {
                    throw new IOException("Input/output error");
                },
                nowNanos::get);

        for (long nanos : List.of(0L, BadSectors.PATIENCE.toNanos() - 1, BadSectors.PATIENCE.toNanos())) {
            nowNanos.set(nanos);
            try (var file = new ChunkedFile(NAME, path(), failing, () -> {})) {
                assertThat(file.read(0, 1)).isNull();
                assertThat(file.isAvailable()).isEqualTo(nanos >= BadSectors.PATIENCE.toNanos());
            }
        }
    }

    /** B2246. Otherwise reading it back would check only the system's memory. */
    @Test
    void aSyncedDraftIsReadBackFromTheDevice() throws IOException {
        publish(NAME, 1 << 20);
        boolean wasCached = isCached(path());

        var _ = new ProcessBuilder("dd", "if=" + path(), "iflag=nocache", "count=0")
                .start()
                .onExit()
                .join();
        assumeFalse(isCached(path()), "this file system keeps every file in memory");
        assertThat(wasCached).isFalse();
    }

    private static boolean isCached(Path path) throws IOException {
        try (var file = FileChannel.open(path);
                var arena = Arena.ofConfined()) {
            return file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), arena)
                    .isLoaded();
        }
    }

    private Path path() {
        return dir.resolve("data/files/pack/12/12345");
    }

    private byte[] publish(Name name, int length) {
        byte[] bytes = random(length);
        ImmutableFiles.Draft draft = files.create(name);
        draft.append(bytes);
        draft.sync().close();
        draft.publish();
        return bytes;
    }

    private byte @Nullable [] read(Name name, long offset, int length) {
        try (var reader = Objects.requireNonNull(files.open(name))) {
            return reader.read(offset, length);
        }
    }

    private static byte[] random(int length) {
        var bytes = new byte[length];
        new Random(length).nextBytes(bytes);
        return bytes;
    }
}
