package granary.runtime.link;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.crypto.Hash;
import granary.runtime.Loopback;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import javax.net.ssl.SSLException;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Our end, on either engine and in either role, against Netty's handler on either engine. */
class TlsRecordsTest {
    enum Engine {
        OPENSSL,
        JDK
    }

    @Property(tries = 200)
    void bytesSurviveAnyCuttingAndATakeoverInMidRecord(
            @ForAll Engine ours, @ForAll Engine theirs, @ForAll boolean dialed, @ForAll long seed) throws Exception {
        var random = new Random(seed);
        try (var pair = new Pair(ours, theirs, dialed)) {
            byte[] sent = pair.theirs.sendSome(random);
            byte[] stream = pair.theirs.written();
            int taken = random.nextInt(stream.length);
            pair.ours.read(Arrays.copyOf(stream, taken), random);
            TlsRecords records = TlsRecords.takeOver(pair.ours.channel.pipeline());
            pair.ours.read(Arrays.copyOfRange(stream, taken, stream.length), random);

            byte[] direct = bytes(random, LoopBuffers.WRITE_BYTES);
            var _ = records.send(records.emptyBuffer().put(direct).flip());
            byte[] throughChannel = pair.ours.sendSome(random);
            pair.theirs.read(pair.ours.written(), random);

            assertThat(pair.ours.failures).isEmpty();
            assertThat(pair.ours.received.toByteArray()).isEqualTo(sent);
            assertThat(pair.theirs.received.toByteArray())
                    .isEqualTo(ByteBufUtil.getBytes(Unpooled.wrappedBuffer(direct, throughChannel)));
        }
    }

    @Property(tries = 300)
    void aDamagedStreamGivesOnlyTrueBytesAndThenFails(@ForAll Engine ours, @ForAll boolean dialed, @ForAll long seed)
            throws Exception {
        var random = new Random(seed);
        try (var pair = new Pair(ours, Engine.OPENSSL, dialed)) {
            TlsRecords.takeOver(pair.ours.channel.pipeline());
            byte[] sent = pair.theirs.sendSome(random);
            byte[] stream = pair.theirs.written();
            // The first record's header is as likely a target as all the rest.
            int at = random.nextInt(random.nextBoolean() ? stream.length : 5);
            stream[at] ^= (byte) random.nextInt(1, 256);
            pair.ours.read(stream, random);
            // A damaged length may have promised more.
            pair.ours.read(new byte[80_000], random);

            byte[] received = pair.ours.received.toByteArray();
            assertThat(received).isEqualTo(Arrays.copyOf(sent, received.length));
            assertThat(pair.ours.failures).isNotEmpty().first().isInstanceOf(SSLException.class);
        }
    }

    @Property
    void thePeerMayChangeKeys(@ForAll Engine ours, @ForAll boolean dialed) throws Exception {
        var random = new Random(1);
        try (var pair = new Pair(ours, Engine.JDK, dialed)) {
            TlsRecords.takeOver(pair.ours.channel.pipeline());
            for (int change = 0; change < 20; change++) {
                pair.theirs.ssl.engine().beginHandshake();
                pair.ours.received.reset();
                pair.theirs.received.reset();
                byte[] there = pair.theirs.sendSome(random);
                pair.ours.read(pair.theirs.written(), random);
                byte[] back = pair.ours.sendSome(random);
                pair.theirs.read(pair.ours.written(), random);

                assertThat(pair.ours.received.toByteArray()).isEqualTo(there);
                assertThat(pair.theirs.received.toByteArray()).isEqualTo(back);
            }
        }
    }

    @Example
    void aFloodOfRequestsForNewKeysEndsTheLink() throws Exception {
        try (var pair = new Pair(Engine.JDK, Engine.JDK, false)) {
            TlsRecords.takeOver(pair.ours.channel.pipeline());
            for (int change = 0; change < 100; change++) {
                pair.theirs.ssl.engine().beginHandshake();
                pair.theirs.channel.writeOutbound(Unpooled.wrappedBuffer(new byte[1]));
            }
            pair.ours.channel.writeInbound(Unpooled.wrappedBuffer(pair.theirs.written()));

            assertThat(pair.ours.failures).singleElement().isInstanceOf(SSLException.class);
        }
    }

