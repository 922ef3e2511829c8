package granary.execution.index;

import java.nio.ByteBuffer;

/** The first byte of each of the index's keys. They share a disk with the archive's, which stay below 32. */
enum Table {
    HELD(32),
    /** By height, then number: the slice's path, and the roots of its pages. */
    SLICE(33),
    /** By height, then number within the block: the entries themselves. */
    PAGE(34),
    /** By member, then the first sequence number of the {@link Run}. */
    BY_MEMBER(35),
    /** By account, then time, then first sequence number. The last two are {@link #descending}, as chains are read. */
    BY_ACCOUNT(36);

    private final byte tag;

    Table(int tag) {
        this.tag = (byte) tag;
    }

    static long descending(long number) {
        return Long.MAX_VALUE - number;
    }

    byte[] key(long... numbers) {
        ByteBuffer key = ByteBuffer.allocate(1 + numbers.length * Long.BYTES).put(tag);
        for (long number : numbers) {
            key.putLong(number);
        }
        return key.array();
    }
}
