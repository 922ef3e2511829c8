package granary.runtime.link;

import io.netty.channel.Channel;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Writes to a channel's socket at once, past Netty's queue, promises and pool. Use it only on the channel's event loop,
 * and only while no write waits in that queue.
 */
public final class SocketWriter {
    private final Channel channel;
    private final @Nullable Socket socket;

    public SocketWriter(Channel channel) {
        this.channel = channel;
        socket = channel instanceof UnixChannel unix && unix.fd() instanceof Socket own ? own : null;
    }

    /**
     * Takes from a direct buffer as much as the socket has room for. It takes nothing if the socket is not a native one, or has
     * failed. The caller gives the rest to the channel, which then reports the failure.
     */
    public void writeSome(ByteBuffer bytes) {
        // The number of a closed socket may already be another's.
        if (socket != null && channel.isActive()) {
            try {
                bytes.position(bytes.position() + socket.send(bytes, bytes.position(), bytes.limit()));
            } catch (IOException _) {
                // The channel's own write meets the same error.
            }
        }
    }
}