    @Property
    void anOrderlyEndIsReported(@ForAll Engine ours, @ForAll boolean dialed) throws Exception {
        try (var pair = new Pair(ours, Engine.OPENSSL, dialed)) {
            TlsRecords.takeOver(pair.ours.channel.pipeline());
            assertThat(pair.ours.wasTold).isFalse();

            var _ = pair.theirs.ssl.closeOutbound();
            pair.ours.read(pair.theirs.written(), new Random(1));

            assertThat(pair.ours.wasTold).isTrue();
        }
    }

    /** Short lengths are as likely as long ones. */
    private static int length(Random random, int most) {
        return 1 + random.nextInt(Math.max(1, most >> random.nextInt(16)));
    }

    private static byte[] bytes(Random random, int most) {
        var bytes = new byte[length(random, most)];
        random.nextBytes(bytes);
        return bytes;
    }

    private static final class Pair implements AutoCloseable {
        final End ours;
        final End theirs;

        Pair(Engine ourEngine, Engine theirEngine, boolean dialed) throws Exception {
            ours = new End(ourEngine, dialed);
            theirs = new End(theirEngine, !dialed);
            var random = new Random(1);
            for (int flight = 0; flight < 4; flight++) {
                ours.read(theirs.written(), random);
                theirs.read(ours.written(), random);
            }
            assertThat(ours.ssl.handshakeFuture().isSuccess()).isTrue();
        }

        @Override
        public void close() {
            ours.channel.finishAndReleaseAll();
            theirs.channel.finishAndReleaseAll();
        }
    }

    private static final class End extends ChannelInboundHandlerAdapter {
        final ByteArrayOutputStream received = new ByteArrayOutputStream();
        final List<Throwable> failures = new ArrayList<>();
        final EmbeddedChannel channel = new EmbeddedChannel();
        final SslHandler ssl;
        boolean wasTold;

        End(Engine engine, boolean dials) throws Exception {
            LinkKey key = LinkKey.vouchedForBy(Loopback.member(0), Hash.ZERO);
            SslContextBuilder builder = dials
                    ? SslContextBuilder.forClient().trustManager(InsecureTrustManagerFactory.INSTANCE)
                    : SslContextBuilder.forServer(key.secret(), key.certificate());
            ssl = builder.sslProvider(SslProvider.valueOf(engine.name()))
                    .protocols("TLSv1.3")
                    .endpointIdentificationAlgorithm(null)
                    .build()
                    .newHandler(channel.alloc());
            channel.pipeline().addLast(ssl, this);
        }

        /** Returns all that it sent. */
        byte[] sendSome(Random random) {
            var sent = new ByteArrayOutputStream();
            for (int writes = random.nextInt(1, 6); writes > 0; writes--) {
                byte[] part = bytes(random, 200_000);
                sent.writeBytes(part);
                channel.writeOutbound(Unpooled.wrappedBuffer(part));
            }
            return sent.toByteArray();
        }

        byte[] written() {
            var stream = new ByteArrayOutputStream();
            for (ByteBuf part = channel.readOutbound(); part != null; part = channel.readOutbound()) {
                stream.writeBytes(ByteBufUtil.getBytes(part));
                part.release();
            }
            return stream.toByteArray();
        }

        void read(byte[] stream, Random random) {
            for (int from = 0; from < stream.length && failures.isEmpty(); ) {
                int length = Math.min(length(random, 150_000), stream.length - from);
                channel.writeInbound(channel.alloc().directBuffer(length).writeBytes(stream, from, length));
                from += length;
            }
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            received.writeBytes(ByteBufUtil.getBytes((ByteBuf) bytes));
            ((ByteBuf) bytes).release();
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            wasTold |= event instanceof SslCloseCompletionEvent end && end.isSuccess();
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            failures.add(cause);
        }
    }
}
