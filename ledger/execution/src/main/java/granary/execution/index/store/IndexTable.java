package granary.execution.index.store;

import java.nio.ByteBuffer;

/**
 * The index's tables on disk, each identified by the first byte of its keys. The archive shares the disk, and its bytes
 * stay below 32.
 */
public enum IndexTable {
    /** The heights whose slices are all stored. */
    HELD(32),
    /** Each slice's path and the roots of its pages, by height and then slice number. */
    SLICE(33),
    /** The entries as {@link PageCodec} writes them, by height and then page number within the block. */
    PAGE(34),
    /** Each {@link FeedRun}, by member and then its first sequence number. */
    BY_MEMBER(35),
    /** The rows of {@link AccountSegments}, by bucket and then the segment's {@link #descending} time. */
    BY_BUCKET(36),
    /** The pages of an account that had too many for its bucket, by account and then the time of the segment. */
    BY_ACCOUNT(37),
    /** The heights that some segment covers. */
    SEGMENTED(38),
    /** The secret seed of the hash that assigns accounts to buckets. */
    SEED(39);

    private final byte tag;

    IndexTable(int tag) {
        this.tag = (byte) tag;
    }

    /** Turns a number into one that sorts the other way, and back. */
    static long descending(long number) {
        return Long.MAX_VALUE - number;
    }

    public static long lastNumberIn(byte[] key) {
        return ByteBuffer.wrap(key).getLong(key.length - Long.BYTES);
    }

    public byte[] key(long... numbers) {
        ByteBuffer key = ByteBuffer.allocate(1 + numbers.length * Long.BYTES).put(tag);
        for (long number : numbers) {
            key.putLong(number);
        }
        return key.array();
    }
}
