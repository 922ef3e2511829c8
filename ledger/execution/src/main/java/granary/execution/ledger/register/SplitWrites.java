package granary.execution.ledger.register;

import granary.protocol.port.Parallel;
import granary.protocol.register.LeafRange;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Splits a block's writes to the leaves into ranges of whole pages, with about as many changed accounts in each, so that
 * each range can be written and hashed on a core of its own. Its buffers serve block after block.
 */
final class SplitWrites {
    /** There are more ranges than cores, so that a core which starts late holds up little. */
    private static final int MOST_RANGES = 16;

    /** With its path, a changed leaf costs at least so many times as much as a leaf of a block's own trees. */
    private static final int LEAF_COST = 2;

    /** Buffers that an unusual block has made larger than this are not kept for the next. */
    private static final int MOST_KEPT_BYTES = 24 << 20;

    /** The changed leaves of each range, and the patches that redo and undo all the writes. */
    record Summary(List<ChangedNodes> ranges, LeafPatches redo, LeafPatches undo) {}

    private final LeafStore leaves;
    private final LeafWrites[] writers = new LeafWrites[MOST_RANGES];

    /** The slot at which each range starts, and then one that no leaf has. */
    private final int[] starts = new int[MOST_RANGES + 1];

    private int ranges;

    SplitWrites(LeafStore leaves) {
        this.leaves = leaves;
        renewBuffers();
    }

    /** Begins a block's writes with its tails. They change no leaf's length, so no range disturbs another. */
    void begin(AccountTails tails, Parallel parallel) {
        tails.sortBySlot();
        ranges = parallel.partsFor(LEAF_COST * tails.count(), MOST_RANGES);
        for (int range = 1; range < ranges; range++) {
            starts[range] = tails.slot(tails.count() / ranges * range) & -LeafRange.PAGE_SIZE;
        }
        starts[ranges] = Integer.MAX_VALUE;
        parallel.forEach(
                ranges,
                range -> writers[range].writeTails(
                        tails, tails.countBelow(starts[range]), tails.countBelow(starts[range + 1])));
    }

    void write(int slot, byte[] leaf) {
        int range = 0;
        while (starts[range + 1] <= slot) {
            range++;
        }
        writers[range].write(slot, leaf);
    }

    /** Ends the block, which leaves the register with that many records. */
    Summary end(int size, Parallel parallel) {
        var changed = new ChangedNodes[ranges];
        parallel.forEach(ranges, range -> changed[range] = writers[range].summarise(size));
        var summary = new Summary(List.of(changed), join(LeafWrites::redo), join(LeafWrites::undo));
        if (Stream.of(writers).mapToLong(LeafWrites::bufferBytes).sum() > MOST_KEPT_BYTES) {
            renewBuffers();
        }
        return summary;
    }

    private LeafPatches join(Function<LeafWrites, LeafPatches.Builder> kind) {
        return LeafPatches.Builder.join(
                Stream.of(writers).limit(ranges).map(kind).toList());
    }

    private void renewBuffers() {
        Arrays.setAll(writers, _ -> new LeafWrites(leaves));
    }
}
