package granary.execution.index;

import granary.execution.archive.Archive;
import granary.execution.archive.ArchiveGaps;
import granary.execution.archive.ArchiveReader;
import granary.execution.index.store.BlockAccounts;
import granary.execution.index.store.EntrySlice;
import granary.execution.index.store.IndexTable;
import granary.execution.index.store.PageReader;
import granary.execution.index.store.ResultsNotHeldException;
import granary.execution.index.store.StoredSlice;
import granary.execution.ledger.ExecutedBlock;
import granary.execution.ledger.history.EntryTree;
import granary.execution.ledger.history.SealedHead;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.ClientId;
import granary.protocol.message.ChunkQuery;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Writes;
import granary.protocol.rows.LostRowsException;
import granary.protocol.state.BlockRecord;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the index of entries to disk, and tracks which blocks it holds. It outlives any one ledger. Slices and
 * segments are made in tasks and written one after another, so the machine's thread only passes them along.
 *
 * <p>Pages take their transactions' keys from the archive, so the caller gives the archive a block's results first.
 */
public final class EntryIndex {
    /** This is about 60 MB, at the standard capacity. Execution pauses once the index is this far behind, as it does for the archive. */
    private static final int MAX_QUEUED_ENTRIES = 1 << 18;

    /** Execution also waits once this many steps of indexing are queued. */
    private static final int MAX_QUEUED_STEPS = 512;

    /** Each step waits for a task and then for the disk, so one takes up to this many slices, which are about 2 MB. */
    private static final int SLICES_PER_STEP = 8;

    /** An answer to another indexer ends with the slice that takes it past this. */
    private static final int ANSWER_BYTES = 2 << 20;

    /** Looking through this many buffered accounts costs about as much as reading a byte. */
    private static final int BUFFERED_ENTRIES_PER_BYTE = 8;

    private final Host host;
    private final Disk disk;
    private final Archive archive;
    private final IndexMode indexing;
    private final int segmentBlocks;
    private final StepQueue steps = new StepQueue();

    /** The account index, which is null while this executor is not an indexer. */
    private @Nullable AccountIndex accounts;

    /** Counts the times that the index has been dropped. Tasks read it. */
    private final AtomicInteger drops = new AtomicInteger();

    private HeightRanges held = HeightRanges.NONE;
    private long queuedEntries;
    private boolean isDropping;

    public EntryIndex(Host host, Disk disk, Archive archive, IndexMode indexing, int segmentBlocks) {
        this.host = host;
        this.disk = disk;
        this.archive = archive;
        this.indexing = indexing;
        this.segmentBlocks = segmentBlocks;
        if (archive.excusedHeight() == 0) {
            resume();
        }
    }

    /** Keeps the index from now on, if the operator wants one. It needs the results of all history. */
    public void resume() {
        if (isConfigured() && accounts == null && !isDropping) {
            accounts = new AccountIndex(disk, segmentBlocks, host.random());
            held = HeightRanges.storedAt(disk, IndexTable.HELD);
            reloadBuffer(accounts);
        }
    }

    /** Deletes the index's rows from the database, and keeps none until it is resumed. Its files are the caller's to delete. */
    public void drop() {
        if (isDropping) {
            return;
        }
        // An index that has been turned off still has its rows.
        boolean hadRows = isKept() || disk.get(IndexTable.HELD.key()) != null;
        drops.incrementAndGet();
        accounts = null;
        held = HeightRanges.NONE;
        isDropping = true;
        byte[] from = IndexTable.HELD.key();
        byte[] until = {(byte) Writes.SHORT_LIVED};
        disk.write(new Writes().deleteRange(from, until), () -> {
            isDropping = false;
            if (hadRows) {
                disk.reclaim(from, until);
            }
        });
    }

    /** Whether the operator wants an index. An executor that prunes keeps none even so. */
    public boolean isConfigured() {
        return indexing != IndexMode.OFF;
    }

    public boolean isWholeThrough(long height) {
        return held.missing() == 0 && held.top() >= height;
    }

    public boolean isKept() {
        return accounts != null;
    }

    /** The blocks whose entries are all here. */
    public HeightRanges held() {
        return held;
    }

    public boolean isBackedUp(Capacity capacity) {
        return queuedEntries > capacity.scaled(MAX_QUEUED_ENTRIES) || steps.size() > MAX_QUEUED_STEPS;
    }

    /** Indexes a block that ran here. Unless the index is off, it calls back once the block is held. */
    public void add(ExecutedBlock block, Runnable indexed) {
        if (!isKept()) {
            return;
        }
        BlockRecord record = block.record();
        EntryTree entries = block.entries();
        // After a restart, blocks that were indexed already run again.
        if (held.has(record.height())) {
            hold(List.of(), indexed);
            return;
        }
        queuedEntries += record.entries();
        var ofBlock = new BlockAccounts(record);
        IntStream.range(0, EntrySlice.countIn(record))
                .boxed()
                .gather(Gatherers.windowFixed(SLICES_PER_STEP))
                .forEach(numbers -> steps.add(done -> host.workers()
                        .run(
                                () -> numbers.stream()
                                        .map(number -> StoredSlice.of(record.height(), number, entries))
                                        .toList(),
                                slices -> {
                                    slices.forEach(ofBlock::add);
                                    store(slices, done);
                                })));
        hold(List.of(ofBlock), () -> {
            queuedEntries -= record.entries();
            indexed.run();
        });
    }

