package granary.execution.archive;

import granary.execution.ledger.ExecutedBlock;
import granary.execution.ledger.Ledger;
import granary.execution.ledger.history.LedgerHead;
import granary.execution.ledger.history.PackedResults;
import granary.execution.ledger.register.LeafPatches;
import granary.execution.ledger.register.Register;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.port.Host;
import granary.protocol.port.Writes;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes an incremental checkpoint every few seconds of work. Its cost follows that work, not the number of accounts:
 * it stores one patch for each changed leaf, and half as many bytes again of whole leaves from a sweep that goes round the
 * register. Each time the sweep comes round, everything from before its start is deleted.
 */
public final class Checkpointer {
    /** The least that a checkpoint copies of whole leaves. */
    private static final int LEAST_SWEPT_BYTES = 16 << 10;
    /** The size of one stored list of patches. */
    static final int DELTA_BYTES = 1 << 20;

    /** How many checkpoints' worth of work may pile up behind one that is being written. */
    private static final int MOST_OVERDUE = 4;

    /** The patches wait in memory, so a checkpoint is also due when they take this much. */
    private static final long PATCH_BYTES = 32 << 20;

    /** A busy ledger's checkpoint is also due after this much of its time. Slow blocks would otherwise lengthen a restart's replay. */
    private static final long BUSY_MILLIS = 3200;

    /** A ledger counts as busy once its period's results are at most this many times those since the last checkpoint. */
    private static final int BUSY_SHARE = 8;

    /** A checkpoint is due after this many blocks, or this many results, and up to half as many again. */
    public record Period(int blocks, int results) {
        /**
         * Returns the most results since the last durable checkpoint: those of the checkpoint that is being written,
         * and those that pile up behind it.
         */
        public long mostUnindexedResults(int blockWeight) {
            return 2 * ((long) MOST_OVERDUE * results + blockWeight);
        }
    }

    private final Archive archive;
    private final Host host;
    private final Ledger ledger;
    private final Period period;
    private final Consumer<Runnable> afterEntries;
    private final Runnable written;
    private final List<LeafPatches> patches = new ArrayList<>();
    private final List<PackedResults> unindexed = new ArrayList<>();
    private long unindexedResults;
    private long firstUnindexedMillis;
    private CheckpointDeltas deltas;
    private long patchBytes;
    private @Nullable VoteCertificate finalization;

    /** The period is randomized, or all executors would load their disks, and be late, at the same moments. */
    private int duePercent;

    /** What merging left of the last checkpoint's patches. The sweep is copied before this one's are merged. */
    private long mergedPercent = 100;

    private boolean writing;
    private boolean closed;

    /**
     * Continues from a restored checkpoint.
     *
     * @param afterEntries runs an event once the entries of all blocks so far are written, because no block under a
     *     checkpoint will run again
     */
    public Checkpointer(
            Archive archive,
            Host host,
            Archive.Restored from,
            Period period,
            Consumer<Runnable> afterEntries,
            Runnable written) {
        this.archive = archive;
        this.host = host;
        this.period = period;
        this.afterEntries = afterEntries;
        this.written = written;
        ledger = from.ledger();
        deltas = from.checkpoint().deltas();
        duePercent = host.random().nextInt(100, 200);
    }

    public void ran(ExecutedBlock block, @Nullable VoteCertificate itsFinalization) {
        LeafPatches redo = block.change().redo();
        if (redo.count() > 0) {
            patches.add(redo);
            patchBytes += redo.bytes();
        }
        if (unindexed.isEmpty()) {
            firstUnindexedMillis = block.record().timeMillis();
        }
        unindexed.add(block.results());
        unindexedResults += block.results().count();
        finalization = itsFinalization;
        writeIfDue();
    }

    /** Whether the disk is so slow that no further block should start. */
    public boolean isOverdue() {
        return hasPiledUp(100 * MOST_OVERDUE);
    }

    /** Whether no further block should start once a block with so many results has been counted. */
    public boolean isOverdueAfter(long results) {
        return unindexedResults + results >= (long) MOST_OVERDUE * period.results;
    }

    /** Stops writing checkpoints, because the ledger is being replaced. */
    public void close() {
        closed = true;
    }

    private boolean hasPiledUp(long percent) {
        return 100L * unindexed.size() >= percent * period.blocks
                || 100 * unindexedResults >= percent * period.results
                || 100 * patchBytes >= percent * PATCH_BYTES;
    }

    private boolean hasBeenBusyFor(long percent) {
        return BUSY_SHARE * unindexedResults >= period.results
                && ledger.head().timeMillis() - firstUnindexedMillis >= percent * BUSY_MILLIS / 100;
    }

    private void writeIfDue() {
        if (writing || !(hasPiledUp(duePercent) || hasBeenBusyFor(duePercent))) {
            return;
        }
        writing = true;
        duePercent = host.random().nextInt(100, 150);
        var writes = new Writes();
        List<LeafPatches> changes = List.copyOf(patches);
        List<LeafPatches> swept = changes.isEmpty() ? List.of() : sweep();
        long unmergedBytes = patchBytes;
        patches.clear();
        patchBytes = 0;
        LedgerHead head = ledger.head();
        VoteCertificate itsFinalization = finalization;
        CheckpointDeltas before = deltas;
        List<PackedResults> results = List.copyOf(unindexed);
        unindexed.clear();
        unindexedResults = 0;
        IdIndex index = archive.index();
        host.workers()
                .run(
                        () -> {
                            index.put(writes, results);
                            return DeltaWrites.after(
                                    before, changes, swept, head.state().records());
                        },
                        added -> {
                            deltas = added.deltas();
                            mergedPercent =
                                    unmergedBytes == 0 ? mergedPercent : 100 * added.mergedBytes() / unmergedBytes;
                            if (deltas.first() > before.first()) {
                                writes.deleteRange(before.key(before.first()), before.key(deltas.first()));
                            }
                            var checkpoint = new Checkpoint(head, itsFinalization, deltas);
                            writeAhead(added.writes(), () -> afterEntries.accept(() -> commit(checkpoint, writes)));
                        });
    }

    /**
     * Writes the deltas one at a time, so that no block's sync waits behind all of them. Nothing reads them until a
     * checkpoint names them, and after a crash the next one writes over them.
     */
    private void writeAhead(Queue<Writes> encoded, Runnable then) {
        if (encoded.isEmpty()) {
            then.run();
        } else if (!closed) {
            archive.store(encoded.remove(), () -> writeAhead(encoded, then));
        }
    }

    private void commit(Checkpoint checkpoint, Writes contents) {
        if (!closed) {
            archive.commit(checkpoint, contents, () -> onDurable(checkpoint.head()));
        }
    }

    /** Copies the sweep's next leaves. */
    private List<LeafPatches> sweep() {
        var swept = new ArrayList<LeafPatches>();
        int cursor = deltas.sweepCursor();
        Register register = ledger.register();
        for (long left = Math.max(LEAST_SWEPT_BYTES, patchBytes * mergedPercent / 200);
                left > 0 && cursor < register.size(); ) {
            swept.add(register.copyFrom(cursor, (int) Math.min(left, DELTA_BYTES)));
            cursor += swept.getLast().count();
            left -= swept.getLast().bytes();
        }
        return swept;
    }

    /** Ids leave memory only now that the index has them, so that every id can always be found in one or the other. */
    private void onDurable(LedgerHead head) {
        writing = false;
        if (!closed) {
            ledger.forgetIdsClosedAt(head.timeMillis());
            host.monitor().gauge("checkpoint_height", head.height());
            writeIfDue();
            written.run();
        }
    }
}
