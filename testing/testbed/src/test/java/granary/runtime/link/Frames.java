package granary.runtime.link;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Lets the fuzzer, which is in another package, at the frame reader. */
public final class Frames {
    private Frames() {}

    /** The whole frames of a stream that arrives so many bytes at a time. */
    public static List<byte[]> of(byte[] stream, int cut) {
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
