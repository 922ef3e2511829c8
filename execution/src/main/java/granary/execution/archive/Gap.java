package granary.execution.archive;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.Reader;
import granary.protocol.codec.Writer;

/** The blocks that a snapshot skipped and that have not been filled in: those strictly between the two heights. */
public record Gap(long heldThrough, long heldFrom) implements Encodable {
    public static final Gap NONE = new Gap(0, 1);

    static Gap read(Reader in) {
        return new Gap(in.i64(), in.i64());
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
    public void write(Writer out) {
        out.i64(heldThrough).i64(heldFrom);
    }
}
