package granary.execution.archive;

import static java.util.Objects.requireNonNull;

import granary.execution.ledger.Ledger;
import granary.execution.ledger.dedup.IdWindow;
import granary.execution.ledger.dedup.KeyedHash;
import granary.execution.ledger.history.LedgerHead;
import granary.execution.ledger.history.PackedResults;
import granary.execution.ledger.keys.KeyWindow;
import granary.execution.ledger.register.LeafPatches;
import granary.execution.ledger.register.LeafStore;
import granary.execution.ledger.register.OpeningLeaves;
import granary.execution.ledger.register.Register;
import granary.protocol.genesis.Epoch;
import granary.protocol.port.Disk;
import granary.protocol.port.Parallel;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.register.OpeningAccounts;
import granary.protocol.rows.LostRowsException;
import granary.protocol.state.BlockRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Restores a ledger from the checkpoint on disk, after a restart or a snapshot. It is one task, which reads and builds on
 * all cores. The register and both windows are whole when it ends, so no block ever runs on a part of the state.
 */
public final class LedgerRestorer {
    /** The deltas of a checkpoint that are in memory together while the register is rebuilt. */
    private static final int DELTAS_PER_READ = 32;

    /** The blocks of the id window are read in this many stretches, side by side. */
    private static final int ID_STRETCHES = 16;

    private final Disk disk;
    private final StoredBlocks blocks;
    private final Epoch epoch;
    private final OpeningAccounts opening;
    private final long layoutSeed;
    private final Parallel parallel;

    private @Nullable Register register;
    private @Nullable KeyWindow keys;
    private @Nullable IdWindow ids;

    public LedgerRestorer(Disk disk, Epoch epoch, OpeningAccounts opening, long layoutSeed, Parallel parallel) {
        this.disk = disk;
        this.epoch = epoch;
        this.opening = opening;
        this.layoutSeed = layoutSeed;
        this.parallel = parallel;
        blocks = new StoredBlocks(disk);
    }

    public Archive.Restored restore() {
        byte[] stored = disk.get(ArchiveTable.CHECKPOINT.key());
        if (stored == null) {
            Ledger ledger = Ledger.open(epoch, opening, layoutSeed, parallel);
            return new Archive.Restored(ledger, new Checkpoint(ledger.head(), null, CheckpointDeltas.NONE));
        }
        Checkpoint checkpoint = UnreadableDataException.decodeStored(stored, Checkpoint::read);
        Ledger ledger = UnreadableDataException.unlessMalformed(
                "the checkpoint does not hold together",
                () -> LostRowsException.indispensable(() -> ledger(checkpoint)));
        return new Archive.Restored(ledger, checkpoint);
    }

    /** The keys follow the register, which says where their logs end. */
    private Ledger ledger(Checkpoint checkpoint) {
        LedgerHead head = checkpoint.head();
        parallel.all(
                () -> {
                    register = register(checkpoint);
                    keys = keys(head, register);
                },
                () -> ids = ids(head));
        return new Ledger(epoch, head, requireNonNull(register), requireNonNull(ids), requireNonNull(keys));
    }

    private Register register(Checkpoint checkpoint) {
        CheckpointDeltas deltas = checkpoint.deltas();
        int records = checkpoint.head().state().records();
        LeafStore leaves = deltas.startAtGenesis() ? OpeningLeaves.of(epoch, opening, parallel) : new LeafStore();
        for (long next = deltas.first(); next < deltas.next(); next += DELTAS_PER_READ) {
            long first = next;
            List<List<LeafPatches>> read = parallel.map(
                    (int) Math.min(DELTAS_PER_READ, deltas.next() - first),
                    delta -> CheckpointDeltas.decode(blocks.require(deltas.key(first + delta))));
            leaves.apply(read.stream().flatMap(List::stream).toList(), records, parallel);
        }
        return new Register(leaves, records, new KeyedHash(layoutSeed), parallel);
    }

    private KeyWindow keys(LedgerHead head, Register restored) {
        var window = new KeyWindow(epoch, new KeyedHash(layoutSeed));
        long afterMillis = head.timeMillis() - epoch.timing().idWindowMillis();
        new KeyWindowRestorer(new StoredKeyLogs(disk), parallel).fill(window, restored.keyLogHeads(), afterMillis);
        return window;
    }

    private IdWindow ids(LedgerHead head) {
        List<BlockRecord> records = recordsInWindow(head);
        List<Stream<PackedResults>> stretches = IntStream.range(0, ID_STRETCHES)
                .mapToObj(stretch -> records
                        .subList(records.size() * stretch / ID_STRETCHES, records.size() * (stretch + 1) / ID_STRETCHES)
                        .stream()
                        .map(blocks::results))
                .toList();
        return IdWindow.load(epoch.timing(), new KeyedHash(layoutSeed), head.timeMillis(), stretches, parallel);
    }

    /** Returns them oldest first. Reading stops at the first block too old to matter, since the gap may begin there. */
    private List<BlockRecord> recordsInWindow(LedgerHead head) {
        long earliestMillis = IdWindow.earliestBlockMillis(epoch.timing(), head.timeMillis());
        var records = new ArrayList<BlockRecord>();
        for (long height = head.height(); height > 0; height--) {
            BlockRecord record = blocks.record(height);
            if (record.timeMillis() < earliestMillis) {
                break;
            }
            records.add(record);
        }
        return records.reversed();
    }
}
