package granary.runtime.link;

import static granary.runtime.Loopback.await;
import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.codec.LayoutWriter;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.protocol.wire.Wire;
import granary.runtime.Loopback;
import granary.runtime.Probe;
import granary.runtime.monitor.MetricsRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** While a step of a handshake waits for its thread, Netty keeps all that the socket gives it. */
class UnprovenInputTest extends LinksFixture implements LinkListener {
    private static final int FLOOD_BYTES = 2 << 20;

    private final EventLoopGroup loops = Transport.eventLoops("node", 1);
    private final AtomicInteger stepsAllowed = new AtomicInteger();
    private final BlockingQueue<Runnable> waitingSteps = new LinkedBlockingQueue<>();
    private final BlockingQueue<Channel> accepted = new LinkedBlockingQueue<>();
    private final BlockingQueue<Message> received = new LinkedBlockingQueue<>();
    private final AtomicLong readBytes = new AtomicLong();
    private Links links;

    @BeforeEach
    void listen() throws IOException {
        links = new Links(
                loops.next(), net.genesis, Loopback.key(STORE), this::step, this::watch, new MetricsRegistry(), this);
        var seat = net.genesis.seat(STORE);
        links.listen(STORE, new InetSocketAddress(seat.host(), seat.port()));
        loops.execute(() -> links.open(_ -> false));
    }

    @AfterEach
    void stop() {
        loops.submit(links::close).syncUninterruptibly();
        var _ = loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }

    @Test
    void aStrangerThatFloodsBehindItsHelloIsHardlyRead() throws Exception {
        SSLEngine stranger = SSLContext.getDefault().createSSLEngine();
        stranger.setUseClientMode(true);
        var hello = ByteBuffer.allocate(stranger.getSession().getPacketBufferSize());
        stranger.wrap(ByteBuffer.allocate(0), hello);
        try (Socket socket = net.socketTo(STORE)) {
            socket.getOutputStream().write(Arrays.copyOf(hello.array(), hello.position()));
            Probe.next(waitingSteps);

            assertThat(bytesReadOf(new byte[FLOOD_BYTES], socket)).isLessThan(128 << 10);
        }
    }

    /** A dialer finishes its handshake first, and sends at once. */
    @Test
    void whatANodeSendsBeforeItsProofIsCheckedArrivesAfterwards() throws Exception {
        stepsAllowed.set(1);
        try (Socket socket = bareLink(Loopback.key(NodeId.storage(1)))) {
            Runnable check = Probe.next(waitingSteps);
            byte[] frame =
                    new LayoutWriter().sized(Wire.encode(submit(1 << 20))).toArray();
            assertThat(bytesReadOf(frame, socket)).isLessThan(128 << 10);

            stepsAllowed.set(Integer.MAX_VALUE);
            check.run();

            assertThat(Probe.next(received)).isEqualTo(submit(1 << 20));
        }
    }

    /** Returns once the node has read it all, or has stopped reading. */
    private long bytesReadOf(byte[] bytes, Socket socket) {
        Channel channel = Probe.next(accepted);
        Thread.startVirtualThread(() -> {
            try {
                socket.getOutputStream().write(bytes);
            } catch (IOException _) {
                // The test has ended.
            }
        });
        await(() -> readBytes.get() >= bytes.length || !channel.config().isAutoRead());
        // Each of these makes the loop look at its sockets again.
        for (int round = 0; round < 100; round++) {
            loops.schedule(() -> {}, 0, TimeUnit.NANOSECONDS).syncUninterruptibly();
        }
        return readBytes.get();
    }

    private void step(Runnable step) {
        if (stepsAllowed.getAndDecrement() > 0) {
            Thread.startVirtualThread(step);
        } else {
            waitingSteps.add(step);
        }
    }

    private void watch(Channel channel) {
        accepted.add(channel);
        channel.pipeline().addLast(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object bytes) {
                readBytes.addAndGet(((ByteBuf) bytes).readableBytes());
                context.fireChannelRead(bytes);
            }
        });
    }

    @Override
    public void connected(Peer peer) {}

    @Override
    public void disconnected(Peer peer) {}

    @Override
    public void received(Peer sender, Message message) {
        received.add(message);
    }
}
