package granary.protocol.crypto;

import static java.math.BigInteger.ONE;
import static java.math.BigInteger.TWO;

import granary.protocol.codec.Bytes;
import java.math.BigInteger;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/** Makes honest, odd and false claims, with schoolbook arithmetic that shares nothing with the code under test. */
final class Forger {
    private static final BigInteger P = TWO.pow(255).subtract(BigInteger.valueOf(19));
    private static final BigInteger L = TWO.pow(252).add(new BigInteger("27742317777372353535851937790883648493"));
    private static final BigInteger D =
            BigInteger.valueOf(-121665).multiply(BigInteger.valueOf(121666).modInverse(P));
    private static final Point IDENTITY = new Point(BigInteger.ZERO, ONE);
    private static final Point BASE = Point.at(
            BigInteger.valueOf(4).multiply(BigInteger.valueOf(5).modInverse(P)).mod(P));
    private static final Point ORDER_EIGHT =
            Point.at(new BigInteger("05fc536d880238b13933c6d305acdfd5f098eff289f4c345b027b2c28f95e826", 16));

    private record Point(BigInteger x, BigInteger y) {
        /** The one with an even x. */
        static Point at(BigInteger y) {
            BigInteger square = y.pow(2)
                    .subtract(ONE)
                    .multiply(D.multiply(y.pow(2)).add(ONE).modInverse(P))
                    .mod(P);
            BigInteger x = square.modPow(P.shiftRight(3).add(ONE), P);
            if (!x.modPow(TWO, P).equals(square)) {
                x = x.multiply(TWO.modPow(P.shiftRight(2), P)).mod(P);
            }
            return new Point(x.testBit(0) ? P.subtract(x) : x, y);
        }

        Point plus(Point other) {
            BigInteger cross = D.multiply(x)
                    .multiply(other.x)
                    .multiply(y)
                    .multiply(other.y)
                    .mod(P);
            BigInteger newX = x.multiply(other.y)
                    .add(y.multiply(other.x))
                    .multiply(ONE.add(cross).modInverse(P));
            BigInteger newY = y.multiply(other.y)
                    .add(x.multiply(other.x))
                    .multiply(ONE.subtract(cross).modInverse(P));
            return new Point(newX.mod(P), newY.mod(P));
        }

        Point times(BigInteger factor) {
            Point product = IDENTITY;
            for (int bit = factor.bitLength() - 1; bit >= 0; bit--) {
                product = product.plus(product);
                product = factor.testBit(bit) ? product.plus(this) : product;
            }
            return product;
        }

        byte[] encoding() {
            return bytes(x.testBit(0) ? y.setBit(255) : y);
        }
    }

    /** The point is the secret times B, plus perhaps a point of small order. */
    private record Pair(BigInteger secret, Point point) {}

    private final Random random;
    private final List<Pair> pairs = new ArrayList<>();
    private final List<Signer> regulars = new ArrayList<>();

    Forger(Random random) {
        this.random = random;
        for (int i = 0; i < 16; i++) {
            var secret = new BigInteger(252, random);
            pairs.add(new Pair(secret, BASE.times(secret).plus(ORDER_EIGHT.times(BigInteger.valueOf(i % 8)))));
            regulars.add(Ed25519.SCHEME.signer(randomBytes(32)));
        }
    }

    List<PublicKey> regularKeys() {
        return regulars.stream().map(Signer::publicKey).toList();
    }

    SignatureClaim byARegular() {
        return signedBy(regulars.get(random.nextInt(regulars.size())));
    }

    /** By a key that has signed before, by a new one, or with parts of small order in A and R. */
    SignatureClaim valid() {
        return switch (random.nextInt(4)) {
            case 0 -> byARegular();
            case 1 -> signed(freshPair(), pairs.get(random.nextInt(pairs.size())));
            default -> signedBy(Ed25519.SCHEME.signer(randomBytes(32)));
        };
    }

