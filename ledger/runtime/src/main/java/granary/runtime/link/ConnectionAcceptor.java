package granary.runtime.link;

import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.NodeId;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Accepts connections on a node's listening socket, and bounds those that have not yet authenticated. */
final class ConnectionAcceptor {
    static final int MAX_HANDSHAKES = 512;

    private final Links links;
    /** The unauthenticated connections, oldest first, each with its source address. */
    private final Map<Channel, InetAddress> unproven = new LinkedHashMap<>();

    private final Channel socket;

    /** Blocks until the port is bound. */
    ConnectionAcceptor(Links links, NodeId self, InetSocketAddress address) throws IOException {
        this.links = links;
        ChannelFuture binding =
                Transport.listening(links.loop(), this::accept).bind(address).awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new IOException(
                    "%s cannot listen on %s:%d. Is the port in use, perhaps by this very node? If the address is not this machine's, set 'listen'. (%s)"
                            .formatted(
                                    self,
                                    address.getHostString(),
                                    address.getPort(),
                                    binding.cause().getMessage()),
                    binding.cause());
        }
        socket = binding.channel();
    }

    void open() {
        socket.config().setAutoRead(true);
    }

    void close() {
        var _ = socket.close();
    }

    /**
     * Closes the unauthenticated connections. A dialer finishes its handshake first, so it may already treat one of
     * them as a live link.
     */
    void dropUnproven() {
        List.copyOf(unproven.keySet()).forEach(Link::abort);
    }

    private void accept(Channel channel) {
        if (!(channel.remoteAddress() instanceof InetSocketAddress from)) {
            Link.abort(channel);
            return;
        }
        if (unproven.size() >= MAX_HANDSHAKES) {
            makeRoom();
        }
        unproven.put(channel, from.getAddress());
        channel.closeFuture().addListener(_ -> unproven.remove(channel));
        Consumer<PublicKey> proved = key -> {
            unproven.remove(channel);
            links.admit(key, channel, Link.Origin.ACCEPTED);
        };
        Handshake.begin(
                channel,
                links,
                links.tls().listening(channel.alloc()),
                proved,
                reason -> refused(from.getAddress(), reason));
    }

    /**
     * Evicts the oldest handshake of the address that has the most. Refusing new connections instead would let an
     * attacker block the port with idle ones.
     */
    private void makeRoom() {
        var countByAddress = new HashMap<InetAddress, Integer>();
        unproven.values().forEach(address -> countByAddress.merge(address, 1, Integer::sum));
        InetAddress busiest = Collections.max(countByAddress.entrySet(), Map.Entry.comparingByValue())
                .getKey();
        Channel oldest = unproven.entrySet().stream()
                .filter(entry -> entry.getValue().equals(busiest))
                .findFirst()
                .orElseThrow()
                .getKey();
        unproven.remove(oldest);
        Link.abort(oldest);
        refused(busiest, "it has too many unfinished handshakes");
    }

    private void refused(InetAddress from, String reason) {
        links.warn(
                LinkFailure.REFUSED_CONNECTIONS,
                () -> "refused a connection from " + from.getHostAddress() + ": " + reason);
    }
}
