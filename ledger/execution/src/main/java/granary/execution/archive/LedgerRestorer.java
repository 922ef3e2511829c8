package granary.execution.archive;

import granary.execution.ledger.Ledger;
import granary.execution.ledger.dedup.IdWindow;
import granary.execution.ledger.dedup.KeyedHash;
import granary.execution.ledger.history.LedgerHead;
import granary.execution.ledger.keys.KeyWindow;
import granary.execution.ledger.register.LeafStore;
import granary.execution.ledger.register.Register;
import granary.protocol.genesis.Epoch;
import granary.protocol.port.Disk;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Workers;
import granary.protocol.register.OpeningAccounts;
import granary.protocol.rows.LostRowsException;
import granary.protocol.state.BlockRecord;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Restores a ledger from the checkpoint on disk, after a restart or a snapshot. Each slow part runs as a task. */
final class LedgerRestorer {
    private final Disk disk;
    private final StoredBlocks blocks;
    private final Epoch epoch;
    private final OpeningAccounts opening;
    private final long layoutSeed;

    private @Nullable Register register;
    private @Nullable IdWindow window;

    LedgerRestorer(Disk disk, StoredBlocks blocks, Epoch epoch, OpeningAccounts opening, long layoutSeed) {
        this.disk = disk;
        this.blocks = blocks;
        this.epoch = epoch;
        this.opening = opening;
        this.layoutSeed = layoutSeed;
    }

    void restore(Workers workers, Consumer<Archive.Restored> done) {
        byte[] stored = disk.get(ArchiveTable.CHECKPOINT.key());
        if (stored == null) {
            workers.runInBackground(
                    () -> Ledger.open(epoch, opening, layoutSeed),
                    ledger -> done.accept(
                            new Archive.Restored(ledger, new Checkpoint(ledger.head(), null, CheckpointDeltas.NONE))));
            return;
        }
        Checkpoint checkpoint = UnreadableDataException.decodeStored(stored, Checkpoint::read);
        Runnable joinIfReady = () -> join(workers, checkpoint, done);
        build(workers, () -> window(checkpoint.head()), built -> window = built, joinIfReady);
        build(workers, () -> register(checkpoint), built -> register = built, joinIfReady);
    }

    private static <T> void build(Workers workers, Supplier<T> part, Consumer<T> keep, Runnable then) {
        workers.runInBackground(() -> unlessMalformed(part), keep.andThen(_ -> then.run()));
    }

    private void join(Workers workers, Checkpoint checkpoint, Consumer<Archive.Restored> done) {
        Register builtRegister = register;
        IdWindow builtWindow = window;
        if (builtRegister != null && builtWindow != null) {
            workers.runInBackground(
                    () -> unlessMalformed(() -> new Ledger(
                            epoch,
                            checkpoint.head(),
                            builtRegister,
                            builtWindow,
                            keys(checkpoint.head(), builtRegister))),
                    ledger -> done.accept(new Archive.Restored(ledger, checkpoint)));
        }
    }

    private Register register(Checkpoint checkpoint) {
        CheckpointDeltas deltas = checkpoint.deltas();
        LeafStore leaves = deltas.startAtGenesis() ? Register.openingLeaves(epoch, opening) : new LeafStore();
        for (long sequence = deltas.first(); sequence < deltas.next(); sequence++) {
            CheckpointDeltas.decode(blocks.require(deltas.key(sequence))).forEach(leaves::apply);
        }
        return new Register(leaves, checkpoint.head().state().records(), new KeyedHash(layoutSeed));
    }

    private static <T> T unlessMalformed(Supplier<T> step) {
        return UnreadableDataException.unlessMalformed(
                "the checkpoint does not hold together", () -> LostRowsException.indispensable(step));
    }

    private KeyWindow keys(LedgerHead head, Register restored) {
        var keys = new KeyWindow(epoch, new KeyedHash(layoutSeed));
        long afterMillis = head.timeMillis() - epoch.timing().idWindowMillis();
        KeyWindowRestorer.fill(keys, new StoredKeyLogs(disk), restored.keyLogHeads(), afterMillis);
        return keys;
    }

    /** Rebuilds the id window. Reading stops at the first block too old to matter, since the gap may begin there. */
    private IdWindow window(LedgerHead head) {
        var window = new IdWindow(epoch.timing(), new KeyedHash(layoutSeed), head.timeMillis());
        long earliestMillis = IdWindow.earliestBlockMillis(epoch.timing(), head.timeMillis());
        for (long height = head.height(); height > 0; height--) {
            BlockRecord record = blocks.record(height);
            if (record.timeMillis() < earliestMillis) {
                break;
            }
            blocks.results(record).forEach(window::add);
        }
        return window;
    }
}
