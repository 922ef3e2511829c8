package granary.execution.chain;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;

/**
 * The blocks that a log lacks since it restarted from a higher one. Those below the gap are confirmed. Whatever the disk
 * holds inside it counts only once the hashes from above lead to it.
 *
 * @param digest the digest that the block at {@code throughHeight} must have
 */
public record LogGap(long fromHeight, long throughHeight, Hash digest) implements Encodable {
    static final LogGap NONE = new LogGap(1, 0, Hash.ZERO);

    static LogGap read(LayoutReader in) {
        return new LogGap(in.i64(), in.i64(), Hash.read(in));
    }

    public long blocks() {
        return throughHeight - fromHeight + 1;
    }

    boolean isClosed() {
        return equals(NONE);
    }

    /** Whether the gap is filled, and the blocks above it have proven not to continue those below. */
    boolean isSevered() {
        return blocks() == 0 && !isClosed();
    }

    boolean contains(long height) {
        return height >= fromHeight && height <= throughHeight;
    }

    @Override
    public void write(LayoutWriter out) {
        out.i64(fromHeight).i64(throughHeight).put(digest);
    }
}
