package granary.runtime.link;

import granary.protocol.port.Network;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * The bounded queue of frames that wait to be sent to one peer. Only one write is in progress on the socket at a time, and
 * a large frame takes several writes, which keeps native memory small.
 */
final class SendQueue {
    private static final int FULL_BYTES = Network.MAX_MESSAGE_BYTES;
    private static final int ROOMY_BYTES = FULL_BYTES / 4;
    /** Roughly what the heap spends on a queued frame besides its content. */
    private static final int FRAME_OVERHEAD_BYTES = 32;

    private final Channel channel;
    private final PeerQuota quota;
    private final Queue<byte[]> frames = new ArrayDeque<>();
    private @Nullable TlsRecords records;
    private long heldBytes;
    private int takenOfFirst;
    private boolean writing;

    SendQueue(Channel channel, PeerQuota quota) {
        this.channel = channel;
        this.quota = quota;
    }

    /** Frames wait until this is called. */
    void open(TlsRecords out) {
        records = out;
        flush();
    }

    long heldBytes() {
        return heldBytes;
    }

    boolean isEmpty() {
        return frames.isEmpty();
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

    /** Writes until no frame is left, or goes on by itself when the socket has room again. */
    void flush() {
        while (records != null && !writing && !frames.isEmpty()) {
            ByteBuffer buffer = records.emptyBuffer();
            long held = fill(buffer);
            writing = true;
            try {
                ChannelFuture rest = records.send(buffer.flip());
                if (rest == null || rest.isSuccess()) {
                    written(held, true);
                } else {
                    rest.addListener(write -> {
                        written(held, write.isSuccess());
                        flush();
                    });
                }
            } catch (SSLException _) {
                written(held, false);
            }
        }
    }

    void clear() {
        frames.forEach(frame -> release(frame.length + FRAME_OVERHEAD_BYTES));
        frames.clear();
    }

    /** Fills the buffer, and returns the bytes that were reserved for the frames that are now copied in full. */
    private long fill(ByteBuffer buffer) {
        long held = 0;
        while (!frames.isEmpty() && buffer.remaining() > Integer.BYTES) {
            byte[] frame = frames.element();
            if (takenOfFirst == 0) {
                buffer.putInt(frame.length);
            }
            int bytes = Math.min(frame.length - takenOfFirst, buffer.remaining());
            buffer.put(frame, takenOfFirst, bytes);
            takenOfFirst += bytes;
            if (takenOfFirst == frame.length) {
                held += frames.remove().length + FRAME_OVERHEAD_BYTES;
                takenOfFirst = 0;
            }
        }
        return held;
    }

    /** Nothing follows a write that failed. */
    private void written(long bytes, boolean succeeded) {
        writing = !succeeded;
        release(bytes);
        if (!succeeded) {
            Link.abort(channel);
        }
    }

    private void release(long bytes) {
        heldBytes -= bytes;
        quota.release(bytes);
    }
}
