package granary.protocol.mark;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.port.Disk;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.VoteMark.Stamp;
import granary.protocol.port.Writes;
import org.jspecify.annotations.Nullable;

/**
 * The disk's record of the stamps that the vote mark can hold while the two belong together.
 *
 * @param confirmed what the mark was known to hold when the record was written
 * @param latest the stamp of the sync that wrote the record, which the mark may not have reached
 */
public record StampRange(Stamp confirmed, Stamp latest) implements Encodable {
    /** The table that holds this record, in every layer that has a mark. */
    public static final int TABLE = 20;

    private static final byte[] KEY = {TABLE};

    public static StampRange on(Disk disk) {
        byte[] stored = disk.get(KEY);
        return stored == null
                ? new StampRange(Stamp.FIRST, Stamp.FIRST)
                : UnreadableDataException.decodeStored(stored, StampRange::read);
    }

    static StampRange read(LayoutReader in) {
        return new StampRange(Stamp.read(in), Stamp.read(in));
    }

    /**
     * Whether crashes alone can have left this stamp in the mark. A later one shows that the disk is old. An earlier
     * one, or none, shows that the mark is old or lost, and then it cannot vouch for the disk.
     */
    public boolean admits(@Nullable Stamp marked) {
        if (marked == null) {
            return false;
        }
        long lowestCount = confirmed.incarnation() == latest.incarnation() ? confirmed.count() : 0;
        return marked.equals(confirmed)
                || (marked.incarnation() == latest.incarnation()
                        && marked.count() >= lowestCount
                        && marked.count() <= latest.count());
    }

    public Writes putIn(Writes writes) {
        return writes.put(KEY, encode());
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(confirmed).put(latest);
    }
}
