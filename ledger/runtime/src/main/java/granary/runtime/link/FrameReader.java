package granary.runtime.link;

import granary.protocol.codec.MalformedException;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Splits one peer's byte stream into length-prefixed frames. It allocates in proportion to the bytes that have arrived,
 * and never by the announced length alone.
 */
final class FrameReader {
    private static final byte[] NOTHING = {};

    private final PeerQuota quota;
    private int maxFrameBytes;
    private int lengthBytesRead;
    private int length;
    private byte[] frame = NOTHING;
    private int filled;

    FrameReader(int maxFrameBytes, PeerQuota quota) {
        this.maxFrameBytes = maxFrameBytes;
        this.quota = quota;
    }

    void setMaxFrameBytes(int bytes) {
        maxFrameBytes = bytes;
    }

    /**
     * Reads as far as the end of the next frame, and returns null if it has not all come. It throws if the frame is too
     * large.
     */
    byte @Nullable [] next(ByteBuf in) {
        if (lengthBytesRead == 0 && in.readableBytes() >= Integer.BYTES) {
            length = in.readInt();
            lengthBytesRead = Integer.BYTES;
        }
        for (; lengthBytesRead < Integer.BYTES; lengthBytesRead++) {
            if (!in.isReadable()) {
                return null;
            }
            length = length << 8 | in.readUnsignedByte();
        }
        MalformedException.require(length >= 0 && length <= maxFrameBytes, "it sent a frame that is too large");
        int arrived = Math.min(in.readableBytes(), length - filled);
        makeRoom(filled + arrived);
        in.readBytes(frame, filled, arrived);
        filled += arrived;
        if (filled < length) {
            return null;
        }
        byte[] whole = frame;
        clear();
        return whole;
    }

    void clear() {
        quota.release(frame.length);
        frame = NOTHING;
        lengthBytesRead = 0;
        length = 0;
        filled = 0;
    }

    private void makeRoom(int bytes) {
        if (bytes > frame.length) {
            int capacity = Math.min(length, 4 * bytes);
            MalformedException.require(quota.tryHold(capacity - frame.length), "it has too much in transit");
            frame = Arrays.copyOf(frame, capacity);
        }
    }
}