    /** Nearly always false. The libraries say which. */
    SignatureClaim doubtful(SignatureClaim valid) {
        byte[] key = valid.key().bytes().clone();
        byte[] signature = valid.signature().bytes().clone();
        switch (random.nextInt(11)) {
            case 0 -> key[random.nextInt(32)] ^= (byte) (1 << random.nextInt(8));
            case 1, 2 -> signature[random.nextInt(64)] ^= (byte) (1 << random.nextInt(8));
            case 3 -> key[31] ^= (byte) 0x80;
            case 4 -> signature[31] ^= (byte) 0x80;
            case 5 -> System.arraycopy(randomBytes(32), 0, signature, 0, 32);
            case 6 -> System.arraycopy(bytes(number(signature, 32, 64).add(L)), 0, signature, 32, 32);
            case 7 -> {
                return new SignatureClaim(valid.key(), Bytes.wrap(randomBytes(33)), valid.signature());
            }
            case 8 -> {
                return signed(smallOrderPair(), freshPair());
            }
            case 9 -> {
                return signed(freshPair(), smallOrderPair());
            }
            default -> {
                return withSRaised(valid, ONE);
            }
        }
        return new SignatureClaim(PublicKey.of(key), valid.message(), Signature.of(signature));
    }

    /** Two false claims whose errors cancel in a plain sum. */
    List<SignatureClaim> cancellingPair(SignatureClaim first, SignatureClaim second) {
        BigInteger error = new BigInteger(random.nextInt(250), random).add(ONE);
        return List.of(withSRaised(first, error), withSRaised(second, error.negate()));
    }

    private static SignatureClaim withSRaised(SignatureClaim claim, BigInteger error) {
        byte[] signature = claim.signature().bytes().clone();
        System.arraycopy(bytes(number(signature, 32, 64).add(error).mod(L)), 0, signature, 32, 32);
        return new SignatureClaim(claim.key(), claim.message(), Signature.of(signature));
    }

    private Pair freshPair() {
        int replaced = random.nextInt(pairs.size());
        Pair first = pairs.get(replaced);
        Pair second = pairs.get((replaced + 1 + random.nextInt(pairs.size() - 1)) % pairs.size());
        Point sum = first.point().plus(second.point());
        pairs.set(replaced, new Pair(first.secret().add(second.secret()).mod(L), sum));
        return pairs.get(replaced);
    }

    private Pair smallOrderPair() {
        return new Pair(BigInteger.ZERO, ORDER_EIGHT.times(BigInteger.valueOf(random.nextInt(8))));
    }

    private SignatureClaim signedBy(Signer signer) {
        byte[] message = randomBytes(random.nextInt(200));
        return new SignatureClaim(signer.publicKey(), Bytes.wrap(message), signer.sign(message));
    }

    private SignatureClaim signed(Pair key, Pair nonce) {
        byte[] message = randomBytes(random.nextInt(200));
        MessageDigest sha512 = sha512();
        sha512.update(nonce.point().encoding());
        sha512.update(key.point().encoding());
        BigInteger k = number(sha512.digest(message), 0, 64);
        byte[] signature = Arrays.copyOf(nonce.point().encoding(), 64);
        System.arraycopy(bytes(k.multiply(key.secret()).add(nonce.secret()).mod(L)), 0, signature, 32, 32);
        return new SignatureClaim(PublicKey.of(key.point().encoding()), Bytes.wrap(message), Signature.of(signature));
    }

    private byte[] randomBytes(int length) {
        var bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    private static BigInteger number(byte[] littleEndian, int from, int to) {
        var reversed = new byte[to - from];
        for (int i = 0; i < reversed.length; i++) {
            reversed[i] = littleEndian[to - 1 - i];
        }
        return new BigInteger(1, reversed);
    }

    private static byte[] bytes(BigInteger number) {
        var bytes = new byte[32];
        for (int i = 0; i < bytes.length; i++) {
            bytes[i] = number.shiftRight(8 * i).byteValue();
        }
        return bytes;
    }

    private static MessageDigest sha512() {
        try {
            return MessageDigest.getInstance("SHA-512");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
