package granary.runtime.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.port.Network;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class FrameReaderTest {
    @Property(tries = 200)
    void framesSurviveAnyCuttingOfTheStream(@ForAll List<byte[]> frames, @ForAll @IntRange(min = 1, max = 40) int cut) {
        var stream = new LayoutWriter();
        frames.forEach(stream::sized);
        assertThat(read(stream.toArray(), cut)).containsExactlyElementsOf(frames);
    }

    @Property(tries = 200)
    void anyBytesGiveFramesOrAVerdict(@ForAll byte[] stream, @ForAll @IntRange(min = 1, max = 40) int cut) {
        try {
            assertThat(read(stream, cut)).allMatch(frame -> frame.length < stream.length);
        } catch (MalformedException verdict) {
            assertThat(verdict).hasMessageContaining("too large");
        }
    }

    @Test
    void aMembersUnfinishedFramesAreBoundedTogether() {
        var quota = new PeerQuota(_ -> {});
        byte[] unfinished = new LayoutWriter()
                .i32(Network.MAX_MESSAGE_BYTES)
                .raw(new byte[Network.MAX_MESSAGE_BYTES - 1])
                .toArray();
        Runnable another =
                () -> new FrameReader(Network.MAX_MESSAGE_BYTES, quota).next(Unpooled.wrappedBuffer(unfinished));
        IntStream.range(0, 4).forEach(_ -> another.run());
        assertThatThrownBy(another::run).isInstanceOf(MalformedException.class);
    }

    private static List<byte[]> read(byte[] stream, int cut) {
        var reader = new FrameReader(1 << 16, new PeerQuota(_ -> {}));
        var frames = new ArrayList<byte[]>();
        for (int from = 0; from < stream.length; from += cut) {
            ByteBuf part = Unpooled.wrappedBuffer(stream, from, Math.min(cut, stream.length - from));
            while (part.isReadable()) {
                Optional.ofNullable(reader.next(part)).ifPresent(frames::add);
            }
        }
        return frames;
    }
}
