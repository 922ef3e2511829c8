package granary.protocol.state;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import java.util.Arrays;
import java.util.Objects;

/**
 * One block's encoded entries, packed into one array in the order in which they were made. Their references make their
 * lengths differ.
 */
public final class PackedEntries {
    private static final int ACCOUNT_OFFSET = Hash.BYTES;

    private final Bytes bytes;

    /** Where each entry starts, and then where the last one ends. */
    private final int[] starts;

    /** Throws {@link granary.protocol.codec.MalformedException} if the last entry is cut short. */
    public PackedEntries(Bytes bytes) {
        this(bytes, startsIn(bytes));
    }

    public PackedEntries(Bytes bytes, int[] starts) {
        this.bytes = bytes;
        this.starts = starts;
    }

    public Bytes bytes() {
        return bytes;
    }

    public int count() {
        return starts.length - 1;
    }

    /** Where an entry starts in the {@link #bytes}. */
    public int start(int index) {
        return starts[index];
    }

    public Entry get(int index) {
        return Entry.read(from(index, 0));
    }

    public long account(int index) {
        return from(index, ACCOUNT_OFFSET).i64();
    }

    /** The entries' hashes, back to back. */
    public byte[] hashes() {
        var hashes = new byte[count() * Hash.BYTES];
        HashDomain.ENTRY.hashEach(bytes.array(), starts, 0, count(), hashes);
        return hashes;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof PackedEntries that && bytes.equals(that.bytes);
    }

    @Override
    public int hashCode() {
        return bytes.hashCode();
    }

    private LayoutReader from(int index, int offset) {
        int start = starts[Objects.checkIndex(index, count())] + offset;
        return new LayoutReader(bytes.array(), start, starts[index + 1] - start);
    }

    private static int[] startsIn(Bytes bytes) {
        var starts = new int[bytes.length() / Entry.MIN_BYTES + 1];
        var in = new LayoutReader(bytes.array());
        int count = 0;
        while (in.remaining() > 0) {
            in.skip(Entry.MIN_BYTES - 1);
            in.skip(in.u8());
            starts[++count] = in.position();
        }
        return Arrays.copyOf(starts, count + 1);
    }
}
