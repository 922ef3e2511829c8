package granary.testbed.bounds;

import granary.runtime.ClientHooks;
import granary.runtime.link.ConnectionHook;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import java.util.concurrent.TimeUnit;

/** Makes each connection of a client stop reading, once it has had time for its handshake. */
final class UnreadConnections implements ClientHooks {
    private static final long HANDSHAKE_SECONDS = 5;

    @Override
    public ConnectionHook connections() {
        return channel -> {
            // Left to grow, the kernel's buffer would take many megabytes off the node's hands.
            channel.config().setOption(ChannelOption.SO_RCVBUF, 16 << 10);
            var _ = channel.eventLoop().schedule(() -> stopReading(channel), HANDSHAKE_SECONDS, TimeUnit.SECONDS);
        };
    }

    private static void stopReading(Channel channel) {
        channel.config().setAutoRead(false);
        channel.pipeline().addFirst(new ChannelOutboundHandlerAdapter() {
            @Override
            public void read(ChannelHandlerContext context) {}
        });
    }
}
