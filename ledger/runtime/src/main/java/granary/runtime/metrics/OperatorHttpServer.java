package granary.runtime.metrics;

import granary.runtime.link.Transport;
import granary.runtime.monitor.ThrottledLog;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The HTTP server for a node's metrics, health and readiness. Until the first request, it costs one sleeping thread.
 */
public final class OperatorHttpServer implements AutoCloseable {
    public static final String LOOPBACK = "127.0.0.1";

    /** Unless it is told otherwise, a node serves its operator this far above its port in genesis. */
    public static final int USUAL_OFFSET = 6000;

    /** This gauge gives the port on which the server can be reached over loopback, or 0 if there is none. */
    public static final String PORT_METRIC = "metrics_port";

    static final int MAX_CONNECTIONS = 32;
    private static final long CONNECTION_SECONDS = 10;
    private static final long RETRY_SECONDS = 5;

    private final EventLoopGroup loops = Transport.eventLoops("operator", 1);
    private final EventLoop loop = loops.next();
    private final ThrottledLog log = new ThrottledLog(LoggerFactory.getLogger(OperatorHttpServer.class));
    private final Deque<Channel> connections = new ArrayDeque<>();
    private final ObservedNode node;
    private final InetSocketAddress address;
    private @Nullable OperatorEndpoints pages;
    private @Nullable Channel listener;
    private boolean closed;

    private OperatorHttpServer(ObservedNode node, InetSocketAddress address) {
        this.node = node;
        this.address = address;
    }

    public static int usualPort(int nodePort) {
        return nodePort + USUAL_OFFSET <= 0xffff ? nodePort + USUAL_OFFSET : nodePort - USUAL_OFFSET;
    }

    /** Returns at once. A port that is taken is tried again, since the ledger needs the node more than its metrics. */
    public static OperatorHttpServer open(ObservedNode node, InetSocketAddress address) {
        var port = new OperatorHttpServer(node, address);
        port.loop.execute(port::bind);
        return port;
    }

    /** The port closes first, since a loop that is shutting down cannot take a connection that it has just accepted. */
    @Override
    public void close() {
        if (!loop.isShuttingDown()) {
            loop.submit(this::stopListening).awaitUninterruptibly(1, TimeUnit.SECONDS);
        }
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private void stopListening() {
        closed = true;
        if (listener != null) {
            var _ = listener.close();
        }
    }

    private void bind() {
        if (closed) {
            return;
        }
        listener = Transport.listening(loop, this::accept)
                .option(ChannelOption.AUTO_READ, true)
                // A pool would keep megabytes for this thread.
                .childOption(ChannelOption.ALLOCATOR, UnpooledByteBufAllocator.DEFAULT)
                .bind(address)
                .addListener(bound -> {
                    node.metrics().gauge(PORT_METRIC, bound.isSuccess() && isOnLoopback() ? address.getPort() : 0);
                    if (!bound.isSuccess() && !closed) {
                        retryAfter(bound.cause());
                    }
                })
                .channel();
    }

    private boolean isOnLoopback() {
        return address.getAddress().isAnyLocalAddress()
                || address.getAddress().getHostAddress().equals(LOOPBACK);
    }

    private void retryAfter(Throwable cause) {
        log.warn(
                "bind",
                () ->
                        "no metrics are served, since %s:%d cannot be used (%s). Free that port, or set 'metrics' in node.toml"
                                .formatted(address.getHostString(), address.getPort(), cause.getMessage()));
        var _ = loop.schedule(this::bind, RETRY_SECONDS, TimeUnit.SECONDS);
    }

    /** At the limit the oldest connection is closed, so idle connections cannot keep a scraper out. */
    private void accept(Channel channel) {
        if (connections.size() == MAX_CONNECTIONS) {
            var _ = connections.remove().close();
        }
        connections.add(channel);
        var deadline = loop.schedule(
                () -> {
                    var _ = channel.close();
                },
                CONNECTION_SECONDS,
                TimeUnit.SECONDS);
        channel.closeFuture().addListener(_ -> {
            deadline.cancel(false);
            connections.remove(channel);
        });
        if (pages == null) {
            pages = new OperatorEndpoints(node, loop);
        }
        OperatorHttpHandler.begin(channel, pages);
    }
}
