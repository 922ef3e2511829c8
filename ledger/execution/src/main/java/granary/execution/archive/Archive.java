package granary.execution.archive;

import granary.execution.checkpoint.CheckpointFile;
import granary.execution.ledger.ExecutedBlock;
import granary.execution.ledger.Ledger;
import granary.execution.ledger.dedup.IdWindow;
import granary.execution.ledger.history.HistoryFrontier;
import granary.execution.ledger.history.LedgerHead;
import granary.execution.ledger.history.SealedHead;
import granary.execution.ledger.keys.KeyLogGrowth;
import granary.execution.ledger.register.LeafPatches;
import granary.protocol.chain.BlockHeader;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Signed;
import granary.protocol.genesis.Volumes;
import granary.protocol.message.ChunkQuery;
import granary.protocol.port.Disk;
import granary.protocol.port.DiskHeader;
import granary.protocol.port.Host;
import granary.protocol.port.ImmutableFiles;
import granary.protocol.port.NodeIdentity;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Writes;
import granary.protocol.register.KeyLogHead;
import granary.protocol.register.OpeningAccounts;
import granary.protocol.register.RecordKey;
import granary.protocol.rows.FileCatalogue;
import granary.protocol.rows.LostRowsException;
import granary.protocol.state.Attestation;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An executor's on-disk store of block records, results, checkpoints and downloaded snapshots. It tracks which blocks it holds.
 */
public final class Archive {
    /** A ledger that has been restored from a checkpoint. */
    public record Restored(Ledger ledger, Checkpoint checkpoint) {}

    private final Disk disk;

    private final Host host;
    private final StoredBlocks blocks;
    private final IdIndex index;
    private final ArchiveReads reads;
    private final PinnedUndos pinnedUndos;

    /** The key logs that have entries, by number, as of the last block that was appended. */
    private final SortedMap<Integer, KeyLogHead> keyLogHeads = new TreeMap<>();

    private Epoch epoch;
    private ArchiveGaps gaps;
    private long checkpointHeight;
    private long checkpointMillis;
    private long excusedHeight;

    /** A replay that was stopped may still report blocks through this height, whose rows have been deleted. */
    private long prunedHeight;

    /** Counts the times that the excused height has fallen. */
    private int refills;

    private HistoryFrontier checkpointHistory = HistoryFrontier.EMPTY;

    /** The archive holds nothing that cannot be computed again, so an empty one is simply a ledger at height 0. */
    public Archive(NodeIdentity identity, Host host, Disk disk) {
        this.disk = disk;
        this.host = host;
        epoch = identity.epoch();
        if (!DiskHeader.isOn(disk, epoch, identity.self())) {
            disk.write(DiskHeader.of(epoch, identity.self()), () -> {});
        }
        blocks = new StoredBlocks(disk);
        index = new IdIndex(epoch.timing(), indexSeed());
        reads = new ArchiveReads(host, disk);
        gaps = ArchiveGaps.storedOn(disk);
        pinnedUndos = new PinnedUndos(disk);
    }

    public void enter(Epoch next) {
        epoch = next;
    }

    public StoredBlocks blocks() {
        return blocks;
    }

    public IdIndex index() {
        return index;
    }

    public StoredKeyLogs keyLogs() {
        return new StoredKeyLogs(disk);
    }

    public List<KeyLogHead> keyLogHeads() {
        return List.copyOf(keyLogHeads.values());
    }

    public long sizeOf(RecordKey.OfKeyLog log) {
        return KeyLogHead.frontierIn(keyLogHeads.get(log.number())).size();
    }

    public PinnedUndos pinnedUndos() {
        return pinnedUndos;
    }

    public ArchiveGaps gaps() {
        return gaps;
    }

    /** The height of the latest checkpoint, which is on disk before any later write. It is zero until a ledger is restored. */
    public long checkpointHeight() {
        return checkpointHeight;
    }

    long checkpointMillis() {
        return checkpointMillis;
    }

    /** Returns a task that reads a part of a checkpoint file. It gives no bytes if the node has no such part. */
    public Function<ArchiveReader, byte[]> checkpointPart(ChunkQuery.FilePart part) {
        ImmutableFiles.Name name = CheckpointFile.nameAt(part.height());
        Hash network = epoch.network();
        return _ -> {
            try (var file = new CheckpointFile(
                    FileCatalogue.FILED.has(disk, name) ? disk.files().open(name) : null, network)) {
                return file.part(part.number())
                        .or(() -> part.number() == 0 ? new CheckpointHeads(disk).at(part.height()) : Optional.empty())
                        .orElse(new byte[0]);
            }
        };
    }

    /** Returns the highest gap, which is closed only if there is none. */
    public ArchiveGap gap() {
        return gaps.highest();
    }

    /** The gaps through this height need not be filled, because the archivers have the duty to keep those blocks. */
    public long excusedHeight() {
        return excusedHeight;
    }

