package granary.runtime.link;

import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Peer;
import io.netty.handler.ssl.SslHandler;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.util.concurrent.Executor;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.TrustManager;

/** Mutual TLS 1.3 for one key in one network, with a single choice of everything. */
final class Tls {
    private static final long HANDSHAKE_MILLIS = 20_000;

    static {
        HandshakeProvider.install();
    }

    private final SSLContext context;
    private final PinnedKeys pinned;
    private final String protocol;
    private final Executor handshakes;

    Tls(Genesis genesis, Signer signer, Executor handshakes) {
        this.handshakes = handshakes;
        pinned = new PinnedKeys(genesis);
        protocol = "granary/" + Genesis.PROTOCOL_VERSION + "/" + genesis.network();
        try {
            context = SSLContext.getInstance("TLSv1.3");
            context.init(new KeyManager[] {new OwnKey(signer)}, new TrustManager[] {pinned}, null);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("this Java cannot speak TLS 1.3 with Ed25519", e);
        }
        // No session is ever resumed, and TLS issues no ticket that would outlast a week.
        context.getServerSessionContext().setSessionTimeout(Integer.MAX_VALUE);
        context.getServerSessionContext().setSessionCacheSize(1);
        context.getClientSessionContext().setSessionCacheSize(1);
    }

    SslHandler handler(boolean dialing) {
        SSLEngine engine = context.createSSLEngine();
        engine.setUseClientMode(dialing);
        engine.setSSLParameters(parameters());
        var handler = new SslHandler(engine, handshakes);
        handler.setHandshakeTimeoutMillis(HANDSHAKE_MILLIS);
        return handler;
    }

    /** Whose key the finished handshake proved. */
    Peer peerOf(SSLEngine engine) throws SSLPeerUnverifiedException, CertificateException {
        if (!protocol.equals(engine.getApplicationProtocol())) {
            throw new SSLPeerUnverifiedException("it did not name this network");
        }
        return pinned.ownerOf(engine.getSession().getPeerCertificates());
    }

    private SSLParameters parameters() {
        var parameters = new SSLParameters(new String[] {"TLS_AES_128_GCM_SHA256"}, new String[] {"TLSv1.3"});
        parameters.setNeedClientAuth(true);
        parameters.setSignatureSchemes(new String[] {"ed25519"});
        parameters.setNamedGroups(new String[] {HandshakeProvider.GROUP});
        parameters.setApplicationProtocols(new String[] {protocol});
        return parameters;
    }
}
