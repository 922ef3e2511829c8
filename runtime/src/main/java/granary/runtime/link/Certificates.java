package granary.runtime.link;

import granary.protocol.codec.Writer;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signer;
import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Optional;
import javax.security.auth.x500.X500Principal;

/** TLS carries a key only inside an X.509 certificate. Ours are the least that will parse, and only their key is believed. */
final class Certificates {
    private static final int SEQUENCE = 0x30;
    private static final int BIT_STRING = 0x03;
    private static final int UTC_TIME = 0x17;
    private static final int GENERALIZED_TIME = 0x18;
    private static final byte[] VERSION_3_SERIAL_1 = HexFormat.of().parseHex("a003020102020101");
    private static final byte[] ED25519 = HexFormat.of().parseHex("300506032b6570");
    private static final byte[] NO_UNUSED_BITS = {0};

    private Certificates() {}

    static X509Certificate selfSigned(Signer signer) throws CertificateException {
        byte[] name = new X500Principal("CN=granary").getEncoded();
        byte[] always = der(
                SEQUENCE,
                der(UTC_TIME, "700101000000Z".getBytes(StandardCharsets.US_ASCII)),
                der(GENERALIZED_TIME, "99991231235959Z".getBytes(StandardCharsets.US_ASCII)));
        byte[] body = der(
                SEQUENCE,
                VERSION_3_SERIAL_1,
                ED25519,
                name,
                always,
                name,
                keyInfo(signer.publicKey().bytes()));
        byte[] whole = der(
                SEQUENCE,
                body,
                ED25519,
                der(BIT_STRING, NO_UNUSED_BITS, signer.sign(body).bytes()));
        return (X509Certificate)
                CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(whole));
    }

    /** Empty unless the key is an Ed25519 one. */
    static Optional<PublicKey> rawKey(java.security.PublicKey key) {
        byte[] encoded = key.getEncoded();
        if (encoded == null || encoded.length < PublicKey.BYTES) {
            return Optional.empty();
        }
        byte[] raw = Arrays.copyOfRange(encoded, encoded.length - PublicKey.BYTES, encoded.length);
        return Arrays.equals(encoded, keyInfo(raw)) ? Optional.of(PublicKey.of(raw)) : Optional.empty();
    }

    private static byte[] keyInfo(byte[] rawKey) {
        return der(SEQUENCE, ED25519, der(BIT_STRING, NO_UNUSED_BITS, rawKey));
    }

    /** One value in the distinguished encoding rules. None of ours reaches 256 bytes. */
    private static byte[] der(int tag, byte[]... parts) {
        int length = Arrays.stream(parts).mapToInt(part -> part.length).sum();
        var out = new Writer().u8(tag);
        if (length >= 0x80) {
            out.u8(0x81);
        }
        out.u8(length);
        Arrays.stream(parts).forEach(out::raw);
        return out.toArray();
    }
}
