package granary.execution.catchup;

import granary.execution.archive.Archive;
import granary.execution.archive.IdIndex;
import granary.execution.archive.StoredBlocks;
import granary.execution.archive.StoredKeyLogs;
import granary.execution.chain.EchoedChain;
import granary.execution.chain.LogReader;
import granary.execution.index.EntryIndex;
import granary.execution.ledger.ExecutedBlock;
import granary.execution.ledger.Ledger;
import granary.execution.ledger.LedgerSize;
import granary.execution.ledger.history.PackedResults;
import granary.execution.supply.ExecutionQueue;
import granary.execution.supply.ReadyBlock;
import granary.protocol.evidence.Evidence;
import granary.protocol.evidence.store.EvidenceStore;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Peer;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.Host;
import granary.protocol.port.Monitor;
import granary.protocol.port.NodeIdentity;
import granary.protocol.port.Workers;
import granary.protocol.port.Writes;
import granary.protocol.request.Priority;
import granary.protocol.rows.LostRowsException;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Verifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Recomputes the results, entries and keys that no peer serves, by replaying history from a checkpoint or from genesis on a second ledger. It has its own
 * reader of the block log and execution queue, and works only on the background threads, so the executor goes on signing current
 * blocks.
 *
 * <p>It signs nothing and reports nothing to other layers. Each block must give the record that the archive has for it, or
 * in a gap, the hashes of history that the snapshot above it brought. Its ledger is not kept, so after a restart a new
 * replay begins again, and passes over the blocks that are held.
 */
