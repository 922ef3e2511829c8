package granary.protocol.crypto;

import granary.protocol.codec.Encodable;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.NoSuchProviderException;

/**
 * Computes SHA-256 with domain separation, with one tag for each kind of value. The tag is hashed first, so that no
 * value of one kind can pass for a value of another.
 */
public enum HashDomain {
    LEAF(0),
    INNER_NODE(1),
    GENESIS(2),
    OPENING_ACCOUNTS(3),
    BATCH_HEADER(4),
    BLOCK_HEADER(5),
    BLOCK_PAYLOAD(6),
    STATE(7),
    ENTRY(8),
    SHUFFLE(9),
    DESCRIPTION(10),
    BATCH_LIST(12);

    private static final ThreadLocal<MessageDigest> SHA_256 = ThreadLocal.withInitial(HashDomain::newSha256);

    /** This is set by a {@link HashWarmUpWorkload}. It changes no hash. */
    private static volatile boolean lanesApproved;

    private final byte tag;

    HashDomain(int tag) {
        this.tag = (byte) tag;
    }

    public Hash hash(Encodable value) {
        return hash(value.encode());
    }

    public Hash hash(byte[] bytes) {
        return hash(bytes, 0, bytes.length);
    }

    public Hash hash(byte[] bytes, int offset, int length) {
        MessageDigest sha256 = SHA_256.get();
        sha256.update(tag);
        sha256.update(bytes, offset, length);
        return Hash.at(sha256.digest(), 0);
    }

    /** Starts a tagged digest, for an input that comes in parts. */
    public MessageDigest begin() {
        MessageDigest sha256 = newSha256();
        sha256.update(tag);
        return sha256;
    }

    /** Hashes into the target array, and allocates nothing. */
    private void hashInto(byte[] source, int offset, int length, byte[] target, int targetOffset) {
        MessageDigest sha256 = SHA_256.get();
        sha256.update(tag);
        sha256.update(source, offset, length);
        try {
            sha256.digest(target, targetOffset, Hash.BYTES);
        } catch (DigestException e) {
            throw new IllegalStateException("SHA-256 did not give 32 bytes", e);
        }
    }

    /** Hashes inputs of one length that lie back to back, and lays their hashes back to back in another array. */
    public void hashEach(int count, byte[] source, int offset, int length, byte[] target, int targetOffset) {
        if (lanesApproved && Sha256Lanes.fits(length)) {
            hashInLanes(count, source, offset, length, target, targetOffset);
        } else {
            hashOneByOne(count, source, offset, length, target, targetOffset);
        }
    }

    /**
     * Hashes the inputs numbered from {@code first} up to {@code end}, whose lengths may differ. Input {@code i} runs from
     * {@code starts[i]} to {@code starts[i + 1]}, and its hash becomes the {@code i}th of the target.
     */
    public void hashEach(byte[] source, int[] starts, int first, int end, byte[] target) {
        if (lanesApproved) {
            hashInLanes(source, starts, first, end, target);
        } else {
            hashOneByOne(source, starts, first, end, target);
        }
    }

    static void approveLanes() {
        lanesApproved = true;
    }

    void hashOneByOne(int count, byte[] source, int offset, int length, byte[] target, int targetOffset) {
        for (int i = 0; i < count; i++) {
            hashInto(source, offset + i * length, length, target, targetOffset + i * Hash.BYTES);
        }
    }

    /** A vector costs the same however few of its lanes are used, so a short tail is left to the JDK. */
    void hashInLanes(int count, byte[] source, int offset, int length, byte[] target, int targetOffset) {
        Sha256Lanes lanes = Sha256Lanes.OF_THREAD.get();
        for (int done = 0; done < count; done += Sha256Lanes.LANES) {
            int some = Math.min(Sha256Lanes.LANES, count - done);
            if (2 * some > Sha256Lanes.LANES) {
                lanes.hash(tag, some, source, offset + done * length, length, target, targetOffset + done * Hash.BYTES);
            } else {
                hashOneByOne(some, source, offset + done * length, length, target, targetOffset + done * Hash.BYTES);
            }
        }
    }

    void hashOneByOne(byte[] source, int[] starts, int first, int end, byte[] target) {
        for (int i = first; i < end; i++) {
            hashInto(source, starts[i], starts[i + 1] - starts[i], target, i * Hash.BYTES);
        }
    }

    void hashInLanes(byte[] source, int[] starts, int first, int end, byte[] target) {
        Sha256Lanes lanes = Sha256Lanes.OF_THREAD.get();
        for (int done = first; done < end; done += Sha256Lanes.LANES) {
            int some = Math.min(Sha256Lanes.LANES, end - done);
            if (2 * some > Sha256Lanes.LANES && Sha256Lanes.allFit(starts, done, some)) {
                lanes.hash(tag, source, starts, done, some, target);
            } else {
                hashOneByOne(source, starts, done, done + some, target);
            }
        }
    }

    private static MessageDigest newSha256() {
        try {
            return MessageDigest.getInstance("SHA-256", "SUN");
        } catch (NoSuchAlgorithmException | NoSuchProviderException e) {
            throw new IllegalStateException("this Java has no SHA-256", e);
        }
    }
}
