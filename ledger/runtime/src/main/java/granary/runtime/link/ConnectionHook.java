package granary.runtime.link;

import io.netty.channel.Channel;

/**
 * A hook that sees each new connection of one node or client, on its event loop, before TLS does. A handler that it
 * adds lies next to the socket.
 */
public interface ConnectionHook {
    ConnectionHook NONE = _ -> {};

    void opened(Channel channel);
}
