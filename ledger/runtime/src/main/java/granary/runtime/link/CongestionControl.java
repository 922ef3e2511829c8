package granary.runtime.link;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has one node's links to other machines use BBR. A block is a sudden burst on a quiet link, and after a few losses Linux's
 * usual CUBIC takes several round trips to send one. See journal/link-records.md.
 */
final class CongestionControl {
    private static final Logger LOG = LoggerFactory.getLogger(CongestionControl.class);
    private static final int IPPROTO_TCP = 6;
    private static final int TCP_CONGESTION = 13;

    private boolean hasWarned;

    void choose(Channel channel) {
        boolean isDistant = channel.remoteAddress() instanceof InetSocketAddress remote
                && !remote.getAddress().isLoopbackAddress();
        if (isDistant && !ask(channel, "bbr") && !hasWarned) {
            hasWarned = true;
            LOG.warn("this system does not let the node use BBR, so large blocks may travel slowly."
                    + " See \"Install\" in docs/operations.md");
        }
    }

    /** Returns whether the socket now uses the algorithm. */
    static boolean ask(Channel channel, String algorithm) {
        if (!(channel instanceof UnixChannel unix && unix.fd() instanceof Socket socket)) {
            return false;
        }
        try {
            socket.setRawOpt(
                    IPPROTO_TCP, TCP_CONGESTION, ByteBuffer.wrap(algorithm.getBytes(StandardCharsets.US_ASCII)));
            return true;
        } catch (IOException | ChannelException _) {
            return false;
        }
    }
}
