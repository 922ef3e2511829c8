package granary.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.genesis.Layer;
import granary.protocol.port.Disk;
import granary.protocol.port.DiskDamagedException;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Writes;
import granary.runtime.Loopback;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.BuiltinComparator;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

class RocksStoreTest {
    private static final int RECORDS = 100;

    @TempDir
    Path dir;

    @Test
    void rangesAreHalfOpenAndUnsigned() {
        try (BlockingStore store = open()) {
            var writes = new Writes();
            IntStream.of(1, 2, 127, 128, 200, 255).forEach(number -> writes.put(key(number), key(number)));
            store.apply(
                    List.of(writes, new Writes().deleteRange(key(2), key(127)).delete(key(255))), false);

            assertThat(store.scan(key(1), key(200), 10)).containsExactly(entry(1), entry(127), entry(128));
            assertThat(store.scan(key(2), key(255), 2)).containsExactly(entry(127), entry(128));
            assertThat(store.last(key(0), key(200))).isEqualTo(entry(128));
            assertThat(store.last(key(2), key(127))).isNull();
            assertThat(store.scan(key(200), key(1), 10)).isEmpty();
            assertThat(store.get(key(255))).isNull();
        }
    }

    @Test
    void aTornTailThatWasNeverSyncedIsNotDamage() throws IOException {
        fill();
        Path log = onlyFile(".log");
        long syncedBytes = Files.size(log);
        try (var file = new RandomAccessFile(log.toFile(), "rw")) {
            byte[] startOfARecord = new byte[50];
            file.readFully(startOfARecord);
            file.seek(syncedBytes);
            file.write(startOfARecord);
        }
        try (BlockingStore store = open()) {
            assertThat(store.scan(key(0), key(255), 1000)).hasSize(RECORDS);
        }
    }

    @Test
    void aFlippedBitAnywhereInTheLogIsDamage() throws IOException {
        for (double place : new double[] {0, 0.5, 0.999}) {
            Folders.delete(dir.resolve("db"));
            fill();
            flip(onlyFile(".log"), place);
            assertThatThrownBy(this::open).isInstanceOf(DiskDamagedException.class);
        }
    }

    @Test
    void aLogThatHasLostSyncedRecordsIsDamage() throws IOException {
        fill();
        try (var file = new RandomAccessFile(onlyFile(".log").toFile(), "rw")) {
            file.setLength(file.length() - 10);
        }
        assertThatThrownBy(this::open).isInstanceOf(DiskDamagedException.class);
        assertThatThrownBy(this::open).as("at the next start too").isInstanceOf(DiskDamagedException.class);
    }

    @Test
    void aBlockOfZerosInTheLogIsDamage() throws IOException {
        fill();
        try (var file = new RandomAccessFile(onlyFile(".log").toFile(), "rw")) {
            file.seek(2 * 32768);
            file.write(new byte[32768]);
        }
        assertThatThrownBy(this::open).isInstanceOf(DiskDamagedException.class);
    }

    @Test
    void anyMissingFileOfDataIsDamage() throws IOException {
        for (String suffix : List.of(".log", ".sst", ".blob", "CURRENT")) {
            Folders.delete(dir.resolve("db"));
            fill();
            if (!suffix.equals(".log")) {
                open().close();
            }
            Files.delete(onlyFile(suffix));
            assertThatThrownBy(this::readEverything, suffix).isInstanceOf(DiskDamagedException.class);
        }
    }

    @Test
    void rotInALargeValueIsDamageAndNeverAShortScan() throws IOException {
        fill();
        open().close();
        flip(onlyFile(".blob"), 0.505);
        assertThatThrownBy(this::readEverything).isInstanceOf(DiskDamagedException.class);
    }

    @Test
    void aTableInANewerFormatIsNotDamageAndIsKept() throws IOException {
        fill();
        open().close();
        Path table = onlyFile(".sst");
        byte[] sound = Files.readAllBytes(table);
        byte[] newer = sound.clone();
        // A table ends with four bytes of format version, lowest first, and a magic number of eight.
        newer[newer.length - 12] = 99;
        Files.write(table, newer);

        assertThatThrownBy(this::readEverything).isInstanceOf(UnreadableDataException.class);

        Files.write(table, sound);
        try (BlockingStore store = open()) {
            assertThat(store.scan(key(0), key(255), 1000)).hasSize(RECORDS);
        }
    }

    @Test
    void aDatabaseMadeWithOtherOptionsIsNeitherDamageNorAFailingDisk() throws RocksDBException {
        RocksDB.loadLibrary();
        try (var options = new Options();
                var _ = RocksDB.open(
                        options.setCreateIfMissing(true).setComparator(BuiltinComparator.REVERSE_BYTEWISE_COMPARATOR),
                        dir.resolve("db").toString())) {
            assertThat(dir.resolve("db/CURRENT")).exists();
        }
        assertThatThrownBy(this::open).isInstanceOf(UnreadableDataException.class);
    }

    @Test
    void rotInATableOrInTheListOfFilesIsDamage() throws IOException {
        for (String name : List.of(".sst", "MANIFEST")) {
            Folders.delete(dir.resolve("db"));
            fill();
            open().close();
            flip(onlyFile(name), 0.1);
            assertThatThrownBy(this::readEverything, name).isInstanceOf(DiskDamagedException.class);
        }
    }

