package granary.protocol.crypto;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.MalformedException;
import granary.protocol.codec.Writer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import supranational.blst.BLST_ERROR;
import supranational.blst.P1;
import supranational.blst.P1_Affine;
import supranational.blst.P2;
import supranational.blst.P2_Affine;
import supranational.blst.SecretKey;

/**
 * BLS12-381 with short signatures and proofs of possession. A signature is a compressed point of 48 bytes, followed by
 * zeros where it travels alone, so that votes and promises keep their layout.
 */
public final class Bls {
    public static final int SIGNATURE_BYTES = 48;

    private static final int KEY_BYTES = 96;
    private static final String SIGNING = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
    private static final String POSSESSION = "BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

    private Bls() {}

    /** Derived from a node's seed, so that it has no second key file. */
    public static final class Secret {
        private final SecretKey secret = new SecretKey();

        public Secret(byte[] seed) {
            secret.keygen(seed, "granary certificates");
        }

        public Signature sign(byte[] message) {
            return padded(signed(message, SIGNING));
        }

        public Key key() {
            byte[] key = new P2(secret).compress();
            return new Key(new Writer().raw(key).raw(signed(key, POSSESSION)).toArray());
        }

        private byte[] signed(byte[] message, String domain) {
            return new P1().hash_to(message, domain).sign_with(secret).compress();
        }
    }

    /** It cannot be built without a valid proof of possession, so no key can be made to cancel the others in a sum. */
    public static final class Key implements Encodable {
        private final Bytes withProof;
        private final P2_Affine point;

        public Key(byte[] withProof) {
            MalformedException.require(withProof.length == KEY_BYTES + SIGNATURE_BYTES, "a BLS key has 144 bytes");
            this.withProof = Bytes.wrap(withProof);
            byte[] key = Arrays.copyOf(withProof, KEY_BYTES);
            byte[] proof = Arrays.copyOfRange(withProof, KEY_BYTES, withProof.length);
            point = decoded(() -> new P2_Affine(key))
                    .filter(candidate -> decoded(() -> new P1_Affine(proof))
                            .filter(signature -> holds(signature, candidate, key, POSSESSION))
                            .isPresent())
                    .orElseThrow(() -> new MalformedException("a BLS key lacks its proof of possession"));
        }

        @Override
        public void write(Writer out) {
            out.raw(withProof.array());
        }

        @Override
        public String toString() {
            return HexFormat.of().formatHex(withProof.array());
        }
    }

    /** Empty if one of them is no point. Only the sum need be in the group, and verifying checks that. */
    public static Optional<Signature> sum(List<Signature> signatures) {
        return pointOfSum(signatures).map(sum -> padded(sum.compress()));
    }

    /** Whether the signatures add up to that of all the keys together. It costs one pairing check however many they are. */
    public static boolean verify(List<Key> keys, byte[] message, List<Signature> signatures) {
        var sumOfKeys = new P2();
        keys.forEach(key -> sumOfKeys.add(key.point));
        return pointOfSum(signatures)
                .filter(sum -> holds(sum.to_affine(), sumOfKeys.to_affine(), message, SIGNING))
                .isPresent();
    }

    static Signature padded(byte[] point) {
        return Signature.of(Arrays.copyOf(point, Signature.BYTES));
    }

    static byte[] unpadded(Signature signature) {
        return Arrays.copyOf(signature.bytes(), SIGNATURE_BYTES);
    }

    /** The library checks that both points are in their groups, and that the key is not the identity. */
    private static boolean holds(P1_Affine signature, P2_Affine key, byte[] message, String domain) {
        return BLST_ERROR.BLST_SUCCESS.equals(signature.core_verify(key, true, message, domain));
    }

    private static Optional<P1> pointOfSum(List<Signature> signatures) {
        var sum = new P1();
        for (Signature signature : signatures) {
            byte[] compressed = unpadded(signature);
            Optional<P1_Affine> point = decoded(() -> new P1_Affine(compressed));
            if (point.isEmpty() || !padded(compressed).equals(signature)) {
                return Optional.empty();
            }
            sum.add(point.get());
        }
        return Optional.of(sum);
    }

    /** The binding has no narrower exception for bytes that are no point. */
    private static <T> Optional<T> decoded(Supplier<T> decode) {
        try {
            return Optional.of(decode.get());
        } catch (RuntimeException noPoint) {
            return Optional.empty();
        }
    }
}
