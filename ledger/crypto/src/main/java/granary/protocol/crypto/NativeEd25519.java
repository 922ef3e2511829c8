package granary.protocol.crypto;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.NoSuchAlgorithmException;
import java.security.PrivateKey;
import java.security.Provider;
import java.security.PublicKey;
import java.security.Signature;
import java.security.SignatureException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The Amazon Corretto Crypto Provider's Ed25519: native code for Linux on x86-64, with the cofactorless equation.
 *
 * <p>Keys are handed over as bare encodings, not made by the provider's key factory. The provider then frees each
 * native copy as soon as the thread moves to another key, instead of leaving millions to the garbage collector.
 */
final class NativeEd25519 {
    /** The provider buffers a message whole, and refuses to buffer more than this. */
    private static final int MAX_MESSAGE_BYTES = 1 << 20;

    private static final byte[] X509_PREFIX = HexFormat.of().parseHex("302a300506032b6570032100");
    private static final byte[] PKCS8_PREFIX = HexFormat.of().parseHex("302e020100300506032b657004220420");

    private static final ThreadLocal<Signature> VERIFYING = ThreadLocal.withInitial(NativeEd25519::newEngine);

    private static final ThreadLocal<Signature> SIGNING = ThreadLocal.withInitial(NativeEd25519::newEngine);

    private NativeEd25519() {}

    /**
     * Returns null where the library is not on the class path, or does not load, as on other processors and operating
     * systems.
     */
    static @Nullable NativeEd25519 load() {
        Throwable problem;
        try {
            problem = Library.loadingError();
        } catch (NoClassDefFoundError absent) {
            problem = absent;
        }
        if (problem == null) {
            return new NativeEd25519();
        }
        LoggerFactory.getLogger(NativeEd25519.class)
                .info("Signatures will use slower, portable code: {}", problem.toString());
        return null;
    }

    Provider provider() {
        return Library.provider();
    }

    static boolean fits(byte[] message) {
        return message.length <= MAX_MESSAGE_BYTES;
    }

    /**
     * Returns true only if the signature's equation holds. After false, the signature may still be valid under the
     * cofactored rule.
     */
    boolean accepts(byte[] key, byte[] message, byte[] signature) {
        if (!fits(message)) {
            return false;
        }
        Signature engine = VERIFYING.get();
        try {
            engine.initVerify(new Public(key));
            engine.update(message);
            return engine.verify(signature);
        } catch (InvalidKeyException | SignatureException refusal) {
            return false;
        }
    }

    byte[] sign(Secret secret, byte[] message) {
        Signature own = secret.borrowEngine();
        Signature engine = own != null ? own : SIGNING.get();
        try {
            engine.initSign(secret.key);
            engine.update(message);
            byte[] signature = engine.sign();
            if (own != null) {
                secret.idleEngine.set(own);
            }
            return signature;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("any 32 bytes are an Ed25519 seed", e);
        }
    }

    private static Signature newEngine() {
        try {
            return Signature.getInstance("Ed25519", Library.provider());
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the native crypto library loaded but failed its self-test", e);
        }
    }

    private static byte[] join(byte[] prefix, byte[] key) {
        byte[] joined = Arrays.copyOf(prefix, prefix.length + key.length);
        System.arraycopy(key, 0, joined, prefix.length, key.length);
        return joined;
    }

    /** Only this class names the provider, so that the rest can be loaded without it. */
    private static final class Library {
        static @Nullable Throwable loadingError() {
            return AmazonCorrettoCryptoProvider.INSTANCE.getLoadingError();
        }

        /** Without the cast, merely linking this class would load the provider, and check its jar's signature. */
        static Provider provider() {
            return Provider.class.cast(AmazonCorrettoCryptoProvider.INSTANCE);
        }
    }

    private record Public(byte[] key) implements PublicKey {
        @Override
        public String getAlgorithm() {
            return "EdDSA";
        }

        @Override
        public String getFormat() {
            return "X.509";
        }

        @Override
        public byte[] getEncoded() {
            return join(X509_PREFIX, key);
        }
    }

    /**
     * Loading a key costs nearly as much as signing, and an engine keeps only its last key. So a key that signs again
     * and again gets an engine of its own, and the many keys that sign once or twice share their thread's engine.
     */
    static final class Secret {
        private static final int USES_FOR_AN_ENGINE = 3;

        private final Private key;
        private final AtomicInteger uses = new AtomicInteger();
        private final AtomicReference<@Nullable Signature> idleEngine = new AtomicReference<>();

        Secret(byte[] seed) {
            key = new Private(seed);
        }

        /** Returns null if the key has no engine yet, or another thread is using it. */
        private @Nullable Signature borrowEngine() {
            boolean earned = uses.get() < USES_FOR_AN_ENGINE && uses.incrementAndGet() == USES_FOR_AN_ENGINE;
            return earned ? newEngine() : idleEngine.getAndSet(null);
        }
    }

    /** The provider recognises the key it last used by identity, so a signer keeps one of these. */
    private record Private(byte[] seed) implements PrivateKey {
        @Override
        public String getAlgorithm() {
            return "EdDSA";
        }

        @Override
        public String getFormat() {
            return "PKCS#8";
        }

        @Override
        public byte[] getEncoded() {
            return join(PKCS8_PREFIX, seed);
        }
    }
}