    public void excuseThrough(long height) {
        refills += height < excusedHeight ? 1 : 0;
        prunedHeight = Math.min(prunedHeight, height);
        excusedHeight = height;
    }

    int refills() {
        return refills;
    }

    /** Counts the blocks whose results must still be fetched. */
    public long lackedBlocks() {
        return gaps.blocksAbove(excusedHeight);
    }

    public boolean lacksResults() {
        return gap().heldFrom() - 1 > excusedHeight;
    }

    /** Whether even the block above the highest gap need no longer be kept. This reads the disk. */
    public boolean isGapOld(long keepMillis) {
        return gap().heldFrom() <= checkpointHeight && isBefore(gap().heldFrom(), horizonMillis(keepMillis));
    }

    /**
     * Returns a task that counts the volumes which need no longer be kept, up to the number that it is given. It counts none unless they
     * reach past every gap. So many are known to be that old.
     */
    public LongUnaryOperator oldVolumes(long keepMillis, long known) {
        Volumes volumes = epoch.genesis().volumes();
        long horizonMillis = horizonMillis(keepMillis);
        long least = Math.max(known + 1, volumes.of(gap().heldFrom() - 1) + 1);
        long most = volumes.of(checkpointHeight);
        return limit -> {
            long found = Math.min(known, limit);
            // Mostly no further volume is old, and the first probe shows that.
            for (long low = least, high = Math.min(most, limit), probe = low; low <= high; probe = (low + high) / 2) {
                if (isBefore(volumes.firstHeight(probe), horizonMillis)) {
                    found = probe;
                    low = probe + 1;
                } else {
                    high = probe - 1;
                }
            }
            return found;
        };
    }

    /** A start needs the id window, however short the time to keep is. */
    private long horizonMillis(long keepMillis) {
        return Math.min(checkpointMillis - keepMillis, IdWindow.earliestBlockMillis(epoch.timing(), checkpointMillis));
    }

    private boolean isBefore(long height, long timeMillis) {
        return LostRowsException.unlessLost(() -> blocks.findRecord(height))
                .flatMap(Function.identity())
                .filter(record -> record.timeMillis() < timeMillis)
                .isPresent();
    }

    /** Makes one gap of the blocks through that height, and adds that to the writes that delete them. */
    public Writes prune(long last, Writes writes) {
        prunedHeight = last;
        reads.onPruned();
        gaps = gaps.with(new ArchiveGap(0, last + 1));
        return writes.put(ArchiveTable.GAP.key(), gaps.encode());
    }

    /** Whether a read may still take pruned blocks for held. */
    public boolean hasReadsFromBeforePruning() {
        return reads.areAnyStale();
    }

    /** Reads the block of the latest checkpoint from the disk. Without a checkpoint it is block 0. */
    public BlockHeader checkpointBlock() {
        byte[] stored = disk.get(ArchiveTable.CHECKPOINT.key());
        return stored == null
                ? BlockHeader.first(epoch)
                : UnreadableDataException.decodeStored(stored, Checkpoint::read)
                        .head()
                        .header();
    }

    /** Builds the ledger of the latest checkpoint, in the background. */
    public void restore(OpeningAccounts opening, Consumer<Restored> done) {
        var restorer = new LedgerRestorer(
                disk, epoch, opening, host.random().nextLong(), host.workers().parallel());
        host.workers().runInBackground(restorer::restore, restored -> {
            noteCheckpoint(restored.ledger().head());
            resumeKeyLogs(restored.ledger().register().keyLogHeads());
            done.accept(restored);
        });
    }

    /** The attestation is null if this node has signed none for the block. */
    public void append(ExecutedBlock block, @Nullable Signed<Attestation> attestation, Runnable written) {
        var writes = new Writes();
        if (attestation != null) {
            writes.put(ArchiveTable.ATTESTATION.key(block.height()), attestation.encode());
        }
        StoredBlocks.putRecord(writes, block.record(), block.completed());
        StoredBlocks.putResults(writes, block.results());
        for (KeyLogGrowth growth : block.keyLogs()) {
            StoredKeyLogs.put(writes, growth);
            keyLogHeads.put(growth.head().key().number(), growth.head());
        }
        disk.write(writes, written);
    }

    /** Calls back once reads will find everything that has been written so far. */
    public void afterWritten(Runnable written) {
        disk.write(new Writes(), written);
    }

    /** See {@link ArchiveReads#query}. */
    public <T> void query(Supplier<T> task, Consumer<T> done) {
        reads.query(task, done);
    }

    /** See {@link ArchiveReads#queryMetered}. */
    public <T> void queryMetered(Function<ArchiveReader, T> task, ObjLongConsumer<T> done) {
        reads.queryMetered(task, done);
    }

