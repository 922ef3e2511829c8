package granary.runtime.link;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ClientMessage.Submit;
import granary.runtime.Loopback;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Random;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A fresh network on loopback for each test, and ways to reach its storage node that keep no rules. */
@Timeout(180)
abstract class LinksFixture {
    static final NodeId STORE = NodeId.storage(0);

    Loopback net;

    @BeforeEach
    void create(@TempDir Path dir) {
        net = new Loopback(dir);
    }

    @AfterEach
    void close() {
        net.close();
    }

    /** The first member's link, with nothing behind it to keep the rules. */
    SSLSocket bareLink() throws Exception {
        return bareLink(Loopback.member(0));
    }

    SSLSocket bareLink(Signer key) throws Exception {
        LinkKey link = linkKeyOf(key);
        SSLSocket socket = bareTls(link);
        if (net.genesis.members().stream().anyMatch(member -> member.clientKey().equals(key.publicKey()))) {
            socket.getOutputStream().write(proof(key, link, challengeOn(socket)));
        }
        return socket;
    }

    LinkKey linkKeyOf(Signer key) throws GeneralSecurityException {
        return LinkKey.vouchedForBy(key, net.genesis.network());
    }

    static Hash challengeOn(SSLSocket socket) throws IOException {
        return LayoutReader.decode(socket.getInputStream().readNBytes(Hash.BYTES), Hash::read);
    }

    byte[] proof(Signer key, LinkKey link, Hash challenge) {
        return LinkProof.sign(net.genesis, key, link.certificate(), List.of(challenge))
                .encode();
    }

    SSLSocket bareTls(LinkKey key) throws Exception {
        return bareTls(key, Tls.protocolOf(net.genesis));
    }

    SSLSocket bareTls(LinkKey key, String protocol) throws Exception {
        var built = SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .keyManager(key.secret(), key.certificate())
                .trustManager(new PinnedKeys(() -> Loopback.rosterOf(net.genesis)))
                .build();
        SSLContext context = ((JdkSslContext) built).context();
        var socket = (SSLSocket) context.getSocketFactory().createSocket(net.socketTo(STORE), null, 0, true);
        SSLParameters parameters = socket.getSSLParameters();
        parameters.setApplicationProtocols(new String[] {protocol});
        socket.setSSLParameters(parameters);
        socket.startHandshake();
        return socket;
    }

    static Submit submit(int bytes) {
        byte[] content = new byte[bytes];
        new Random(bytes).nextBytes(content);
        return new Submit(List.of(Bytes.wrap(content)));
    }
}
