package granary.runtime.link;

import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signature;
import granary.protocol.crypto.Signer;
import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.Provider;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;
import javax.security.auth.x500.X500Principal;

/**
 * A process's TLS key, with the certificate in which its genesis key vouches for that key. The native TLS library takes
 * no Ed25519 key, and this way it never sees the one that signs for the ledger.
 *
 * <p>The certificate holds only what an X.509 parser requires. Its issuer's name is the genesis key, its subject's is
 * the network, and nothing else in it is read. It has no dates, since a member must give a {@link LinkProof} too. What is signed starts with DER's sequence tag, as none of the ledger's own signable values does.
 */
record LinkKey(PrivateKey secret, X509Certificate certificate) {
    private static final int SEQUENCE = 0x30;
    private static final int BIT_STRING = 0x03;
    private static final int UTC_TIME = 0x17;
    private static final int GENERALIZED_TIME = 0x18;
    private static final byte[] VERSION_3_SERIAL_1 = HexFormat.of().parseHex("a003020102020101");
    private static final byte[] ED25519 = HexFormat.of().parseHex("300506032b6570");
    private static final byte[] NO_UNUSED_BITS = {0};
    private static final String NAMED = "CN=";

    private static final Map<Signer, LinkKey> VOUCHED = Collections.synchronizedMap(new WeakHashMap<>());

    /** The signer is asked only once, so a process can replace its client while its HSM is unavailable. */
    static LinkKey vouchedForBy(Signer signer, Hash network) throws GeneralSecurityException {
        LinkKey key = VOUCHED.get(signer);
        if (key == null || !isFor(network, key.certificate)) {
            key = make(signer, network);
            VOUCHED.put(signer, key);
        }
        return key;
    }

    /** The JDK's own generator would first compute a table, which takes a new process a tenth of a second. */
    static KeyPair newPair() {
        try {
            Optional<Provider> quick = Ed25519.SCHEME.nativeProvider();
            var generator = quick.isPresent()
                    ? KeyPairGenerator.getInstance("EC", quick.get())
                    : KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            return generator.generateKeyPair();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has this curve", e);
        }
    }

    private static LinkKey make(Signer signer, Hash network) throws GeneralSecurityException {
        KeyPair pair = newPair();
        byte[] body = der(
                SEQUENCE,
                VERSION_3_SERIAL_1,
                ED25519,
                name(HexFormat.of().formatHex(signer.publicKey().bytes())),
                der(SEQUENCE, time(UTC_TIME, "700101000000Z"), time(GENERALIZED_TIME, "99991231235959Z")),
                name(network.toString()),
                pair.getPublic().getEncoded());
        byte[] whole = der(
                SEQUENCE,
                body,
                ED25519,
                der(BIT_STRING, NO_UNUSED_BITS, signer.sign(body).bytes()));
        var certificate = CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(whole));
        return new LinkKey(pair.getPrivate(), (X509Certificate) certificate);
    }

    /** The key that the certificate says has vouched for it. */
    static PublicKey issuerOf(X509Certificate certificate) throws CertificateException {
        String name = certificate.getIssuerX500Principal().getName();
        try {
            return PublicKey.of(HexFormat.of().parseHex(name.replaceFirst("^" + NAMED, "")));
        } catch (IllegalArgumentException | MalformedException e) {
            throw new CertificateException("a stranger: its certificate names no key", e);
        }
    }

    static boolean isFor(Hash network, X509Certificate certificate) {
        return Arrays.equals(certificate.getSubjectX500Principal().getEncoded(), name(network.toString()));
    }

    static boolean isSignedBy(PublicKey issuer, X509Certificate certificate) throws CertificateException {
        byte[] signature = certificate.getSignature();
        return signature.length == Signature.BYTES
                && Ed25519.SCHEME.verify(issuer, certificate.getTBSCertificate(), Signature.of(signature));
    }

    private static byte[] name(String common) {
        return new X500Principal(NAMED + common).getEncoded();
    }

    private static byte[] time(int tag, String text) {
        return der(tag, text.getBytes(StandardCharsets.US_ASCII));
    }

    /** Encodes one value in ASN.1 DER. */
    private static byte[] der(int tag, byte[]... parts) {
        int length = Arrays.stream(parts).mapToInt(part -> part.length).sum();
        var out = new LayoutWriter().u8(tag);
        if (length < 0x80) {
            out.u8(length);
        } else if (length < 0x100) {
            out.u8(0x81).u8(length);
        } else {
            out.u8(0x82).u16(length);
        }
        Arrays.stream(parts).forEach(out::raw);
        return out.toArray();
    }
}
