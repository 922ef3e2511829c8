package granary.execution.archive;

import granary.execution.ledger.register.LeafPatches;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import java.util.List;

/**
 * Identifies the stored increments from which an executor rebuilds its checkpointed state. Each is a delta, a list of
 * {@link LeafPatches}, and those from {@code first} up to {@code next} are applied in order.
 *
 * @param generation the height of the snapshot that they descend from, or 0. A snapshot that is being downloaded is
 *     written beside the checkpoint that it may replace, never over it
 * @param sweepFirst the delta with which the present sweep began
 * @param sweepCursor the slot that the sweep has reached
 */
record CheckpointDeltas(long generation, long first, long next, long sweepFirst, int sweepCursor) implements Encodable {
    static final CheckpointDeltas NONE = whole(0, 0);

    /** Describes deltas that together hold every leaf, with no sweep begun. */
    static CheckpointDeltas whole(long generation, long count) {
        return new CheckpointDeltas(generation, 0, count, count, 0);
    }

    static CheckpointDeltas read(LayoutReader in) {
        return new CheckpointDeltas(in.i64(), in.i64(), in.i64(), in.i64(), in.i32());
    }

    static byte[] encode(List<LeafPatches> delta) {
        var out = new LayoutWriter(Integer.BYTES
                + delta.stream()
                        .mapToInt(patches -> Integer.BYTES + patches.bytes())
                        .sum());
        out.i32(delta.size());
        delta.forEach(patches -> out.sized(patches.packed().array()));
        return out.toArray();
    }

    static List<LeafPatches> decode(byte[] delta) {
        return LayoutReader.decode(delta, in -> in.each(in.i32(), _ -> new LeafPatches(Bytes.wrap(in.sized()))));
    }

    /** Whether the deltas are all changes since genesis, and start from its leaves. Otherwise they hold every leaf. */
    boolean startAtGenesis() {
        return generation == 0 && first == 0;
    }

    byte[] key(long sequence) {
        return ArchiveTable.DELTA.key(generation, sequence);
    }

    CheckpointDeltas sweptTo(int cursor, long newNext) {
        return new CheckpointDeltas(generation, first, newNext, sweepFirst, cursor);
    }

    /** A sweep that has ended wrote every leaf again, so nothing older than its start is needed. */
    CheckpointDeltas sweepEnded(long newNext) {
        return new CheckpointDeltas(generation, sweepFirst, newNext, newNext, 0);
    }

    @Override
    public void write(LayoutWriter out) {
        out.i64(generation).i64(first).i64(next).i64(sweepFirst).i32(sweepCursor);
    }
}
