package granary.protocol.certificate;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.MalformedException;
import granary.protocol.codec.Reader;
import granary.protocol.codec.Writer;
import granary.protocol.crypto.Domain;
import granary.protocol.crypto.Hash;

/**
 * Names a batch, by the hash of the whole header: two dispersers may cut the same bytes, and so have the same root.
 *
 * @param length the bytes before coding
 * @param root of the tree over all the coded pieces
 */
public record BatchHeader(int disperser, int length, Hash root, long cutMillis, long expiryMillis)
        implements Encodable {
    public static final int MAX_LENGTH = 2 << 20;

    public BatchHeader {
        MalformedException.require(length > 0 && length <= MAX_LENGTH, "a batch has between 1 byte and 2 MiB");
        MalformedException.require(cutMillis >= 0 && expiryMillis >= cutMillis, "a batch expires before it is cut");
    }

    public static BatchHeader read(Reader in) {
        return new BatchHeader(in.u16(), in.i32(), Hash.read(in), in.i64(), in.i64());
    }

    public Hash id() {
        return Domain.BATCH_HEADER.hash(this);
    }

    /** Block time decides this, never a clock: storage deletes by the same rule. */
    public boolean mayBeOrderedAt(long blockMillis) {
        return blockMillis >= cutMillis && blockMillis <= expiryMillis;
    }

    @Override
    public void write(Writer out) {
        out.u16(disperser).i32(length).put(root).i64(cutMillis).i64(expiryMillis);
    }
}
