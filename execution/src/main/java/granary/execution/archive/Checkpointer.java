package granary.execution.archive;

import granary.execution.ledger.AccountStates;
import granary.execution.ledger.Head;
import granary.execution.ledger.Ledger;
import granary.execution.ledger.PackedResults;
import granary.execution.ledger.RanBlock;
import granary.execution.ledger.Register;
import granary.protocol.chain.Block;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.port.Host;
import granary.protocol.port.Writes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes a checkpoint every few seconds of work. Its cost follows that work, not the number of accounts: it stores the
 * accounts that changed, and half as many again from a sweep that goes round all the others. Each time the sweep comes
 * round, everything from before its start is deleted. Of the register it stores what differs from the last checkpoint.
 */
public final class Checkpointer {
    private static final int LEAST_SWEPT = 256;
    private static final int ACCOUNTS_PER_DELTA = 16_384;

    /** How many checkpoints' worth of work may pile up behind one that is being written. */
    private static final int MOST_OVERDUE = 4;

    /** The last checkpoint's register stays in memory, so one is due too when this much of that has been replaced. */
    private static final long REPLACED_BYTES = 32 << 20;

    /** A checkpoint is due after this many blocks, or this many results, and up to half as many again. */
    public record Period(int blocks, int results) {
        /** Since the last durable checkpoint: those of the one that is being written, and those that pile up behind it. */
        public long mostUnindexedResults() {
            return 2 * ((long) MOST_OVERDUE * results + Block.MAX_WEIGHT);
        }
    }

    private final Archive archive;
    private final Host host;
    private final Ledger ledger;
    private final Period period;
    private final Consumer<Runnable> afterEntries;
    private final Runnable written;
    private final BitSet changed = new BitSet();
    private final List<PackedResults> unindexed = new ArrayList<>();
    private long unindexedResults;
    private Deltas deltas;
    private Register storedRegister;
    private long replacedBytes;
    private @Nullable VoteCertificate finalization;

    /** Executors run the same blocks, and with equal periods would all load their disks, and be late, at the same moments. */
    private int duePercent;

    private boolean writing;
    private boolean closed;

    /** @param afterEntries runs an event once the entries of all blocks so far are written, since none of those will run again */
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
        storedRegister = ledger.register();
        deltas = from.checkpoint().deltas();
        duePercent = host.random().nextInt(100, 200);
    }

    /** The bytes are what the block replaced of the register. */
    public void ran(RanBlock block, @Nullable VoteCertificate itsFinalization, long itsReplacedBytes) {
        replacedBytes += itsReplacedBytes;
        AccountStates states = block.undo().states();
        for (int item = 0; item < states.count(); item++) {
            changed.set(states.number(item));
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

    /** It writes nothing more, because its ledger is being replaced. */
    public void close() {
        closed = true;
    }

    private boolean hasPiledUp(long percent) {
        return 100L * unindexed.size() >= percent * period.blocks
                || 100 * unindexedResults >= percent * period.results
                || 100 * replacedBytes >= percent * REPLACED_BYTES;
    }

    private void writeIfDue() {
        if (writing || !hasPiledUp(duePercent)) {
            return;
        }
        writing = true;
        duePercent = host.random().nextInt(100, 150);
        var writes = new Writes();
        if (!changed.isEmpty()) {
            putAccounts(writes);
        }
        var checkpoint = new Checkpoint(ledger.head(), finalization, deltas);
        List<PackedResults> results = List.copyOf(unindexed);
        unindexed.clear();
        unindexedResults = 0;
        Register before = storedRegister;
        Register register = ledger.register();
        storedRegister = register;
        replacedBytes = 0;
        IdIndex index = archive.index();
        host.workers()
                .run(
                        () -> {
                            index.put(writes, results);
                            new StoredRegister(checkpoint.deltas().generation()).putChanges(writes, before, register);
                            return writes;
                        },
                        contents -> afterEntries.accept(() -> commit(checkpoint, contents)));
    }

    private void commit(Checkpoint checkpoint, Writes contents) {
        if (!closed) {
            archive.commit(checkpoint, contents, () -> onDurable(checkpoint.head()));
        }
    }

    private void putAccounts(Writes writes) {
        int cursor = sweep(Math.max(LEAST_SWEPT, changed.cardinality() / 2));
        int[] numbers = changed.stream().toArray();
        changed.clear();
        long sequence = deltas.next();
        for (int from = 0; from < numbers.length; from += ACCOUNTS_PER_DELTA) {
            int[] some = Arrays.copyOfRange(numbers, from, Math.min(numbers.length, from + ACCOUNTS_PER_DELTA));
            writes.put(
                    deltas.key(sequence++),
                    ledger.accounts().states(some).packed().array());
        }
        Deltas after = cursor < 0 ? deltas.sweepEnded(sequence) : deltas.sweptTo(cursor, sequence);
        if (after.first() > deltas.first()) {
            writes.deleteRange(deltas.key(deltas.first()), deltas.key(after.first()));
        }
        deltas = after;
    }

    /** Marks the sweep's next accounts as changed. Returns where it stopped, or -1 if it has come round. */
    private int sweep(int count) {
        int cursor = ledger.accounts().nextEverChanged(deltas.sweepCursor());
        for (int swept = 0; swept < count && cursor >= 0; swept++) {
            changed.set(cursor);
            cursor = ledger.accounts().nextEverChanged(cursor + 1);
        }
        return cursor;
    }

    /** Ids leave memory only now that the index has them, so that every id can always be found in one or the other. */
    private void onDurable(Head head) {
        writing = false;
        if (!closed) {
            ledger.window().forgetClosedAt(head.timeMillis());
            host.monitor().gauge("checkpoint_height", head.height());
            writeIfDue();
            written.run();
        }
    }
}
