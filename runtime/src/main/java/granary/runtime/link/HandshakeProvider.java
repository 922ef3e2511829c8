package granary.runtime.link;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signature;
import granary.protocol.crypto.SignatureScheme;
import granary.protocol.crypto.Signer;
import java.io.ByteArrayOutputStream;
import java.security.InvalidKeyException;
import java.security.NoSuchAlgorithmException;
import java.security.PrivateKey;
import java.security.Provider;
import java.security.Security;
import java.security.SignatureSpi;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Gives the JDK's TLS the ledger's own Ed25519, and ACCP's key agreement where ACCP loads. The JDK's are ten times slower,
 * and a network that starts makes thousands of handshakes. It also lets TLS sign through a {@link Signer}, so that a link
 * never needs the private key itself.
 */
final class HandshakeProvider extends Provider {
    private static final long serialVersionUID = 1L;

    /** The curve whose key agreement is native. */
    static final String GROUP = "secp256r1";

    private HandshakeProvider() {
        super("GranaryHandshake", "1", "Ed25519 and ECDH for Granary Ledger's links");
        putService(new Service(this, "Signature", "Ed25519", LedgerSignature.class.getName(), null, null) {
            @Override
            public Object newInstance(@Nullable Object parameter) {
                return new LedgerSignature(Ed25519.SCHEME);
            }
        });
        borrow("KeyPairGenerator", "EC");
        borrow("KeyAgreement", "ECDH");
    }

    /** TLS takes the first provider that has what it needs, and cannot be handed another. */
    static void install() {
        Security.insertProviderAt(new HandshakeProvider(), 1);
    }

    private void borrow(String type, String algorithm) {
        Service original = AmazonCorrettoCryptoProvider.INSTANCE.getService(type, algorithm);
        if (original == null || AmazonCorrettoCryptoProvider.INSTANCE.getLoadingError() != null) {
            return;
        }
        putService(new Service(this, type, algorithm, original.getClassName(), null, null) {
            @Override
            public Object newInstance(@Nullable Object parameter) throws NoSuchAlgorithmException {
                return original.newInstance(parameter);
            }
        });
    }

    record SignerKey(Signer signer) implements PrivateKey {
        @Override
        public String getAlgorithm() {
            return "EdDSA";
        }

        @Override
        public @Nullable String getFormat() {
            return null;
        }

        @Override
        public byte @Nullable [] getEncoded() {
            return null;
        }
    }

    /** Turns down other kinds of private key, which sends their owners on to the next provider. */
    private static final class LedgerSignature extends SignatureSpi {
        private final SignatureScheme scheme;
        private final ByteArrayOutputStream message = new ByteArrayOutputStream();
        private @Nullable Signer signer;
        private @Nullable PublicKey key;

        LedgerSignature(SignatureScheme scheme) {
            this.scheme = scheme;
        }

        @Override
        protected void engineInitSign(PrivateKey privateKey) throws InvalidKeyException {
            if (!(privateKey instanceof SignerKey signerKey)) {
                throw new InvalidKeyException("not the key of a node or a member");
            }
            signer = signerKey.signer();
            message.reset();
        }

        @Override
        protected void engineInitVerify(java.security.PublicKey publicKey) throws InvalidKeyException {
            key = Certificates.rawKey(publicKey).orElseThrow(() -> new InvalidKeyException("not an Ed25519 key"));
            message.reset();
        }

        @Override
        protected void engineUpdate(byte next) {
            message.write(next);
        }

        @Override
        protected void engineUpdate(byte[] bytes, int offset, int length) {
            message.write(bytes, offset, length);
        }

        @Override
        protected byte[] engineSign() {
            return Objects.requireNonNull(signer).sign(takeMessage()).bytes();
        }

        @Override
        protected boolean engineVerify(byte[] signature) {
            byte[] signed = takeMessage();
            return signature.length == Signature.BYTES
                    && scheme.verify(Objects.requireNonNull(key), signed, Signature.of(signature));
        }

        @Override
        @Deprecated
        protected void engineSetParameter(String name, Object value) {
            throw new UnsupportedOperationException("Ed25519 has no parameters");
        }

        @Override
        @Deprecated
        protected Object engineGetParameter(String name) {
            throw new UnsupportedOperationException("Ed25519 has no parameters");
        }

        private byte[] takeMessage() {
            byte[] whole = message.toByteArray();
            message.reset();
            return whole;
        }
    }
}
