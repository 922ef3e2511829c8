package granary.execution.index.store;

import granary.protocol.codec.LayoutReader;
import granary.protocol.port.Writes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * An index row that says where one member's entries lie in one {@link EntrySlice} of a block, so that they can be
 * listed without a scan. The positions are indexes within the block, in rising order.
 */
public record FeedRun(long height, List<Integer> indexes) {
    /** Builds the row of one run. */
    static final class Builder {
        private final int member;
        private final long firstSequence;
        private ByteBuffer row = ByteBuffer.allocate(256);
        private int lastIndex;

        Builder(long height, int member, long firstSequence) {
            this.member = member;
            this.firstSequence = firstSequence;
            Varints.write(row, height);
        }

        void add(int index) {
            if (row.remaining() < Varints.MAX_BYTES) {
                row = ByteBuffer.allocate(2 * row.capacity()).put(row.flip());
            }
            Varints.write(row, index - lastIndex);
            lastIndex = index;
        }

        void putIn(Writes writes) {
            writes.put(IndexTable.BY_MEMBER.key(member, firstSequence), Arrays.copyOf(row.array(), row.position()));
        }
    }

    public static FeedRun read(LayoutReader in) {
        long height = Varints.read(in);
        var indexes = new ArrayList<Integer>();
        int index = 0;
        do {
            index += Varints.readInt(in);
            indexes.add(index);
        } while (in.remaining() > 0);
        return new FeedRun(height, indexes);
    }
}
