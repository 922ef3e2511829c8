package granary.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.codec.LayoutWriter;
import granary.protocol.genesis.Layer;
import granary.protocol.port.Writes;
import granary.runtime.Loopback;
import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RangeReclaimerTest {
    private static final int TOTAL_BYTES = 48 << 20;

    @TempDir
    Path dir;

    /** Large values lie in blob files, and small ones in tables. */
    @ParameterizedTest
    @ValueSource(ints = {1024, 8192})
    void theSpaceOfADeletedRangeComesBackWithNoFurtherWrite(int valueBytes) {
        int count = TOTAL_BYTES / valueBytes;
        try (DataFolder folder = DataFolder.hold(dir, Layer.STORAGE);
                BlockingStore store = folder.open()) {
            store.apply(List.of(new Writes().put(new byte[] {0, 9}, new byte[valueBytes])), false);
            IntStream.range(0, count)
                    .forEach(number ->
                            store.apply(List.of(new Writes().put(key(number), new byte[valueBytes])), false));
            store.apply(List.of(new Writes().deleteRange(key(count / 8), key(count))), true);
            assertThat(bytesOnDisk()).isGreaterThan(TOTAL_BYTES / 2);

            store.reclaim(key(count / 8), key(count));

            Loopback.await(() -> bytesOnDisk() < TOTAL_BYTES / 3);
            assertThat(store.scan(key(0), key(count), count)).hasSize(count / 8);
        }
    }

    private long bytesOnDisk() {
        return Stream.of(Objects.requireNonNull(dir.resolve("db").toFile().listFiles()))
                .mapToLong(File::length)
                .sum();
    }

    private static byte[] key(int number) {
        return new LayoutWriter().u8(1).i32(number).toArray();
    }
}
