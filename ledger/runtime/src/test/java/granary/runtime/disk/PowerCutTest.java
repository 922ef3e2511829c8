package granary.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.protocol.genesis.Layer;
import granary.protocol.port.DiskDamagedException;
import granary.protocol.port.Writes;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What ext4 leaves, with its default options, if the power fails during a sync: the log has its new length, and the new
 * record's start, which shares a page with the last one. The pages that were allocated for the rest read as zeros.
 */
class PowerCutTest {
    private static final int PAGE = 4096;
    private static final int BLOCK = 32768;
    private static final int SYNCED = 5;

    @TempDir
    Path dir;

    @ParameterizedTest
    @ValueSource(ints = {6_000, 40_000})
    void aLastRecordThatWasNeverSyncedAndEndsInZerosIsNotDamage(int bytes) throws IOException {
        long syncedBytes;
        try (BlockingStore store = open()) {
            for (int number = 0; number < SYNCED; number++) {
                store.apply(record(number, 3000), true);
            }
            syncedBytes = Files.size(log());
            store.apply(record(SYNCED, bytes), false);
        }
        zero(Math.ceilDiv(syncedBytes, PAGE) * PAGE, Files.size(log()));

        try (BlockingStore store = open()) {
            assertThat(store.scan(new byte[] {1}, new byte[] {2}, 1000)).hasSize(SYNCED);
        }
    }

    @Test
    void theSameZerosInARecordThatWasConfirmedAreDamage() throws IOException {
        try (BlockingStore store = open()) {
            store.apply(record(0, 6_000), true);
        }
        zero(PAGE, Files.size(log()));

        assertThatThrownBy(this::open).isInstanceOf(DiskDamagedException.class);
    }

    @Test
    void aWriteThatARestartHasShownCountsAsConfirmed() throws IOException {
        try (BlockingStore store = open()) {
            store.apply(record(0, 100), false);
        }
        open().close();

        assertThat(SyncWatermark.in(dir.resolve("db")).orElseThrow().commit()).isOne();
    }

    /** The second unsynced record fills the log's second block exactly, so RocksDB itself would step over the zeros. */
    @Test
    void unsyncedWritesAfterALostBlockAreDroppedWithIt() throws IOException {
        try (BlockingStore store = open()) {
            store.apply(record(0, 20_000), true);
            int overhead = (int) Files.size(log()) - 20_000;
            store.apply(record(1, BLOCK - (int) Files.size(log()) - overhead + 1), false);
            assertThat(log()).hasSize(BLOCK);
            store.apply(record(2, BLOCK - overhead), false);
            assertThat(log()).hasSize(2 * BLOCK);
            store.apply(record(3, 100), false);
        }
        zero(BLOCK, 2 * BLOCK);

        assertGoesOnFrom(2);
    }

    @Test
    void aNewerLogIsDroppedIfTheUnsyncedEndOfTheOlderOneIsLost() throws IOException {
        int[] ends = new int[3];
        try (BlockingStore store = open()) {
            for (int number = 0; number < ends.length; number++) {
                store.apply(record(number, 100), number == 0);
                ends[number] = (int) Files.size(log());
            }
        }
        byte[] written = Files.readAllBytes(log());
        Files.write(log(), Arrays.copyOf(written, ends[0]));
        Files.write(dir.resolve("db/000099.log"), Arrays.copyOfRange(written, ends[1], ends[2]));

        assertGoesOnFrom(1);
    }

    private void assertGoesOnFrom(int records) {
        for (int expected = records; expected < records + 3; expected++) {
            try (BlockingStore store = open()) {
                assertThat(store.scan(new byte[] {1}, new byte[] {2}, 1000)).hasSize(expected);
                store.apply(record(100 + expected, 100), true);
            }
        }
    }

    private void zero(long from, long until) throws IOException {
        try (var file = new RandomAccessFile(log().toFile(), "rw")) {
            file.seek(from);
            file.write(new byte[(int) (until - from)]);
        }
    }

    private static List<Writes> record(int number, int bytes) {
        byte[] value = new byte[bytes];
        Arrays.fill(value, (byte) 7);
        return List.of(new Writes().put(new byte[] {1, (byte) number}, value));
    }

    private BlockingStore open() {
        try (DataFolder folder = DataFolder.hold(dir, Layer.ORDERING)) {
            return folder.open();
        }
    }

    private Path log() throws IOException {
        try (Stream<Path> files = Files.list(dir.resolve("db"))) {
            return files.filter(file -> file.toString().endsWith(".log"))
                    .findFirst()
                    .orElseThrow();
        }
    }
}
