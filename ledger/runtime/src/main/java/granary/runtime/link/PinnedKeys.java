package granary.runtime.link;

import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.Outsider;
import granary.protocol.genesis.Peer;
import granary.protocol.membership.Roster;
import java.net.Socket;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;
import org.jspecify.annotations.Nullable;

/**
 * A TLS trust manager that accepts only certificates that a known key has signed for this network, and ignores
 * authorities and dates.
 */
final class PinnedKeys extends X509ExtendedTrustManager {
    /**
     * An honest certificate has under 400 bytes. Java takes quadratic time to parse some, so the length is checked before
     * anything else is read.
     */
    static final int MAX_CERTIFICATE_BYTES = 1024;

    private final Supplier<Roster> roster;
    private final boolean dialing;
    private final @Nullable PublicKey dialed;

    private PinnedKeys(Supplier<Roster> roster, boolean dialing, @Nullable PublicKey dialed) {
        this.roster = roster;
        this.dialing = dialing;
        this.dialed = dialed;
    }

    /** The roster is asked at each handshake, on any thread. */
    PinnedKeys(Supplier<Roster> roster) {
        this(roster, false, null);
    }

    /**
     * Returns the trust of a dialer, which refuses every other node before it sends its own certificate. Otherwise a faulty
     * node could relay the handshake, and hold a link in the dialer's name at an honest one. A key that is not one of the directory's nodes
     * is let through, since a successor may listen at that address and have the handovers that lead to it.
     *
     * @param node null if any node may answer
     */
    PinnedKeys only(@Nullable PublicKey node) {
        return new PinnedKeys(roster, true, node);
    }

    /**
     * Returns the key that signed the certificate for this network.  The network is checked only once TLS has finished, so that both ends can tell their operators.
     */
    PublicKey ownerOf(Certificate[] chain) throws CertificateException {
        PublicKey owner = signerOf(chain);
        if (!LinkKey.isFor(roster.get().directory().epoch().network(), (X509Certificate) chain[0])) {
            throw new CertificateException("its certificate does not name this network");
        }
        return owner;
    }

    private PublicKey signerOf(Certificate[] chain) throws CertificateException {
        var certificate = (X509Certificate) chain[0];
        if (certificate.getEncoded().length > MAX_CERTIFICATE_BYTES) {
            throw new CertificateException("a stranger: its certificate is too long");
        }
        PublicKey issuer = LinkKey.issuerOf(certificate);
        Roster known = roster.get();
        Peer owner = known.nameOf(issuer);
        if (!dialing && !known.knows(issuer)) {
            throw new CertificateException(
                    "a stranger: its key is not in the genesis file, or in any charter known here");
        }
        if (!LinkKey.isSignedBy(issuer, certificate)) {
            throw new CertificateException("an impostor: " + owner + " has not signed its certificate");
        }
        boolean expected =
                !(owner instanceof ClientId) && (dialed == null || dialed.equals(issuer) || owner instanceof Outsider);
        if (dialing && !expected) {
            throw new CertificateException(owner + " answered in its place");
        }
        return issuer;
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
