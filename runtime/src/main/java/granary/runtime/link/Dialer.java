package granary.runtime.link;

import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Seat;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Keeps a link to one node open, and reconnects with exponential backoff whenever it is down. */
final class Dialer {
    private static final long FIRST_WAIT_MILLIS = 50;
    private static final long LONGEST_WAIT_MILLIS = 800;
    /** A link that ends sooner was probably refused, and does not reset the backoff. */
    private static final long SOUND_LINK_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Links links;
    private final NodeId node;
    private final Seat seat;
    private final Bootstrap bootstrap;
    private long waitMillis = FIRST_WAIT_MILLIS;

    Dialer(Links links, NodeId node, Seat seat) {
        this.links = links;
        this.node = node;
        this.seat = seat;
        bootstrap = Transport.dialing(links.loop(), _ -> {}).disableResolver();
    }

    void dial() {
        if (NetUtil.isValidIpV4Address(seat.host()) || NetUtil.isValidIpV6Address(seat.host())) {
            connect(new InetSocketAddress(seat.host(), seat.port()));
        } else {
            // Looking up a name blocks.
            Thread.startVirtualThread(() -> {
                var address = new InetSocketAddress(seat.host(), seat.port());
                try {
                    links.loop().execute(() -> connect(address));
                } catch (RejectedExecutionException _) {
                    // The links were closed meanwhile.
                }
            });
        }
    }

    private void connect(InetSocketAddress address) {
        if (links.isClosed()) {
            return;
        }
        ChannelFuture attempt = bootstrap.connect(address);
        attempt.addListener(_ -> {
            if (attempt.isSuccess()) {
                shakeHands(attempt.channel());
            } else {
                dialLater();
            }
        });
    }

    private void shakeHands(Channel channel) {
        long connectedNanos = System.nanoTime();
        channel.closeFuture().addListener(_ -> {
            if (System.nanoTime() - connectedNanos > SOUND_LINK_NANOS) {
                waitMillis = FIRST_WAIT_MILLIS;
            }
            dialLater();
        });
        Handshake.begin(
                channel,
                links,
                links.tls().dialing(node, channel.alloc()),
                peer -> links.admit(peer, channel),
                this::complain);
    }

    private void complain(String reason) {
        links.warn(
                LinkFailure.FAILED_DIALS,
                () -> "no link to " + node + " at " + seat.host() + ":" + seat.port() + ": " + reason);
    }

    private void dialLater() {
        if (!links.isClosed()) {
            long spreadMillis = ThreadLocalRandom.current().nextLong(waitMillis / 2, waitMillis);
            var _ = links.loop().schedule(this::dial, spreadMillis, TimeUnit.MILLISECONDS);
            waitMillis = Math.min(2 * waitMillis, LONGEST_WAIT_MILLIS);
        }
    }
}
