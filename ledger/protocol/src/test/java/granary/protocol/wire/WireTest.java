package granary.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.protocol.Samples;
import granary.protocol.chain.BlockHeader;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.message.ExecutionMessage;
import granary.protocol.message.Message;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WireTest {
    @Test
    void everyMessageComesBackAsItWasSent() {
        for (Message message : Samples.messages()) {
            assertThat(Wire.decode(Wire.encode(message))).isEqualTo(message);
        }
    }

    @Test
    void thereIsASampleOfEveryKind() {
        List<Class<?>> kinds = kindsOf(Message.class).toList();

        assertThat(Samples.messages().stream().<Class<?>>map(Message::getClass)).containsAll(kinds);
    }

    @Test
    void aTruncatedFrameIsMalformed() {
        for (Message message : Samples.messages()) {
            byte[] frame = Wire.encode(message);
            for (int length = 0; length < frame.length; length++) {
                byte[] truncated = Arrays.copyOf(frame, length);
                assertThatThrownBy(() -> Wire.decode(truncated)).isInstanceOf(MalformedException.class);
            }
        }
    }

    @Test
    void aHeaderWithANumberThatNoBlockCanHaveIsMalformed() {
        for (long wild : new long[] {-1, 1L << 60, Long.MAX_VALUE, Long.MIN_VALUE}) {
            for (BlockHeader header : List.of(
                    new BlockHeader(wild, 1, 1, Hash.ZERO, 1, Hash.ZERO),
                    new BlockHeader(1, wild, 1, Hash.ZERO, 1, Hash.ZERO),
                    new BlockHeader(1, 1, wild, Hash.ZERO, 1, Hash.ZERO),
                    new BlockHeader(1, 1, 1, Hash.ZERO, wild, Hash.ZERO))) {
                byte[] frame = Wire.encode(new ExecutionMessage.Echoed(header));

                assertThatThrownBy(() -> Wire.decode(frame)).isInstanceOf(MalformedException.class);
            }
        }
    }

    private static Stream<Class<?>> kindsOf(Class<?> type) {
        return type.isSealed()
                ? Arrays.stream(type.getPermittedSubclasses()).flatMap(WireTest::kindsOf)
                : Stream.of(type);
    }
}
