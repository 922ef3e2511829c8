package granary.runtime.link;

import granary.protocol.port.Network;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The bounded queue of frames that wait to be sent to one peer. Only one write is in progress on the socket at a time:
 * TLS takes a 16 KB buffer for even the smallest, so a queue of writes to a peer that does not read would be a hundred
 * times its nominal size. A large frame takes several writes, which keeps native memory small.
 */
final class SendQueue {
    private static final int FULL_BYTES = Network.MAX_MESSAGE_BYTES;
    private static final int ROOMY_BYTES = FULL_BYTES / 4;
    private static final int WRITE_BYTES = 128 << 10;
    /** Roughly what the heap spends on a queued frame besides its content. */
    private static final int FRAME_OVERHEAD_BYTES = 32;

    private final Channel channel;
    private final PeerQuota quota;
    private final Queue<byte[]> frames = new ArrayDeque<>();
    private long heldBytes;
    private int takenOfFirst;
    private boolean writing;

    SendQueue(Channel channel, PeerQuota quota) {
        this.channel = channel;
        this.quota = quota;
    }

    long heldBytes() {
        return heldBytes;
    }

    boolean hasRoom() {
        return heldBytes < ROOMY_BYTES && quota.isMostlyFree();
    }

    /** Returns false if the frame was dropped. */
    boolean offer(byte[] frame) {
        int bytes = frame.length + FRAME_OVERHEAD_BYTES;
        if (heldBytes >= FULL_BYTES || !quota.tryHold(bytes)) {
            return false;
        }
        heldBytes += bytes;
        frames.add(frame);
        return true;
    }

    void flush() {
        if (writing || frames.isEmpty()) {
            return;
        }
        ByteBuf buffer = channel.alloc().ioBuffer((int) Math.min(heldBytes, WRITE_BYTES));
        long held = fill(buffer);
        writing = true;
        channel.writeAndFlush(buffer).addListener(write -> written(held, write.isSuccess()));
    }

    void clear() {
        frames.forEach(frame -> release(frame.length + FRAME_OVERHEAD_BYTES));
        frames.clear();
    }

    /** Fills the buffer, and returns the bytes that were reserved for the frames that are now copied in full. */
    private long fill(ByteBuf buffer) {
        long held = 0;
        while (!frames.isEmpty() && buffer.writableBytes() > Integer.BYTES) {
            byte[] frame = frames.element();
            if (takenOfFirst == 0) {
                buffer.writeInt(frame.length);
            }
            int bytes = Math.min(frame.length - takenOfFirst, buffer.writableBytes());
            buffer.writeBytes(frame, takenOfFirst, bytes);
            takenOfFirst += bytes;
            if (takenOfFirst == frame.length) {
                held += frames.remove().length + FRAME_OVERHEAD_BYTES;
                takenOfFirst = 0;
            }
        }
        return held;
    }

    private void written(long bytes, boolean succeeded) {
        writing = false;
        release(bytes);
        if (succeeded) {
            flush();
        } else {
            Link.abort(channel);
        }
    }

    private void release(long bytes) {
        heldBytes -= bytes;
        quota.release(bytes);
    }
}
