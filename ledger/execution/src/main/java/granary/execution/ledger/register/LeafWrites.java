package granary.execution.ledger.register;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Writes one block's changes to the leaves, and remembers what it overwrote. */
final class LeafWrites {
    /** The changed slots in rising order, with the patches that redo and undo the writes. */
    @SuppressWarnings("ArrayRecordComponent")
    record Summary(int[] slots, LeafPatches redo, LeafPatches undo) {}

    private record Write(int slot, byte[] before, byte[] after) {}

    private final LeafStore leaves;
    private final List<Write> writes = new ArrayList<>();

    LeafWrites(LeafStore leaves) {
        this.leaves = leaves;
    }

    void write(int slot, byte[] leaf) {
        writes.add(new Write(slot, leaves.copy(slot), leaf));
        leaves.write(slot, leaf);
    }

    Summary summarise() {
        // The writes are sorted by slot, and within a slot in the order in which they were made.
        var order = new long[writes.size()];
        Arrays.setAll(order, i -> (long) writes.get(i).slot << Integer.SIZE | i);
        Arrays.sort(order);
        var slots = IntStream.builder();
        var redo = new LeafPatches.Builder(order.length);
        var undo = new LeafPatches.Builder(order.length);
        for (int i = 0; i < order.length; i++) {
            Write first = writes.get((int) order[i]);
            while (i + 1 < order.length && order[i + 1] >>> Integer.SIZE == first.slot) {
                i++;
            }
            byte[] after = writes.get((int) order[i]).after;
            int differing = Arrays.mismatch(first.before, after);
            int kept = differing < 0 ? after.length : differing;
            slots.add(first.slot);
            redo.add(first.slot, kept, after);
            undo.add(first.slot, UndoFilter.keptOf(kept), first.before);
        }
        return new Summary(slots.build().toArray(), redo.build(), undo.build());
    }
}
