package granary.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.Layer;
import granary.protocol.port.DiskDamagedException;
import granary.protocol.port.Writes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * RocksDB takes a list of files that ends in mid-record for a crash, and goes on from an older one. The log still ends
 * on the last synced write, so only the writes in the middle are gone.
 */
class ManifestDamageTest {
    private static final int RECORDS = 30;

    @TempDir
    Path dir;

    private Path manifest;

    /** Leaves a third of the records in each of two tables, and a third in the log. */
    @BeforeEach
    void fill() throws IOException {
        for (int first = 0; first < RECORDS; first += RECORDS / 3) {
            try (BlockingStore store = open("sound")) {
                for (int number = first; number < first + RECORDS / 3; number++) {
                    store.apply(List.of(new Writes().put(new byte[] {1, (byte) number}, new byte[100])), true);
                }
            }
        }
        try (Stream<Path> files = Files.list(dir.resolve("sound/db"))) {
            manifest = files.filter(file -> file.getFileName().toString().startsWith("MANIFEST"))
                    .findFirst()
                    .orElseThrow();
        }
        assertThat(opensWithAHole(Files.readAllBytes(manifest))).isFalse();
    }

    @Test
    void noFlippedBitInTheListOfFilesLosesSyncedWritesUnnoticed() throws IOException {
        byte[] sound = Files.readAllBytes(manifest);
        var unnoticed = new ArrayList<Integer>();
        for (int place = 0; place < sound.length; place++) {
            byte[] flipped = sound.clone();
            flipped[place] ^= 0x10;
            if (opensWithAHole(flipped)) {
                unnoticed.add(place);
            }
        }
        assertThat(unnoticed)
                .as("bytes where a flipped bit loses synced writes unnoticed")
                .isEmpty();
    }

    @Test
    void noCutInTheListOfFilesLosesSyncedWritesUnnoticed() throws IOException {
        byte[] sound = Files.readAllBytes(manifest);
        int unnoticed = 0;
        for (int length = 0; length < sound.length; length++) {
            unnoticed += opensWithAHole(Arrays.copyOf(sound, length)) ? 1 : 0;
        }
        assertThat(unnoticed)
                .as("of %d lengths, those that lose synced writes unnoticed", sound.length)
                .isZero();
    }

    private boolean opensWithAHole(byte[] listOfFiles) throws IOException {
        Folders.delete(dir.resolve("copy"));
        Path copy = Files.createDirectories(dir.resolve("copy/db"));
        try (Stream<Path> files = Files.list(dir.resolve("sound/db"))) {
            for (Path file : files.toList()) {
                Files.copy(file, copy.resolve(file.getFileName()));
            }
        }
        Files.write(copy.resolve(manifest.getFileName()), listOfFiles);
        try (BlockingStore store = open("copy")) {
            return store.scan(new byte[] {1}, new byte[] {2}, 1000).size() < RECORDS;
        } catch (DiskDamagedException noticed) {
            return false;
        }
    }

    private BlockingStore open(String name) {
        try (DataFolder folder = DataFolder.hold(dir.resolve(name), Layer.STORAGE)) {
            return folder.open();
        }
    }
}
