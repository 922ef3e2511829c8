package granary.protocol.port;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import org.jspecify.annotations.Nullable;

/**
 * The port to the one small record that an orderer or an executor keeps outside its {@link Disk}, so that it stays as it is when an
 * older copy of the data is restored. A write that fails ends the machine, as a write to the disk does.
 */
public interface VoteMark {
    /**
     * Names one sync of a node's disk.
     *
     * @param incarnation is drawn at random at each start, so that two histories of one disk never share a stamp
     * @param count numbers that incarnation's syncs
     */
    record Stamp(long incarnation, long count) implements Encodable {
        /** The stamp of a node that has never run. Only creating a node writes it. */
        public static final Stamp FIRST = new Stamp(0, 0);

        public static Stamp read(LayoutReader in) {
            return new Stamp(in.i64(), in.i64());
        }

        @Override
        public void write(LayoutWriter out) {
            out.i64(incarnation).i64(count);
        }
    }

    /** Returns the stamp that the mark held, durably, when this machine started, or null if it was missing or damaged. */
    @Nullable
    Stamp found();

    /** Whether anything showed, when this machine started, that the node has had a mark. */
    default boolean wasInUse() {
        return found() != null;
    }

    /**
     * Calls back once the stamp will survive a loss of power. A crash before then leaves either stamp, the old or the
     * new. Only one write may be under way at a time.
     */
    void write(Stamp stamp, Runnable durable);
}
