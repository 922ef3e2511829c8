package granary.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.Layer;
import granary.protocol.port.Disk;
import granary.protocol.port.DiskDamagedException;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Writes;
import granary.testkit.Slow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Harms each file of a store in which every write was confirmed. The store must then give all of its data, or say that
 * it is damaged. {@code -Dgranary.sweepOffsets=5000} makes the sweep dense.
 */
@Slow
class DamageSweepTest {
    private static final int OFFSETS = Integer.getInteger("granary.sweepOffsets", 10);
    private static final int SECTOR = 512;

    @TempDir
    Path dir;

    private final Random random = new Random(1);
    private final List<String> wrong = new ArrayList<>();
    private Map<String, byte[]> sound;
    private List<Disk.Entry> confirmed;
    private int damaged;

    enum Harm {
        FLIP,
        CUT,
        ZERO_THE_REST,
        ZERO_A_SECTOR;

        byte[] at(int offset, byte[] sound) {
            byte[] bytes = Arrays.copyOf(sound, this == CUT ? offset : sound.length);
            switch (this) {
                case FLIP -> bytes[offset] ^= (byte) (1 << offset % 8);
                case CUT -> {}
                case ZERO_THE_REST -> Arrays.fill(bytes, offset, bytes.length, (byte) 0);
                case ZERO_A_SECTOR -> Arrays.fill(bytes, offset, Math.min(offset + SECTOR, bytes.length), (byte) 0);
            }
            return bytes;
        }
    }

    /** Both column families get tables and blobs from a compaction and from a replay, and the log has two blocks. */
    @BeforeEach
    void fill() throws IOException {
        try (BlockingStore store = open()) {
            write(store, 0, 4);
            store.compact();
            write(store, 4, 8);
        }
        try (BlockingStore store = open()) {
            write(store, 8, 20);
            confirmed = everythingIn(store);
        }
        sound = files();
        assertThat(confirmed).hasSize(3 * 20 - 19);
        assertThat(String.join(" ", sound.keySet())).contains(".sst", ".blob", ".log", "MANIFEST", "CURRENT", "SYNCED");
    }

    @ParameterizedTest
    @EnumSource
    void harmAtAnyOffsetLeavesWholeDataOrIsFound(Harm harm) throws IOException {
        for (Map.Entry<String, byte[]> file : sound.entrySet()) {
            for (int offset : offsetsIn(file.getValue().length)) {
                byte[] harmed = harm.at(offset, file.getValue());
                restore();
                Files.write(dir.resolve("db").resolve(file.getKey()), harmed);
                judge(file.getKey() + " at " + offset + " of " + file.getValue().length, file.getKey(), harmed);
            }
        }
        assertThat(wrong).isEmpty();
        assertThat(damaged).isPositive();
    }

    /** A header has a checksum of four bytes, a length of two, and the record's kind. Blocks have 32 KiB. */
    @Test
    @Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aFlipOfAnyBitInTheKindOfARecordIsFound() throws IOException {
        for (Map.Entry<String, byte[]> file : sound.entrySet()) {
            byte[] bytes = file.getValue();
            if (file.getKey().endsWith(".log") || file.getKey().startsWith("MANIFEST")) {
                int secondKind = 7 + Byte.toUnsignedInt(bytes[4]) + (Byte.toUnsignedInt(bytes[5]) << 8) + 6;
                for (int offset : IntStream.of(6, secondKind, (32 << 10) + 6)
                        .filter(at -> at < bytes.length)
                        .toArray()) {
                    for (int bit = 0; bit < Byte.SIZE; bit++) {
                        byte[] harmed = bytes.clone();
                        harmed[offset] ^= (byte) (1 << bit);
                        restore();
                        Files.write(dir.resolve("db").resolve(file.getKey()), harmed);
                        judge(file.getKey() + " at " + offset + ", bit " + bit, file.getKey(), harmed);
                    }
                }
            }
        }
        assertThat(wrong).isEmpty();
        assertThat(damaged).isPositive();
    }

    @Test
    @Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void garbageThatCoversTheStartOfABlockIsFound() throws IOException {
        String log = sound.keySet().stream()
                .filter(name -> name.endsWith(".log") && sound.get(name).length > (32 << 10) + SECTOR)
                .findFirst()
                .orElseThrow();
        byte[] harmed = sound.get(log).clone();
        Arrays.fill(harmed, (32 << 10) - SECTOR, (32 << 10) + SECTOR, (byte) 5);
        Files.write(dir.resolve("db").resolve(log), harmed);

        judge("garbage", log, harmed);

        assertThat(wrong).isEmpty();
        assertThat(damaged).isOne();
    }

