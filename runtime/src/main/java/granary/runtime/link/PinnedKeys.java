package granary.runtime.link;

import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Peer;
import java.net.Socket;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.HashMap;
import java.util.Map;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;

/** Trusts the keys in genesis, and no authority, name or date. */
final class PinnedKeys extends X509ExtendedTrustManager {
    private final Map<PublicKey, Peer> owners = new HashMap<>();

    PinnedKeys(Genesis genesis) {
        genesis.nodes().forEach(node -> owners.put(genesis.seat(node).key(), node));
        for (int member = 0; member < genesis.members().size(); member++) {
            owners.put(genesis.members().get(member).clientKey(), new ClientId(member, 0));
        }
    }

    /** A client's connection is not numbered yet. */
    Peer ownerOf(Certificate[] chain) throws CertificateException {
        return Certificates.rawKey(chain[0].getPublicKey())
                .map(owners::get)
                .orElseThrow(() -> new CertificateException("a stranger: its key is not in the genesis file"));
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine) throws CertificateException {
        ownerOf(chain);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket) throws CertificateException {
        ownerOf(chain);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
        ownerOf(chain);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine) throws CertificateException {
        ownerOf(chain);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket) throws CertificateException {
        ownerOf(chain);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
        ownerOf(chain);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return new X509Certificate[0];
    }
}