    @Test
    void aFileThatWasCutShortIsDamage() throws IOException {
        for (String name : List.of(".sst", ".blob")) {
            Folders.delete(dir.resolve("db"));
            fill();
            open().close();
            try (var file = new RandomAccessFile(onlyFile(name).toFile(), "rw")) {
                file.setLength(file.length() / 2);
            }
            assertThatThrownBy(this::readEverything, name).isInstanceOf(DiskDamagedException.class);
        }
    }

    @Test
    void spaceOfReplacedValuesIsWonBackThoughEveryFileHoldsSomethingKept() {
        byte[] large = new byte[1 << 20];
        try (BlockingStore store = open()) {
            for (int round = 0; round < 600; round++) {
                byte[] kept = new LayoutWriter().i32(round).toArray();
                store.apply(
                        List.of(new Writes()
                                .put(key(0), new byte[1])
                                .put(kept, new byte[4096])
                                .put(key(100 + round % 20), large)),
                        false);
            }
            Loopback.await(() -> Stream.of(dir.resolve("db").toFile().listFiles())
                            .mapToLong(File::length)
                            .sum()
                    < 400 << 20);
            assertThat(store.scan(new byte[] {0, 0}, key(1), 1000)).hasSize(600);
        }
    }

    @Test
    void spaceOfShortLivedValuesComesBackThoughMostOfTheDiskIsKept() {
        byte[] large = new byte[1 << 20];
        try (BlockingStore store = open()) {
            for (int round = 0; round < 300; round++) {
                store.apply(
                        List.of(new Writes()
                                .put(new LayoutWriter().u8(1).i32(round).toArray(), new byte[2 << 20])
                                .put(shortLived(round), large)
                                .deleteRange(shortLived(0), shortLived(Math.max(0, round - 5)))),
                        false);
            }
            Loopback.await(() -> Stream.of(dir.resolve("db").toFile().listFiles())
                            .mapToLong(File::length)
                            .sum()
                    < 750 << 20);
        }
    }

    @Test
    void shortLivedKeysSortAfterTheOthersAndSurviveARestart() {
        try (BlockingStore store = open()) {
            store.apply(
                    List.of(new Writes()
                            .put(shortLived(1), key(7))
                            .put(shortLived(2), key(8))
                            .put(key(3), key(9))),
                    true);
        }
        try (BlockingStore store = open()) {
            assertThat(store.scan(key(1), shortLived(9), 2))
                    .extracting(entry -> entry.value().array())
                    .containsExactly(key(9), key(7));
            assertThat(store.last(key(1), shortLived(9)).value().array()).isEqualTo(key(8));
            assertThat(store.last(key(1), shortLived(1)).value().array()).isEqualTo(key(9));

            store.apply(List.of(new Writes().deleteRange(key(1), shortLived(2))), false);

            assertThat(store.scan(key(1), shortLived(9), 9)).hasSize(1);
            assertThat(store.get(shortLived(2))).isEqualTo(key(8));
        }
    }

    @Test
    void aDatabaseWhoseCreationWasCutShortIsEmptyAndNotUnreadable() throws IOException, RocksDBException {
        RocksDB.loadLibrary();
        try (var options = new Options()) {
            RocksDB.open(options.setCreateIfMissing(true), dir.resolve("db").toString())
                    .close();
        }
        try (BlockingStore store = RocksStore.openToRead(dir.resolve("db"))) {
            assertThat(store.scan(key(0), shortLived(9), 9)).isEmpty();
        }
        open().close();
    }

    @Test
    void noOldLogIsKeptForOneColumnFamily() {
        try (BlockingStore store = open()) {
            store.apply(List.of(new Writes().put(shortLived(1), key(7))), true);
            for (int round = 0; round < 40; round++) {
                store.apply(List.of(new Writes().put(key(round), new byte[1 << 20])), false);
            }
            Loopback.await(() -> dir.resolve("db").toFile().list((_, name) -> name.endsWith(".log")).length == 1);
        }
    }

    @Test
    void aReadAfterClosingFailsAndDoesNotCrashTheProcess() {
        BlockingStore store = open();
        store.close();
        assertThatThrownBy(() -> store.get(key(1))).isInstanceOf(DiskFailedException.class);
    }

    private static byte[] shortLived(int number) {
        return new LayoutWriter().u8(Writes.SHORT_LIVED).i32(number).toArray();
    }

    private BlockingStore open() {
        try (DataFolder folder = DataFolder.hold(dir, Layer.STORAGE)) {
            return folder.open();
        }
    }

    /** Leaves everything in the log. The next opening moves it to tables. */
    private void fill() {
        try (BlockingStore store = open()) {
            IntStream.range(0, RECORDS)
                    .forEach(number -> store.apply(List.of(new Writes().put(key(number), new byte[3000])), true));
        }
    }

    private void readEverything() {
        try (BlockingStore store = open()) {
            store.scan(key(0), key(255), 1000);
        }
    }

    private Path onlyFile(String part) throws IOException {
        try (Stream<Path> files = Files.list(dir.resolve("db"))) {
            List<Path> found = files.filter(
                            file -> file.getFileName().toString().contains(part))
                    .toList();
            assertThat(found).hasSize(1);
            return found.getFirst();
        }
    }

    private static void flip(Path file, double place) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[(int) (place * bytes.length)] ^= 1;
        Files.write(file, bytes);
    }

    private static byte[] key(int number) {
        return new byte[] {(byte) number};
    }

    private static Disk.Entry entry(int number) {
        return new Disk.Entry(Bytes.wrap(key(number)), Bytes.wrap(key(number)));
    }
}