    @Test
    void theLossOfAnyFileOrOfTheMarkWithAnyOtherIsFoundOrHarmless() throws IOException {
        for (String name : sound.keySet()) {
            for (List<String> lost : List.of(List.of(name), List.of(name, SyncWatermark.FILE))) {
                restore();
                for (String each : lost) {
                    Files.deleteIfExists(dir.resolve("db").resolve(each));
                }
                judge("without " + lost, name, sound.get(name));
            }
        }
        assertThat(wrong).isEmpty();
        assertThat(damaged).isPositive();
    }

    private void judge(String harm, String name, byte[] content) throws IOException {
        Map<String, byte[]> before = files();
        boolean opened = false;
        boolean skimmed = false;
        try (BlockingStore store = open()) {
            opened = true;
            assertThat(rowsSkimmedIn(store)).as(harm).isEqualTo(confirmed.size());
            skimmed = true;
            if (!everythingIn(store).equals(confirmed)) {
                wrong.add(harm + " opens with other data");
            }
        } catch (DiskDamagedException _) {
            damaged++;
            if (skimmed) {
                wrong.add(harm + " is missed by the scrubber");
            }
        } catch (UnreadableDataException | DiskFailedException e) {
            if (!(e instanceof UnreadableDataException && declaresAnotherFormat(name, content))) {
                wrong.add(harm + " is not taken for damage: " + e);
            }
        }
        if (!opened) {
            assertThat(files()).as(harm + " changed nothing").containsExactlyEntriesOf(before);
        }
    }

    private static int rowsSkimmedIn(BlockingStore store) {
        byte[] end = {-1, -1};
        int rows = 0;
        for (byte[] key = {0}; !Arrays.equals(key, end); ) {
            Disk.Skimmed read = store.skim(key, end, 7, 10_000);
            rows += read.rows();
            key = read.next().array();
        }
        return rows;
    }

    /** A table ends with four bytes of format version and a magic number of eight. A newer release changes just those four. */
    private boolean declaresAnotherFormat(String name, byte[] content) {
        byte[] was = sound.get(name);
        int end = was.length;
        return name.endsWith(".sst")
                && content.length == end
                && Arrays.equals(content, end - 8, end, was, end - 8, end)
                && !Arrays.equals(content, end - 12, end - 8, was, end - 12, end - 8);
    }

    private int[] offsetsIn(int length) {
        return IntStream.concat(
                        IntStream.range(0, OFFSETS).map(step -> (int) ((long) step * length / OFFSETS)),
                        IntStream.of(length - 1))
                .filter(offset -> offset >= 0 && offset < length)
                .distinct()
                .toArray();
    }

    /** Each commit adds a small value and a large one, and replaces the one short-lived value. */
    private void write(BlockingStore store, int first, int end) {
        for (int number = first; number < end; number++) {
            byte[] large = new byte[2100];
            random.nextBytes(large);
            byte[] shortLived = {(byte) Writes.SHORT_LIVED, (byte) number};
            store.apply(
                    List.of(new Writes()
                            .put(new byte[] {1, (byte) number}, Arrays.copyOf(large, 20))
                            .put(new byte[] {2, (byte) number}, large)
                            .deleteRange(new byte[] {(byte) Writes.SHORT_LIVED}, shortLived)
                            .put(shortLived, large)),
                    true);
        }
    }

    private static List<Disk.Entry> everythingIn(BlockingStore store) {
        return store.scan(new byte[] {0}, new byte[] {(byte) 0xff}, 1000);
    }

    private Map<String, byte[]> files() throws IOException {
        var files = new TreeMap<String, byte[]>();
        try (Stream<Path> paths = Files.list(dir.resolve("db"))) {
            for (Path path : paths.toList()) {
                files.put(path.getFileName().toString(), Files.readAllBytes(path));
            }
        }
        return files;
    }

    private void restore() throws IOException {
        Folders.delete(dir.resolve("db"));
        Path database = Files.createDirectory(dir.resolve("db"));
        for (Map.Entry<String, byte[]> file : sound.entrySet()) {
            Files.write(database.resolve(file.getKey()), file.getValue());
        }
    }

    private BlockingStore open() {
        try (DataFolder folder = DataFolder.hold(dir, Layer.STORAGE)) {
            return folder.open();
        }
    }
}
