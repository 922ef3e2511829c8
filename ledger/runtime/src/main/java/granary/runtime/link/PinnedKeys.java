package granary.runtime.link;

import granary.protocol.crypto.Hash;
import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import java.net.Socket;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.HashMap;
import java.util.Map;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;
import org.jspecify.annotations.Nullable;

/**
 * A TLS trust manager that accepts only certificates that a key in genesis has signed for this network, and ignores
 * authorities and dates.
 */
final class PinnedKeys extends X509ExtendedTrustManager {
    /**
     * An honest certificate has under 400 bytes. Java takes quadratic time to parse some, so the length is checked before
     * anything else is read.
     */
    static final int MAX_CERTIFICATE_BYTES = 1024;

    private final Hash network;
    private final Map<PublicKey, Peer> owners;
    private final @Nullable NodeId dialed;

    private PinnedKeys(Hash network, Map<PublicKey, Peer> owners, NodeId dialed) {
        this.network = network;
        this.owners = owners;
        this.dialed = dialed;
    }

    PinnedKeys(Epoch epoch) {
        network = epoch.network();
        owners = new HashMap<>();
        dialed = null;
        epoch.nodes().forEach(node -> owners.put(epoch.seat(node).key(), node));
        for (int member = 0; member < epoch.members().size(); member++) {
            owners.put(epoch.members().get(member).clientKey(), new ClientId(member, 0));
        }
    }

    /**
     * Returns the trust of a dialer, which refuses every other node before it sends its own certificate. Otherwise a faulty
     * node could relay the handshake, and hold a link in the dialer's name at an honest one.
     */
    PinnedKeys only(NodeId node) {
        return new PinnedKeys(network, owners, node);
    }

    /**
     * Returns the peer that signed the certificate for this network. For a client, the connection number is not yet
     * assigned. The network is checked only once TLS has finished, so that both ends can tell their operators.
     */
    Peer ownerOf(Certificate[] chain) throws CertificateException {
        Peer owner = signerOf(chain);
        if (!LinkKey.isFor(network, (X509Certificate) chain[0])) {
            throw new CertificateException("its certificate does not name this network");
        }
        return owner;
    }

    private Peer signerOf(Certificate[] chain) throws CertificateException {
        var certificate = (X509Certificate) chain[0];
        if (certificate.getEncoded().length > MAX_CERTIFICATE_BYTES) {
            throw new CertificateException("a stranger: its certificate is too long");
        }
        PublicKey issuer = LinkKey.issuerOf(certificate);
        Peer owner = owners.get(issuer);
        if (owner == null) {
            throw new CertificateException("a stranger: its key is not in the genesis file");
        }
        if (!LinkKey.isSignedBy(issuer, certificate)) {
            throw new CertificateException("an impostor: " + owner + " has not signed its certificate");
        }
        if (dialed != null && !owner.equals(dialed)) {
            throw new CertificateException(owner + " answered in its place");
        }
        return owner;
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine) throws CertificateException {
        signerOf(chain);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket) throws CertificateException {
        signerOf(chain);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
        signerOf(chain);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine) throws CertificateException {
        signerOf(chain);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket) throws CertificateException {
        signerOf(chain);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
        signerOf(chain);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return new X509Certificate[0];
    }
}
