package granary.execution.archive;

import granary.execution.ledger.register.LeafPatches;
import granary.execution.ledger.register.PatchMerger;
import granary.protocol.port.Writes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * The deltas that one checkpoint adds, with a write for each. A task makes them.
 *
 * @param deltas all that the checkpoint needs, with these
 * @param mergedBytes the size of the blocks' patches once they are merged
 */
record DeltaWrites(CheckpointDeltas deltas, Queue<Writes> writes, long mergedBytes) {
    static DeltaWrites after(
            CheckpointDeltas before, List<LeafPatches> ofBlocks, List<LeafPatches> swept, int records) {
        var waiting = new ArrayDeque<>(PatchMerger.merge(ofBlocks, records));
        long mergedBytes = waiting.stream().mapToLong(LeafPatches::bytes).sum();
        waiting.addAll(swept);
        var writes = new ArrayDeque<Writes>();
        while (!waiting.isEmpty()) {
            var delta = new ArrayList<LeafPatches>();
            for (int bytes = 0;
                    bytes < Checkpointer.DELTA_BYTES && !waiting.isEmpty();
                    bytes += delta.getLast().bytes()) {
                delta.add(waiting.remove());
            }
            writes.add(new Writes().put(before.key(before.next() + writes.size()), CheckpointDeltas.encode(delta)));
        }
        long next = before.next() + writes.size();
        int cursor = before.sweepCursor()
                + swept.stream().mapToInt(LeafPatches::count).sum();
        return new DeltaWrites(
                cursor >= records ? before.sweepEnded(next) : before.sweptTo(cursor, next), writes, mergedBytes);
    }
}