final class BackgroundReplay implements ExecutionQueue.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(BackgroundReplay.class);

    /** Results go into the id index together, since it takes a record for each of its bins each time. */
    private static final int MAX_UNHELD_BLOCKS = 256;

    /** A replay also puts its results into the id index once it has this many. */
    private static final int MAX_UNHELD_RESULTS = 1 << 16;

    private final Host host;
    private final Archive archive;
    private final EntryIndex index;
    private final LostKeyPages keyPages;
    private final LogReader reader;
    private final ExecutionQueue supply;

    /** The results of consecutive blocks of a gap, which are stored but not yet in the id index. */
    private final List<PackedResults> unheld = new ArrayList<>();

    /** The ledger is null while a task has it, and for good once the replay is closed or has diverged. */
    private @Nullable Ledger ledger;

    private @Nullable LedgerSize size;
    private Epoch epoch;
    private long height;
    private long allowedThrough;
    private boolean closed;

    BackgroundReplay(
            NodeIdentity identity,
            Host host,
            EvidenceStore evidenceStore,
            EchoedChain chain,
            Archive archive,
            EntryIndex index,
            LostKeyPages keyPages,
            Supplier<Ledger> startingLedger) {
        this.host = host;
        this.archive = archive;
        this.index = index;
        this.keyPages = keyPages;
        epoch = identity.epoch();
        Host background = host.with(new InBackground(host.workers())).with(new OnlyBlames(host.monitor()));
        supply = new ExecutionQueue(identity, background, Priority.CATCHING_UP, evidenceStore, this);
        reader = chain.confirmedReader(background.workers(), supply, this::advance);
        host.workers().runInBackground(startingLedger, this::startFrom);
    }

    /** Whether it has stored all that it will of the blocks through that height. */
    boolean hasPassed(long last) {
        return ledger != null && unheld.isEmpty() && height >= last;
    }

    long height() {
        return height;
    }

    Optional<LedgerSize> size() {
        return Optional.ofNullable(size);
    }

    /** That height is at or below the checkpoint, so no later gap can begin below it. Zero pauses the replay. */
    void allowThrough(long last) {
        allowedThrough = last;
        advance();
    }

    void enter(Verifier next) {
        epoch = next.epoch();
        supply.enter(next);
    }

    void receive(Peer holder, StorageMessage.PiecesAnswer pieces) {
        supply.receive(holder, pieces);
    }

    void close() {
        closed = true;
        ledger = null;
        reader.stop();
    }

    @Override
    public void batchChecked() {
        advance();
    }

    /** Nothing is reported, because storage heard of the void batch when its block was new. */
    @Override
    public void foundVoidBatch(Evidence.VoidBatch evidence) {}

    private void startFrom(Ledger loaded) {
        if (!closed) {
            height = loaded.head().height();
            LOG.info("No executor serves the history that this one lacks. Replaying for it from block {}.", height + 1);
            host.monitor().count("checkpoint_files.replayed_from", Long.signum(height));
            reader.seek(height + 1);
            goOnWith(loaded);
        }
    }

    private void goOnWith(Ledger idle) {
        if (!closed) {
            ledger = idle;
            size = idle.size();
            advance();
        }
    }

    /** Runs the next block only once the index has the last one, so that the replay never fills the index's queue. */
    private void advance() {
        Ledger idle = ledger;
        if (idle == null) {
            return;
        }
        if (height >= allowedThrough) {
            restWith(idle);
            return;
        }
        reader.feed();
        ReadyBlock block = supply.poll();
        if (block != null) {
            ledger = null;
            idle.enter(epoch);
            long next = block.header().height();
            boolean inGap = archive.gaps().touches(next, next);
            archive.query(
                    () -> run(idle, block, inGap),
                    ran -> ran.ifPresentOrElse(found -> onRan(idle, found), this::giveUp));
        }
    }

    /** A backfill may have filled the gap's top meanwhile, and then no further block will come to complete the group. */
    private void restWith(Ledger idle) {
        if (!unheld.isEmpty()) {
            ledger = null;
            holdResults(() -> goOnWith(idle));
        }
    }

    /** Runs as a task. The result is empty if the block did not give what it gave when it was sealed. Damaged rows contradict nothing. */
    private Optional<ExecutedBlock> run(Ledger idle, ReadyBlock block, boolean inGap) {
        StoredBlocks stored = archive.blocks();
        return Optional.of(idle.applyPacked(block.header(), block.batches()))
                .filter(ran -> LostRowsException.unlessLost(() -> inGap
                                ? !stored.contradicts(ran.height(), ran.completed())
                                : ran.record().equals(stored.record(ran.height())))
                        .orElse(true));
    }

    private void onRan(Ledger idle, ExecutedBlock block) {
        height = block.height();
        host.monitor().count("index.replayed_blocks", 1);
        storeResults(block, () -> {
            if (index.isKept() && !index.held().has(block.height())) {
                index.add(block, () -> goOnWith(idle));
            } else {
                goOnWith(idle);
            }
        });
    }

    private void storeResults(ExecutedBlock block, Runnable stored) {
        var writes = new Writes();
        if (!archive.gaps().touches(height, height)) {
            block.keyLogs().stream().filter(keyPages::wants).forEach(growth -> StoredKeyLogs.put(writes, growth));
            if (!writes.changes().isEmpty()) {
                archive.store(writes, () -> {});
            }
            holdResults(stored);
            return;
        }
        StoredBlocks.putRecord(writes, block.record(), block.completed());
        StoredBlocks.putResults(writes, block.results());
        block.keyLogs().forEach(growth -> StoredKeyLogs.put(writes, growth));
        unheld.add(block.results());
        archive.store(writes, () -> {
            boolean full = unheld.size() >= MAX_UNHELD_BLOCKS
                    || unheld.stream().mapToInt(PackedResults::count).sum() >= MAX_UNHELD_RESULTS;
            if (full || !archive.gaps().touches(height + 1, height + 1)) {
                holdResults(stored);
            } else {
                stored.run();
            }
        });
    }

    private void holdResults(Runnable held) {
        if (unheld.isEmpty()) {
            held.run();
            return;
        }
        List<PackedResults> blocks = List.copyOf(unheld);
        unheld.clear();
        IdIndex ids = archive.index();
        host.workers()
                .runInBackground(
                        () -> {
                            var writes = new Writes();
                            ids.put(writes, blocks);
                            return writes;
                        },
                        writes -> archive.store(writes, () -> {
                            archive.hold(
                                    blocks.getFirst().height(), blocks.getLast().height());
                            held.run();
                        }));
    }

    /** The live ledger is checked against its peers at every block, so a diverged replay does not stop signing. */
    private void giveUp() {
        host.monitor().count("index.replays_diverged", 1);
        LOG.error(
                "Block {} gave another record when it was replayed. What this node lacks stays missing. Report this as a bug.",
                height + 1);
        close();
    }

    /** Keeps the replay's tasks out of the queue that transfers wait in. */
    private record InBackground(Workers workers) implements Workers {
        @Override
        public <T> void run(Supplier<T> task, Consumer<T> done) {
            workers.runInBackground(task, done);
        }

        @Override
        public <T> void runInBackground(Supplier<T> task, Consumer<T> done) {
            workers.runInBackground(task, done);
        }
    }

    /** Drops the replay's metrics, which would distort those of current blocks, and passes on only blame. */
    private record OnlyBlames(Monitor monitor) implements Monitor {
        @Override
        public void count(String name, long amount) {}

        @Override
        public void gauge(String name, long value) {}

        @Override
        public void time(String stage, long millis) {}

        @Override
        public void blame(Peer peer, Fault fault) {
            monitor.blame(peer, fault);
        }
    }
}