    /** See {@link ArchiveReads#queryFor}. */
    public <T> void queryFor(ClientId client, Function<ArchiveReader, T> task, T ifPruned, Consumer<T> done) {
        reads.queryFor(client, task, ifPruned, done);
    }

    /** Writes checked records or results of a gap. They count as held only once {@link #hold} says so. */
    public void store(Writes fetched, Runnable written) {
        disk.write(fetched, written);
    }

    /** Takes blocks out of the gaps. Their records, their results and their part of the id index must be stored. */
    public void hold(long first, long last) {
        gaps = gaps.without(Math.max(first, prunedHeight + 1), Math.max(last, prunedHeight));
        disk.write(new Writes().put(ArchiveTable.GAP.key(), gaps.encode()), () -> {});
    }

    /** Makes a gap of blocks that the disk has lost. They will be checked against the history through the last of them. */
    void reopen(long first, HistoryFrontier through) {
        var peaks = new Writes();
        StoredBlocks.putPeaks(peaks, through);
        disk.write(peaks, () -> open(new ArchiveGap(first - 1, through.size() + 1)));
    }

    /**
     * Returns the history through the highest gap's last block, against which its blocks are checked. If that lay in a lost file, the gap
     * first grows to the end of its volume, whose history stays in the database.
     */
    public HistoryFrontier historyOverGap() {
        long top = gap().heldFrom() - 1;
        return LostRowsException.unlessLost(() -> blocks.frontier(top)).orElseGet(() -> {
            Volumes volumes = epoch.genesis().volumes();
            long last = volumes.lastHeight(volumes.of(top));
            HistoryFrontier history = LostRowsException.indispensable(() -> blocks.frontier(last));
            open(new ArchiveGap(gap().heldThrough(), last + 1));
            return history;
        });
    }

    private void open(ArchiveGap gap) {
        gaps = gaps.with(gap);
        disk.write(new Writes().put(ArchiveTable.GAP.key(), gaps.encode()), () -> {});
    }

    /** Deletes earlier attempts at a snapshot, and returns the gap that this one leaves before any of it is filled. */
    public ArchiveGap beginSnapshot(long height) {
        disk.write(deleteGenerations(checkpointHeight + 1, Long.MAX_VALUE), () -> {});
        return new ArchiveGap(checkpointHeight, height + 1);
    }

    public void storeSnapshotPage(long height, int page, LeafPatches leaves, Runnable written) {
        disk.write(
                new Writes().put(ArchiveTable.DELTA.key(height, page), CheckpointDeltas.encode(List.of(leaves))),
                written);
    }

    /**
     * Makes a snapshot the checkpoint, in one write. Its pages and its id window must be stored already. Blocks that ran
     * during the download, up to the latest checkpoint, stay held.
     */
    public void adoptSnapshot(SealedHead snapshot, int pages, ArchiveGap left, Runnable durable) {
        var checkpoint = new Checkpoint(
                snapshot.head(), snapshot.seal().finalization(), CheckpointDeltas.whole(snapshot.height(), pages));
        gaps = gaps.with(new ArchiveGap(checkpointHeight, left.heldFrom()));
        var writes = deleteGenerations(0, snapshot.height())
                .put(ArchiveTable.CHECKPOINT.key(), checkpoint.encode())
                .put(ArchiveTable.GAP.key(), gaps.encode());
        // The backfill compares these with the sealed history, and an abandoned download may have written over them.
        StoredBlocks.putPeaks(writes, checkpointHistory);
        disk.sync(writes, durable);
    }

    void commit(Checkpoint checkpoint, Writes contents, Runnable durable) {
        noteCheckpoint(checkpoint.head());
        disk.sync(contents.put(ArchiveTable.CHECKPOINT.key(), checkpoint.encode()), durable);
    }

    private void noteCheckpoint(LedgerHead head) {
        checkpointHeight = head.height();
        checkpointMillis = head.timeMillis();
        checkpointHistory = head.history();
    }

    private void resumeKeyLogs(List<KeyLogHead> heads) {
        keyLogHeads.clear();
        heads.forEach(head -> keyLogHeads.put(head.key().number(), head));
    }

    private static Writes deleteGenerations(long from, long until) {
        return new Writes().deleteRange(ArchiveTable.DELTA.key(from), ArchiveTable.DELTA.key(until));
    }

    private long indexSeed() {
        byte[] stored = disk.get(ArchiveTable.INDEX_SEED.key());
        if (stored != null) {
            return UnreadableDataException.decodeStored(stored, LayoutReader::i64);
        }
        if (disk.get(ArchiveTable.CHECKPOINT.key()) != null) {
            throw new UnreadableDataException("the seed of the id index is missing");
        }
        long seed = host.random().nextLong();
        disk.write(
                new Writes()
                        .put(
                                ArchiveTable.INDEX_SEED.key(),
                                new LayoutWriter().i64(seed).toArray()),
                () -> {});
        return seed;
    }
}
