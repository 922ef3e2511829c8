package granary.protocol.crypto;

import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.NoSuchProviderException;
import org.jspecify.annotations.Nullable;

/** One thread's SHA-256 of a tag and an input, by the JDK. It allocates nothing but the hashes that it returns. */
final class TaggedSha256 {
    private static final ThreadLocal<TaggedSha256> OF_THREAD = ThreadLocal.withInitial(TaggedSha256::new);

    private final MessageDigest digest = newDigest();

    /** A short input is joined to its tag here, since the JDK takes an eighth longer for two updates than for one. */
    private final byte[] joined = new byte[512];

    private final byte[] pair = new byte[2 * Hash.BYTES];

    /** A single input may be hashed while a row is being filled, so each has a group. */
    private final @Nullable Sha256Group alone = Sha256Core.IS_OPEN ? new Sha256Group() : null;

    private final @Nullable Sha256Group group = Sha256Core.IS_OPEN ? new Sha256Group() : null;

    static TaggedSha256 ofThread() {
        return OF_THREAD.get();
    }

    /** Returns this thread's group, or null in a JVM without {@link Sha256Core#OPEN_FLAG}. */
    @Nullable
    Sha256Group emptyGroup() {
        if (group != null) {
            group.clear();
        }
        return group;
    }

    static MessageDigest newDigest() {
        try {
            return MessageDigest.getInstance("SHA-256", "SUN");
        } catch (NoSuchAlgorithmException | NoSuchProviderException e) {
            throw new IllegalStateException("this Java has no SHA-256", e);
        }
    }

    Hash hash(byte tag, byte[] source, int offset, int length) {
        hashInto(tag, source, offset, length, joined, 0);
        return Hash.at(joined, 0);
    }

    Hash hash(byte tag, Hash left, Hash right) {
        left.copyTo(pair, 0);
        right.copyTo(pair, Hash.BYTES);
        return hash(tag, pair, 0, pair.length);
    }

    void hashInto(byte tag, byte[] source, int offset, int length, byte[] target, int targetOffset) {
        if (length < joined.length && alone != null) {
            alone.clear();
            alone.add(tag, source, offset, length);
            alone.hash(target, targetOffset);
            return;
        }
        if (length < joined.length) {
            joined[0] = tag;
            System.arraycopy(source, offset, joined, 1, length);
            digest.update(joined, 0, 1 + length);
        } else {
            digest.update(tag);
            digest.update(source, offset, length);
        }
        endInto(target, targetOffset);
    }

    private void endInto(byte[] target, int offset) {
        try {
            digest.digest(target, offset, Hash.BYTES);
        } catch (DigestException e) {
            throw new IllegalStateException("SHA-256 did not give 32 bytes", e);
        }
    }
}
