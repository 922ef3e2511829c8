package granary.runtime.link;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.OpenSsl;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.function.Consumer;
import jdk.net.ExtendedSocketOptions;

/** Creates Netty's event loops and TCP sockets, with epoll where it is available and NIO elsewhere. */
public final class Transport {
    private static final boolean EPOLL = Epoll.isAvailable();
    /** A message may take four seconds, so this and the probes must allow eight for an answer. */
    private static final int CONNECT_MILLIS = 10_000;

    private static final int BACKLOG = 1024;
    private static final int PROBE_AFTER_SECONDS = 1;
    private static final int PROBE_EVERY_SECONDS = 1;
    private static final int PROBES = 9;
    private static final int DEAD_AFTER_MILLIS = 1000 * (PROBE_AFTER_SECONDS + PROBES * PROBE_EVERY_SECONDS);

    private Transport() {}

    /** Loads the native code for sockets and TLS. */
    public static void preload() {
        var _ = OpenSsl.isAvailable();
    }

    /** Computes the tables from which the JDK makes a key for TLS. */
    public static void preloadKeyGenerator() {
        var _ = LinkKey.newPair();
    }

    public static EventLoopGroup eventLoops(String name, int threads) {
        return new MultiThreadIoEventLoopGroup(
                threads,
                new DefaultThreadFactory(name, true),
                EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    }

    static Bootstrap dialing(EventLoop loop, Consumer<Channel> opened) {
        return new Bootstrap()
                .group(loop)
                .channelFactory(() -> EPOLL ? new EpollSocketChannel() : new NioSocketChannel())
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS)
                .handler(initializer(opened));
    }

    /** Accepts nothing until its channel is told to read. */
    public static ServerBootstrap listening(EventLoop loop, Consumer<Channel> accepted) {
        return new ServerBootstrap()
                .group(loop)
                .channelFactory(() -> EPOLL ? new EpollServerSocketChannel() : new NioServerSocketChannel())
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.SO_BACKLOG, BACKLOG)
                .option(ChannelOption.AUTO_READ, false)
                .childHandler(initializer(accepted));
    }

    /** TCP keepalive finds a dead machine sooner than {@link LinkLiveness} does, and without waking the process. */
    static void tune(Channel channel) {
        ChannelConfig config = channel.config();
        // Netty's default costs a fifth more for each message, in a node that runs mostly unoptimised code.
        config.setAllocator(PooledByteBufAllocator.DEFAULT);
        config.setRecvByteBufAllocator(new ReadBuffers());
        config.setOption(ChannelOption.TCP_NODELAY, true);
        config.setOption(ChannelOption.SO_KEEPALIVE, true);
        if (EPOLL) {
            config.setOption(EpollChannelOption.TCP_KEEPIDLE, PROBE_AFTER_SECONDS);
            config.setOption(EpollChannelOption.TCP_KEEPINTVL, PROBE_EVERY_SECONDS);
            config.setOption(EpollChannelOption.TCP_USER_TIMEOUT, DEAD_AFTER_MILLIS);
        } else {
            config.setOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE), PROBE_AFTER_SECONDS);
            config.setOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL), PROBE_EVERY_SECONDS);
            config.setOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPCOUNT), PROBES);
        }
    }

    private static ChannelHandler initializer(Consumer<Channel> initialize) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                initialize.accept(channel);
            }
        };
    }
}