    /** Runs the event once tasks can find every block that was added. Any later write follows those blocks' writes. */
    public void afterQueued(Runnable event) {
        steps.add(done -> {
            event.run();
            done.run();
        });
    }

    /** Writes the slices. Their blocks count as held only once {@link #hold} says so. */
    public void store(List<StoredSlice> slices, Runnable written) {
        var writes = new Writes();
        if (isKept()) {
            slices.forEach(slice -> writes.append(slice.writes()));
        }
        disk.write(writes, written);
    }

    /** Marks blocks whose slices are all stored as held. The callback waits for any segment that they make due. */
    public void hold(List<BlockAccounts> blocks, Runnable then) {
        AccountIndex buffer = accounts;
        steps.add(done -> {
            if (buffer == null || !buffer.equals(accounts)) {
                then.run();
                done.run();
                return;
            }
            for (BlockAccounts block : blocks) {
                if (!held.has(block.height())) {
                    held = held.with(block.height());
                    buffer.add(block);
                }
            }
            disk.write(new Writes().put(IndexTable.HELD.key(), held.encode()), () -> {});
            host.monitor().gauge("index.height", held.top());
            host.monitor().gauge("index.missing_blocks", held.missing());
            flushIfFull(buffer, () -> {
                then.run();
                done.run();
            });
        });
    }

    /** Takes blocks whose entries the disk has lost out of those that are held, so that they are fetched again. */
    void lose(long first, long last) {
        held = held.without(first, last);
        hold(List.of(), () -> {});
    }

    /** Returns a task that makes the answer for another indexer. */
    public Function<ArchiveReader, byte[]> slicesFor(ChunkQuery.Entries wanted) {
        ArchiveGaps gaps = archive.gaps();
        return unlessDropped(new byte[0], reader -> {
            var pages = new PageReader(reader.disk(), reader.blocks(), gaps);
            var answer = new LayoutWriter();
            int bytes = 0;
            for (long after = 0; after <= wanted.last() - wanted.first() && bytes < ANSWER_BYTES; after++) {
                Optional<EntrySlice> slice = pages.slice(wanted.first() + after, wanted.slice());
                slice.ifPresent(answer::put);
                bytes += slice.map(found -> found.entries().bytes().length()).orElse(0);
            }
            return answer.toArray();
        });
    }

    /** Returns what a search of the buffered accounts may cost, in bytes read. */
    long bufferCostBytes() {
        return accounts == null ? 0 : accounts.bufferedEntries() / BUFFERED_ENTRIES_PER_BYTE;
    }

    /** The member pays for what the search reads, and the given cost of its other work as well. */
    <T> void search(
            ClientId client,
            SealedHead under,
            long costBytes,
            Function<IndexSearch, Optional<T>> question,
            Consumer<Optional<T>> done) {
        if (accounts == null) {
            host.clock().after(0, () -> done.accept(Optional.empty()));
            return;
        }
        ArchiveGaps gaps = archive.gaps();
        AccountIndex.View view = accounts.view();
        archive.queryFor(
                client,
                unlessDropped(Optional.empty(), reader -> {
                    reader.charge(costBytes);
                    return question.apply(new IndexSearch(reader.disk(), reader.blocks(), gaps, under, view));
                }),
                Optional.empty(),
                done);
    }

    /** Whatever a task finds means nothing if the index is dropped before it ends, or if it needs results that are not held. */
    private <A, T> Function<A, T> unlessDropped(T otherwise, Function<A, T> task) {
        int before = drops.get();
        return argument -> {
            try {
                T found = unlessMalformed(() -> task.apply(argument));
                return drops.get() == before ? found : otherwise;
            } catch (ResultsNotHeldException _) {
                return otherwise;
            } catch (UnreadableDataException e) {
                if (drops.get() == before) {
                    throw e;
                }
                return otherwise;
            }
        };
    }

    private void reloadBuffer(AccountIndex buffer) {
        long[] heights = buffer.unsegmented(held).toArray();
        var pages = new PageReader(disk, archive.blocks());
        Function<long[], List<Optional<BlockAccounts>>> read = unlessDropped(
                List.of(),
                wanted -> Arrays.stream(wanted)
                        .mapToObj(height -> LostRowsException.unlessLost(() -> pages.accountsOf(height)))
                        .toList());
        steps.add(done -> host.workers().run(() -> read.apply(heights), blocks -> {
            for (int i = 0; i < blocks.size(); i++) {
                long height = heights[i];
                blocks.get(i).ifPresentOrElse(buffer::add, () -> lose(height, height));
            }
            done.run();
        }));
    }

    private void flushIfFull(AccountIndex buffer, Runnable done) {
        if (!buffer.isFull()) {
            done.run();
            return;
        }
        host.workers()
                .run(
                        buffer.flush(),
                        flush -> disk.write(buffer.equals(accounts) ? flush.writes() : new Writes(), () -> {
                            buffer.flushed(flush);
                            done.run();
                        }));
    }

    private static <T> T unlessMalformed(Supplier<T> read) {
        return UnreadableDataException.unlessMalformed("the index of entries does not hold together", read);
    }
}
