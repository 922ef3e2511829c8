package granary.protocol.rows;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import granary.protocol.port.ImmutableFiles;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowFileTest {
    private static final Hash LABEL = new Hash(1, 2, 3, 4);

    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();

    /** The counts lie around those at which the tree gains a level. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 128, 129, 16_384, 16_385, 40_000})
    void findsEveryRowAndNoOther(int count) {
        write(count);
        RowFile file = open(LABEL, -1);

        for (int number = 0; number <= 2 * count; number++) {
            assertThat(file.frameAt(key(number)).get(key(number))).isEqualTo(number % 2 == 1 ? key(~number) : null);
        }
        assertThat(RowFrame.scan(file::frameAt, new byte[0], key(-1), Integer.MAX_VALUE))
                .hasSize(count);
        assertThat(RowFrame.scan(file::frameAt, key(251), key(261), 100)).hasSize(Math.clamp(count - 125, 0, 5));
    }

    @Test
    void damageCostsOnlyTheRowsOfItsFrame() {
        write(1000);
        RowFile file = open(LABEL, 2000);

        assertThat(file.frameAt(key(301)).isSound()).isFalse();
        assertThat(RowFrame.scan(file::frameAt, key(0), key(-1), Integer.MAX_VALUE))
                .hasSize(1000 - 128);
    }

    @Test
    void aFileWithAnotherLabelIsDamagedThroughoutAndNotEmpty() {
        write(10);

        assertThat(open(Hash.ZERO, -1).frameAt(key(1)).isSound()).isFalse();
        assertThat(RowFile.of(null, LABEL).frameAt(key(1)).isSound()).isFalse();
    }

    private static byte[] key(int number) {
        return new LayoutWriter().i32(number).toArray();
    }

    private void write(int count) {
        var writer = new RowFileWriter(new ImmutableFiles.Draft() {
            @Override
            public void append(byte[] more) {
                bytes.writeBytes(more);
            }

            @Override
            public ImmutableFiles.Reader sync() {
                return reader(-1);
            }

            @Override
            public void publish() {}

            @Override
            public void discard() {}
        });
        IntStream.range(0, count).map(row -> 2 * row + 1).forEach(number -> writer.add(key(number), key(~number)));
        writer.finish(LABEL);
    }

    private RowFile open(Hash label, long damagedOffset) {
        return RowFile.of(reader(damagedOffset), label);
    }

    private ImmutableFiles.Reader reader(long damagedOffset) {
        byte[] all = bytes.toByteArray();
        return new ImmutableFiles.Reader() {
            @Override
            public long length() {
                return all.length;
            }

            @Override
            public byte @Nullable [] read(long offset, int length) {
                boolean damaged = offset <= damagedOffset && damagedOffset < offset + length;
                return damaged ? null : Arrays.copyOfRange(all, (int) offset, (int) offset + length);
            }

            @Override
            public void close() {}
        };
    }
}
