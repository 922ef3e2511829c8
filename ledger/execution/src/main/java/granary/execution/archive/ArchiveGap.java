package granary.execution.archive;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;

/**
 * The range of blocks that an executor lacks because it caught up from a snapshot and has not backfilled them yet. Both
 * bounds are exclusive.
 */
public record ArchiveGap(long heldThrough, long heldFrom) implements Encodable {
    public static final ArchiveGap NONE = new ArchiveGap(0, 1);

    static ArchiveGap read(LayoutReader in) {
        return new ArchiveGap(in.i64(), in.i64());
    }

    public long blocks() {
        return heldFrom - heldThrough - 1;
    }

    public boolean isClosed() {
        return blocks() == 0;
    }

    public boolean touches(long first, long last) {
        return !isClosed() && first < heldFrom && last > heldThrough;
    }

    /** Whether all blocks from that height on are held, as they must be for a result there to be proven. */
    public boolean endsBefore(long height) {
        return isClosed() || height >= heldFrom;
    }

    @Override
    public void write(LayoutWriter out) {
        out.i64(heldThrough).i64(heldFrom);
    }
}
