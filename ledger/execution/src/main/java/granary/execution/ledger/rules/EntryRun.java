package granary.execution.ledger.rules;

import granary.protocol.codec.Bytes;
import granary.protocol.state.Entry;
import granary.protocol.state.PackedEntries;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** Consecutive entries of the running block, in buffers of their own, so that one core can hash them while another makes more. */
public final class EntryRun {
    /** The index in the block of the first entry. */
    int first;

    int count;
    ByteBuffer entries;

    /** For each entry, the index in the block of its account's previous one. */
    int[] earlier;

    /** Where each entry starts, and then where the next one will. */
    int[] starts;

    EntryRun(int mostEntries, int mostBytes) {
        entries = ByteBuffer.allocate(mostBytes);
        earlier = new int[mostEntries];
        starts = new int[mostEntries + 1];
    }

    /** Returns the index in the block that follows the last entry. */
    public int end() {
        return first + count;
    }

    /** Makes room for one more entry of that length. */
    void reserve(int bytes) {
        if (count == earlier.length) {
            earlier = Arrays.copyOf(earlier, count + count / 2 + 1);
            starts = Arrays.copyOf(starts, earlier.length + 1);
        }
        if (entries.remaining() < bytes) {
            entries = ByteBuffer.allocate(entries.capacity() + entries.capacity() / 4 + Entry.MAX_BYTES)
                    .put(entries.flip());
        }
    }

    void restartAt(int index) {
        first = index;
        count = 0;
        entries.clear();
    }

    /** Copies all the runs of a block into one array. */
    static PackedEntries join(List<EntryRun> runs) {
        var bytes = ByteBuffer.allocate(
                runs.stream().mapToInt(run -> run.entries.position()).sum());
        var starts = new int[runs.getLast().end() + 1];
        for (EntryRun run : runs) {
            for (int entry = 1; entry <= run.count; entry++) {
                starts[run.first + entry] = bytes.position() + run.starts[entry];
            }
            bytes.put(run.entries.array(), 0, run.entries.position());
        }
        return new PackedEntries(Bytes.wrap(bytes.array()), starts);
    }
}
