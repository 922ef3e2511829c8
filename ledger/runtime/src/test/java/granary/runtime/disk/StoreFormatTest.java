package granary.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.protocol.genesis.Layer;
import granary.protocol.port.DiskDamagedException;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Writes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** A store that another release wrote may only look damaged, so it is kept. */
class StoreFormatTest {
    private static final byte[] KEY = {1};
    private static final int FORMAT_OFFSET = 0;
    private static final int ROCKSDB_VERSION_OFFSET = 4;

    @TempDir
    Path dir;

    @Test
    void aStoreFromBeforeCommitsWereCountedIsUnreadable() throws IOException, RocksDBException {
        RocksDB.loadLibrary();
        try (var options = new Options();
                var db = RocksDB.open(
                        options.setCreateIfMissing(true), dir.resolve("db").toString())) {
            db.put(KEY, KEY);
        }
        Files.write(mark(), ByteBuffer.allocate(16).putLong(1).putLong(~1L).array());

        assertThatThrownBy(this::open).isInstanceOf(UnreadableDataException.class);
    }

    @Test
    void aMarkInANewerFormatIsUnreadable() throws IOException {
        fill();
        raiseInMark(FORMAT_OFFSET);

        assertThatThrownBy(this::open).isInstanceOf(UnreadableDataException.class);
    }

    @Test
    void onlyTheRocksDbThatLastWroteAStoreTakesWhatItCannotReadForDamage() throws IOException {
        fill();
        raiseInMark(ROCKSDB_VERSION_OFFSET);
        Path current = dir.resolve("db/CURRENT");
        String sound = Files.readString(current);
        Files.writeString(current, sound.strip());
        assertThatThrownBy(this::open).isInstanceOf(UnreadableDataException.class);

        Files.writeString(current, sound);
        try (BlockingStore store = open()) {
            assertThat(store.get(KEY)).isEqualTo(KEY);
        }

        Files.writeString(current, Files.readString(current).strip());
        assertThatThrownBy(this::open).isInstanceOf(DiskDamagedException.class);
    }

    @Test
    void aLogOfAnotherRocksDbThatThisOneCannotReplayIsUnreadable() throws IOException {
        fill();
        raiseInMark(ROCKSDB_VERSION_OFFSET);
        for (String log : dir.resolve("db").toFile().list((_, name) -> name.endsWith(".log"))) {
            Files.writeString(dir.resolve("db").resolve(log), "records of a kind that is not known yet");
        }

        assertThatThrownBy(this::open).isInstanceOf(UnreadableDataException.class);
    }

    private void raiseInMark(int offset) throws IOException {
        ByteBuffer mark = ByteBuffer.wrap(Files.readAllBytes(mark()));
        int end = mark.capacity() - Integer.BYTES;
        var crc = new CRC32C();
        crc.update(mark.putInt(offset, mark.getInt(offset) + 1).array(), 0, end);
        Files.write(mark(), mark.putInt(end, (int) crc.getValue()).array());
    }

    private Path mark() {
        return dir.resolve("db").resolve(SyncWatermark.FILE);
    }

    private void fill() {
        try (BlockingStore store = open()) {
            store.apply(List.of(new Writes().put(KEY, KEY)), true);
        }
    }

    private BlockingStore open() {
        try (DataFolder folder = DataFolder.hold(dir, Layer.STORAGE)) {
            return folder.open();
        }
    }
}
