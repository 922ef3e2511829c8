package granary.protocol.crypto;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.curve.BatchEquation;
import granary.protocol.curve.KnownKeys;
import granary.protocol.curve.RootHints;
import granary.protocol.curve.SignatureEquation;
import java.security.Provider;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Signs and verifies Ed25519 signatures under the single validity rule that all nodes and clients share. Ed25519
 * libraries disagree about unusual signatures, and two executors that disagreed would fork the ledger, so the rule is
 * spelled out here rather than left to a library:
 *
 * <ol>
 *   <li>the scalar S, the key A and the commitment R are canonically encoded;
 *   <li>neither A nor R has small order;
 *   <li>the cofactored equation [8][S]B = [8]R + [8][k]A holds.
 * </ol>
 *
 * <p>The native library checks the equation without the cofactor. That is stricter, so a signature that it accepts is
 * valid, and one that it rejects is checked again by the portable library. The verdict is therefore the same on
 * machines where native code does not load.
 *
 * <p>Once a {@link SignatureWarmUpWorkload} has approved it, a list of claims is first checked with the
 * {@link BatchEquation}, which is several times cheaper. If it fails, a {@link ClaimBisection} finds one false claim for the
 * library to confirm, so batch verification alone never rejects a signature.
 */
public final class Ed25519 implements SignatureScheme {
    public static final Ed25519 SCHEME = new Ed25519(NativeEd25519.load());

    private static final int SEED_BYTES = 32;

    // The batch equation costs about six single checks however short the batch, or four if the keys are known.
    private static final int MIN_BATCH = 8;
    private static final int MIN_BATCH_OF_KNOWN_KEYS = 5;

    private final @Nullable NativeEd25519 accelerator;
    private final KnownKeys knownKeys = new KnownKeys();
    private volatile boolean batchEquationIsFast;

    /** Only a process that is given hints makes their table. */
    private volatile @Nullable RootHints givenHints;

    Ed25519(@Nullable NativeEd25519 accelerator) {
        this.accelerator = accelerator;
    }

    @Override
    public boolean verify(PublicKey key, byte[] message, Signature signature) {
        if (!Ed25519Encoding.isAcceptable(key.bytes(), signature.bytes())) {
            return false;
        }
        if (accelerator != null && accelerator.accepts(key.bytes(), message, signature.bytes())) {
            return true;
        }
        return PortableEd25519.verify(key.bytes(), message, signature.bytes());
    }

    @Override
    public boolean verifyAll(List<SignatureClaim> claims) {
        return isWorthABatch(claims)
                ? ClaimBisection.allHold(claims, this::holdAtLeastCost, this::holdOneByOne)
                : holdOneByOne(claims);
    }

    @Override
    public boolean verifyAll(List<SignatureClaim> claims, LayoutWriter hints) {
        if (!isWorthABatch(claims)) {
            return holdOneByOne(claims);
        }
        var found = new LayoutWriter(claims.size() * HINT_BYTES);
        if (!holdTogether(claims, found)) {
            return ClaimBisection.allHoldAfterFailing(claims, this::holdAtLeastCost, this::holdOneByOne);
        }
        hints.raw(found.toArray());
        return true;
    }

    @Override
    public synchronized void takeHints(Bytes hints) {
        if (batchEquationIsFast) {
            RootHints table = Objects.requireNonNullElseGet(givenHints, RootHints::new);
            table.addAll(hints.array());
            givenHints = table;
        }
    }

    @Override
    public void expect(List<PublicKey> keys) {
        keys.forEach(key -> knownKeys.add(key.encoding()));
    }

    /** The native library, where it has loaded. It has other algorithms too. */
    public Optional<Provider> nativeProvider() {
        return Optional.ofNullable(accelerator).map(NativeEd25519::provider);
    }

    void useBatchEquation() {
        batchEquationIsFast = true;
    }

    boolean holdOneByOne(List<SignatureClaim> claims) {
        return SignatureScheme.super.verifyAll(claims);
    }

    boolean holdTogether(List<SignatureClaim> claims) {
        return holdTogether(claims, null);
    }

    private boolean holdTogether(List<SignatureClaim> claims, @Nullable LayoutWriter found) {
        // The claims lie scattered among their transactions' objects, and each is read four times. A loop that only
        // copies them waits for many at once, and leaves them side by side.
        var keys = new byte[claims.size()][];
        var signatures = new byte[keys.length][];
        var messages = new byte[keys.length][];
        for (int i = 0; i < keys.length; i++) {
            SignatureClaim claim = claims.get(i);
            keys[i] = claim.key().bytes().clone();
            signatures[i] = claim.signature().bytes().clone();
            messages[i] = claim.message().array();
        }
        var equations = new ArrayList<SignatureEquation>(keys.length);
        for (int i = 0; i < keys.length; i++) {
            if (!Ed25519Encoding.isAcceptable(keys[i], signatures[i])) {
                return false;
            }
            equations.add(SignatureEquation.of(keys[i], messages[i], signatures[i]));
        }
        return BatchEquation.holds(equations, knownKeys, givenHints, found);
    }

    private boolean holdAtLeastCost(List<SignatureClaim> claims) {
        return isWorthABatch(claims) ? holdTogether(claims) : holdOneByOne(claims);
    }

    private boolean isWorthABatch(List<SignatureClaim> claims) {
        if (!batchEquationIsFast) {
            return false;
        }
        return claims.size() >= MIN_BATCH
                || (claims.size() >= MIN_BATCH_OF_KNOWN_KEYS
                        && claims.stream()
                                .allMatch(claim -> knownKeys.has(claim.key().encoding())));
    }

    /**
     * Creates a signer without any curve arithmetic: the public key, which costs more than a signature, is derived on
     * first use.
     */
    @Override
    public Signer signer(byte[] seed) {
        return new SeedSigner(seed, null);
    }

    /**
     * A signer that reports {@code known} as its public key without deriving it. Signing never uses that value, so a
     * wrong one cannot leak the seed; its signatures merely fail to verify.
     */
    public Signer signer(byte[] seed, PublicKey known) {
        return new SeedSigner(seed, known);
    }

    private final class SeedSigner implements Signer {
        private final byte[] seed;
        private final NativeEd25519.Secret secret;
        private volatile @Nullable PublicKey publicKey;

        SeedSigner(byte[] seed, @Nullable PublicKey known) {
            if (seed.length != SEED_BYTES) {
                throw new IllegalArgumentException("an Ed25519 seed has 32 bytes, not " + seed.length);
            }
            this.seed = seed.clone();
            this.secret = new NativeEd25519.Secret(this.seed);
            this.publicKey = known;
        }

        @Override
        public PublicKey publicKey() {
            PublicKey key = publicKey;
            if (key == null) {
                key = PublicKey.of(PortableEd25519.publicKey(seed));
                publicKey = key;
            }
            return key;
        }

        @Override
        public boolean mayStall() {
            return false;
        }

        @Override
        public Signature sign(byte[] message) {
            if (accelerator != null && NativeEd25519.fits(message)) {
                return Signature.of(accelerator.sign(secret, message));
            }
            return Signature.of(PortableEd25519.sign(seed, message));
        }
    }
}
