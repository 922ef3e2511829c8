package granary.runtime.link;

import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.membership.Roster;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolConfig.SelectedListenerFailureBehavior;
import io.netty.handler.ssl.ApplicationProtocolConfig.SelectorFailureBehavior;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslCachingX509KeyManagerFactory;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** Sets up mutual TLS 1.3 for one key in one network, with BoringSSL where it loads and the JDK's TLS elsewhere. */
final class Tls {
    static final long HANDSHAKE_MILLIS = 20_000;

    /**
     * Raise this when a release cannot work with the last one's nodes or clients. The protocol's version is in the
     * network's hash, and so never changes. Revision 1 was that of 0.2.0, whose payers know no payment keys.
     */
    private static final int REVISION = 2;

    /** Both ends prefer the protocol with this ending, which has {@link LinkSignal}s. Release 0.4 knows only the plain one. */
    static final String WITH_SIGNALS = "+signals";

    /** A connection with this ending only shows that a node can be reached, and never becomes a link. */
    private static final String CALL_BACK = "+call-back";

    private final Map<Optional<PublicKey>, SslContext> dialing = new HashMap<>();
    private final LinkKey own;
    private final KeyManagerFactory keys;
    private final SslContext listening;
    private final PinnedKeys pinned;
    private final String protocol;
    private final Executor handshakes;
    private @Nullable SslContext callingBack;

    Tls(Supplier<Roster> roster, Signer signer, Executor handshakes) {
        Epoch epoch = roster.get().directory().epoch();
        this.handshakes = handshakes;
        pinned = new PinnedKeys(roster);
        protocol = protocolOf(epoch);
        try {
            own = LinkKey.vouchedForBy(signer, epoch.network());
            keys = managerOf(own);
        } catch (GeneralSecurityException | IOException e) {
            throw new IllegalStateException("this Java cannot make a key for TLS", e);
        }
        listening = finish(SslContextBuilder.forServer(keys), pinned, WITH_SIGNALS, "", CALL_BACK);
    }

    static String protocolOf(Epoch epoch) {
        return "granary/" + ProtocolVersions.FIRST + "." + REVISION + "/" + epoch.network();
    }

    /** All contexts share this. Given the bare key, Netty would encrypt it into a new key store for each, in 9 ms. */
    private static KeyManagerFactory managerOf(LinkKey key) throws GeneralSecurityException, IOException {
        char[] noPassword = {};
        KeyStore store = KeyStore.getInstance("PKCS12");
        store.load(null, null);
        store.setKeyEntry("link", key.secret(), noPassword, new Certificate[] {key.certificate()});
        var manager = new OpenSslCachingX509KeyManagerFactory(KeyManagerFactory.getInstance("SunX509"));
        manager.init(store, noPassword);
        return manager;
    }

    Certificate certificate() {
        return own.certificate();
    }

    /** Returns a handler that completes a handshake with no known node but this one, or with any if it is null. */
    SslHandler dialing(@Nullable PublicKey node, ByteBufAllocator buffers) {
        SslContext context = dialing.computeIfAbsent(
                Optional.ofNullable(node),
                _ -> finish(SslContextBuilder.forClient().keyManager(keys), pinned.only(node), WITH_SIGNALS, ""));
        return handler(context, buffers);
    }

    SslHandler callingBack(ByteBufAllocator buffers) {
        if (callingBack == null) {
            callingBack = finish(SslContextBuilder.forClient().keyManager(keys), pinned.only(null), CALL_BACK);
        }
        return handler(callingBack, buffers);
    }

    void forgetAllBut(Set<PublicKey> nodes) {
        dialing.keySet().removeIf(key -> key.isPresent() && !nodes.contains(key.get()));
    }

    SslHandler listening(ByteBufAllocator buffers) {
        return handler(listening, buffers);
    }

    /** The handler is not told the peer's address, so it never offers to resume a session. */
    private SslHandler handler(SslContext context, ByteBufAllocator buffers) {
        SslHandler handler = context.newHandler(buffers, handshakes);
        handler.setHandshakeTimeoutMillis(HANDSHAKE_MILLIS);
        return handler;
    }

    /** Returns the key that the finished handshake authenticated. */
    PublicKey keyOf(SslHandler handler) throws SSLPeerUnverifiedException, CertificateException {
        PinnedKeys trusted = handler.engine().getUseClientMode() ? pinned.only(null) : pinned;
        return trusted.ownerOf(handler.engine().getSession().getPeerCertificates());
    }

    /** Whether both ends named the same link. A peer whose certificate is for this network can differ only in its release. */
    boolean isAgreed(SslHandler handler) {
        return protocol.equals(handler.applicationProtocol()) || hasSignals(handler);
    }

    boolean hasSignals(SslHandler handler) {
        return (protocol + WITH_SIGNALS).equals(handler.applicationProtocol());
    }

    boolean isCallBack(SslHandler handler) {
        return (protocol + CALL_BACK).equals(handler.applicationProtocol());
    }

    /** The connection's handshake must have succeeded. */
    static Certificate peerCertificateOf(Channel channel) {
        try {
            return channel.pipeline()
                    .get(SslHandler.class)
                    .engine()
                    .getSession()
                    .getPeerCertificates()[0];
        } catch (SSLPeerUnverifiedException e) {
            throw new IllegalStateException("a proven connection has no certificate", e);
        }
    }

    private SslContext finish(SslContextBuilder builder, PinnedKeys trusted, String... endings) {
        builder.sslProvider(OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK)
                .protocols("TLSv1.3")
                .clientAuth(ClientAuth.REQUIRE)
                .trustManager(trusted)
                .option(OpenSslContextOption.MAX_CERTIFICATE_LIST_BYTES, 2 * PinnedKeys.MAX_CERTIFICATE_BYTES)
                .endpointIdentificationAlgorithm(null)
                .sessionCacheSize(1)
                .applicationProtocolConfig(new ApplicationProtocolConfig(
                        ApplicationProtocolConfig.Protocol.ALPN,
                        SelectorFailureBehavior.NO_ADVERTISE,
                        SelectedListenerFailureBehavior.ACCEPT,
                        Stream.of(endings).map(protocol::concat).toList()));
        try {
            return builder.build();
        } catch (SSLException e) {
            throw new IllegalStateException("this Java cannot speak TLS 1.3", e);
        }
    }
}
