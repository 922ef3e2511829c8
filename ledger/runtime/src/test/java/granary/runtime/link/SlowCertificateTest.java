package granary.runtime.link;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.codec.LayoutWriter;
import granary.runtime.Loopback;
import granary.runtime.Probe;
import granary.testkit.Slow;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.PemX509Certificate;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import javax.security.auth.x500.X500Principal;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;

/**
 * Java parses nested sequences of indefinite length in quadratic time, so a certificate of 90 KB takes it up to a
 * second. It does so on the one thread for handshakes, and holds a lock that the main thread needs to close the link.
 * The test counts the processor time of those two threads, which a busy machine does not stretch.
 */
@Slow
class SlowCertificateTest extends LinksFixture {
    private static final int STRANGERS = 300;
    private static final int DEPTH = 22_500;
    private static final int SEQUENCE = 0x30;

    @Test
    void strangersWithCertificatesThatAreSlowToParseNeitherKeepAMemberOutNorStopTheMachine() throws Exception {
        Probe store = net.start(STORE).nextIncarnation();
        net.client(1, STORE);
        var generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        KeyPair key = generator.generateKeyPair();
        var strangers = new ArrayList<SslContext>();
        for (int i = 0; i < STRANGERS; i++) {
            strangers.add(SslContextBuilder.forClient()
                    .sslProvider(SslProvider.OPENSSL)
                    .keyManager(new OneCertificate(key.getPrivate(), slowCertificate(key, i)))
                    .trustManager(InsecureTrustManagerFactory.INSTANCE)
                    .endpointIdentificationAlgorithm(null)
                    .build());
        }
        List<Thread> handshakers = Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().startsWith("handshake-"))
                .toList();
        assertThat(handshakers).isNotEmpty();
        long handshakesBefore = processorMillis(handshakers);
        List<Thread> main = List.of(store.ask(Thread::currentThread));
        LongSupplier worked = () -> processorMillis(main) + processorMillis(handshakers);
        var lastTick = new AtomicLong(worked.getAsLong());
        var longestGap = new AtomicLong();
        Runnable tick = () -> {
            long now = worked.getAsLong();
            longestGap.accumulateAndGet(now - lastTick.getAndSet(now), Math::max);
        };
        store.run(() -> store.host.clock().every(10, tick));

        EventLoopGroup loops = Transport.eventLoops("strangers", 1);
        try {
            var ended = new AtomicInteger();
            for (SslContext stranger : strangers) {
                Transport.dialing(loops.next(), channel -> shakeHands(stranger, channel))
                        .connect(
                                net.genesis.seat(STORE).host(),
                                net.genesis.seat(STORE).port())
                        .channel()
                        .closeFuture()
                        .addListener(_ -> ended.incrementAndGet());
            }
            net.client(0, STORE);
            Loopback.await(() -> ended.get() == STRANGERS);
            store.ask(() -> {
                tick.run();
                return store;
            });

            var softly = new SoftAssertions();
            softly.assertThat(processorMillis(handshakers) - handshakesBefore)
                    .as("the work on all the handshakes, behind which a member waits for its link, in ms")
                    .isLessThan(10_000);
            softly.assertThat(longestGap.get())
                    .as("the longest that the machine had no turn, in ms of work")
                    .isLessThan(2000);
            softly.assertAll();
        } finally {
            var _ = loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        }
    }

    private static long processorMillis(List<Thread> threads) {
        ThreadMXBean clocks = ManagementFactory.getThreadMXBean();
        return threads.stream()
                .mapToLong(thread -> Math.max(0, clocks.getThreadCpuTime(thread.threadId())) / 1_000_000)
                .sum();
    }

    private static void shakeHands(SslContext stranger, Channel channel) {
        var tls = stranger.newHandler(channel.alloc());
        tls.setHandshakeTimeoutMillis(0);
        channel.pipeline().addLast(tls, new ChannelInboundHandlerAdapter() {
            @Override
            public void exceptionCaught(ChannelHandlerContext context, Throwable refused) {
                var _ = context.close();
            }
        });
    }

    /** Each is different, since Java remembers the certificates that it has parsed. */
    private static X509Certificate slowCertificate(KeyPair key, int number) {
        byte[] ed25519 = hex("300506032b6570");
        byte[] name = new X500Principal("CN=stranger " + number).getEncoded();
        byte[] nested = hex("3080".repeat(DEPTH) + "0500" + "0000".repeat(DEPTH));
        byte[] policies = der(SEQUENCE, hex("0603551d20"), der(0x04, nested));
        byte[] time = der(0x17, "700101000000Z".getBytes(StandardCharsets.US_ASCII));
        byte[] body = der(
                SEQUENCE,
                hex("a003020102020101"),
                ed25519,
                name,
                der(SEQUENCE, time, time),
                name,
                key.getPublic().getEncoded(),
                der(0xa3, der(SEQUENCE, policies)));
        String text = Base64.getMimeEncoder().encodeToString(der(SEQUENCE, body, ed25519, der(0x03, new byte[65])));
        return PemX509Certificate.valueOf(("-----BEGIN CERTIFICATE-----\n" + text + "\n-----END CERTIFICATE-----\n")
                .getBytes(StandardCharsets.US_ASCII));
    }

    private static byte[] hex(String digits) {
        return HexFormat.of().parseHex(digits);
    }

    private static byte[] der(int tag, byte[]... parts) {
        int length = Arrays.stream(parts).mapToInt(part -> part.length).sum();
        var out = new LayoutWriter().u8(tag);
        if (length < 0x80) {
            out.u8(length);
        } else {
            out.u8(0x83).u8(length >> 16).u16(length & 0xffff);
        }
        Arrays.stream(parts).forEach(out::raw);
        return out.toArray();
    }

    /** Hands the certificate to the TLS library as it is, so that this side never parses it. */
    private static final class OneCertificate extends X509ExtendedKeyManager {
        private final PrivateKey key;
        private final X509Certificate certificate;

        OneCertificate(PrivateKey key, X509Certificate certificate) {
            this.key = key;
            this.certificate = certificate;
        }

        @Override
        public String chooseEngineClientAlias(String[] types, Principal[] issuers, SSLEngine engine) {
            return "only";
        }

        @Override
        public X509Certificate[] getCertificateChain(String alias) {
            return new X509Certificate[] {certificate};
        }

        @Override
        public PrivateKey getPrivateKey(String alias) {
            return key;
        }

        @Override
        public String chooseClientAlias(String[] types, Principal[] issuers, Socket socket) {
            return "only";
        }

        @Override
        public String[] getClientAliases(String type, Principal[] issuers) {
            return new String[] {"only"};
        }

        @Override
        public String chooseServerAlias(String type, Principal[] issuers, Socket socket) {
            return null;
        }

        @Override
        public String[] getServerAliases(String type, Principal[] issuers) {
            return null;
        }
    }
}
