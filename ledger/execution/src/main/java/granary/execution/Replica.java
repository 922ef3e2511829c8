package granary.execution;

import granary.execution.archive.Archive;
import granary.execution.archive.Checkpointer;
import granary.execution.attest.Attestor;
import granary.execution.catchup.PrunedOutcomes;
import granary.execution.catchup.StateSyncServer;
import granary.execution.chain.EchoedChain;
import granary.execution.chain.LogReader;
import granary.execution.index.EntryIndex;
import granary.execution.index.IndexServer;
import granary.execution.ledger.BlockExecution;
import granary.execution.ledger.ExecutedBlock;
import granary.execution.ledger.Ledger;
import granary.execution.ledger.LedgerSize;
import granary.execution.ledger.PackedTransactions;
import granary.execution.ledger.history.HistoryFrontier;
import granary.execution.ledger.history.LedgerHead;
import granary.execution.ledger.history.SealedHead;
import granary.execution.serve.ClientRequestHandler;
import granary.execution.supply.ExecutionQueue;
import granary.execution.supply.ReadyBlock;
import granary.protocol.chain.BlockHeader;
import granary.protocol.genesis.Signed;
import granary.protocol.port.Host;
import granary.protocol.port.HostScope;
import granary.protocol.port.NodeIdentity;
import granary.protocol.port.Parallel;
import granary.protocol.state.Attestation;
import granary.protocol.state.BlockRecord;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state machine: one ledger in memory, with its checkpointer and the servers that read it. It runs
 * blocks in order. A task applies a block while the echoes travel, and the machine's thread finishes
 * it only once it is confirmed, so nothing that it has attested, archived, indexed or served is ever given up. Adopting a snapshot ends one replica, and the next
 * starts from the disk.
 */
final class Replica {
    /** Attesting never waits for the disk, but execution pauses once the disk is this far behind, to bound memory. */
    private static final int MAX_UNWRITTEN_BLOCKS = 128;

    /** The parts of the node that outlive a replica. */
    record Context(
            Host host,
            ExecutionTuning tuning,
            ExecutionReporter reports,
            Archive archive,
            PrunedOutcomes prunedOutcomes,
            EntryIndex index,
            EchoedChain chain,
            ExecutionQueue supply,
            LogReader reader,
            Attestor attestor,
            Listener listener) {}

    interface Listener {
        void finished(LedgerHead head);

        /** The block that was being applied will never be confirmed, and the ledger cannot undo it. */
        void unfinishedBlockLost();

        /** A confirmed block does not continue the blocks that the ledger has finished. */
        void contradicted();

        /** A block gave another record than before the restart, so its entries and keys on disk may be wrong. */
        void ranDifferently(long height);
    }

    private record Running(ReadyBlock block, BlockExecution run) {}

    private final Context node;
    private final Host host;
    private final Ledger ledger;
    private final Checkpointer checkpointer;

    private final StateSyncServer stateSyncServer;
    private final TipTracker tipTracker;

    /** The scope of the two parts that answer clients, so that no answer under way outlasts its epoch. */
    private HostScope serving;

    private ClientRequestHandler clients;
    private IndexServer indexServer;
    private @Nullable Running running;

    /** Whether the log has restarted since the running block was read from it. */
    private boolean runningIsSuspect;

    private @Nullable Long waitingSinceMillis;
    private int unwrittenBlocks;

    /** Whether the blocks so far had all run before the restart too. */
    private boolean isRepeating = true;

    private boolean yielding;
    private boolean paused;
    private boolean closed;

    Replica(Context node, NodeIdentity identity, Archive.Restored restored) {
        this.node = node;
        host = node.host;
        ledger = restored.ledger();
        ledger.enter(identity.epoch());
        checkpointer = new Checkpointer(
                node.archive, host, restored, node.tuning.checkpoints(), node.index::afterQueued, this::advance);
        serving = new HostScope(host);
        clients = new ClientRequestHandler(
                identity, serving.host(), node.archive, node.prunedOutcomes, restored, node.tuning.recentBlocks());
        indexServer = new IndexServer(identity.epoch(), serving.host(), node.index, ledger);
        stateSyncServer = new StateSyncServer(
                host,
                node.archive,
                node.index,
                ledger,
                () -> node.chain.follower().head().height());
        tipTracker = new TipTracker(node.chain.follower(), node.tuning.tipLagBlocks());
        node.reader.seek(height() + 1);
    }

    /** The ledger stays as it is, and may still have blocks of earlier epochs to run. */
    void enter(NodeIdentity next) {
        ledger.enter(next.epoch());
        serving.close();
        serving = new HostScope(host);
        clients = clients.successor(next, serving.host(), node.archive);
        indexServer = new IndexServer(next.epoch(), serving.host(), node.index, ledger);
        stateSyncServer.forgetSeal();
    }

    long height() {
        return ledger.head().height();
    }

    HistoryFrontier history() {
        return ledger.head().history();
    }

    LedgerSize size() {
        return ledger.size();
    }

    boolean isAtTip() {
        return tipTracker.isAtTip();
    }

    ClientRequestHandler clients() {
        return clients;
    }

    IndexServer indexServer() {
        return indexServer;
    }

    StateSyncServer stateSyncServer() {
        return stateSyncServer;
    }

    void sealed(SealedHead sealed) {
        host.monitor().gauge("sealed_height", sealed.height());
        clients.sealed(sealed);
        indexServer.sealed(sealed);
        stateSyncServer.sealed(sealed);
    }

    void tick(boolean pause) {
        paused = pause;
        updateTipTracker();
        host.monitor()
                .gauge("lag_blocks", Math.max(0, node.chain.follower().tip().height() - height()));
        host.monitor().gauge("head_time_millis", ledger.head().timeMillis());
        host.monitor().gauge("ids_in_window", ledger.size().ids());
        host.monitor().gauge("keys_in_window", ledger.size().keys());
        host.monitor().gauge("register_records", ledger.register().size());
        clients.tick();
        indexServer.tick();
        advance();
    }

    void close() {
        closed = true;
        checkpointer.close();
        stateSyncServer.close();
        clients.setOpen(false);
        indexServer.setOpen(false);
    }

    /** Reads again whatever has been queued. The running block stays until the log has a confirmed one at its height. */
    void onLogRestarted() {
        runningIsSuspect = running != null;
        node.reader.seek(height() + (runningIsSuspect ? 2 : 1));
    }

    /** Begins a block and finishes one, as far as it can. Other events get a turn before it finishes another. */
    void advance() {
        if (closed || yielding) {
            return;
        }
        applyNext();
        Running current = running;
        if (current != null && !ledger.windowsAreLent() && isConfirmed(current.block.header())) {
            running = null;
            runningIsSuspect = false;
            yieldTurn();
            long beganMillis = host.clock().steadyMillis();
            Supplier<ExecutedBlock> hashing =
                    ledger.write(current.run, host.workers().parallel());
            // The next block is applied while this one is hashed, attested and served.
            if (!checkpointer.isOverdueAfter(transactionsIn(current.block))) {
                applyNext();
            }
            if (closed) {
                return;
            }
            ExecutedBlock executed = hashing.get();
            if (executed.record().results() > 0) {
                host.monitor().time("update_register", host.clock().steadyMillis() - beganMillis);
            }
            finish(current.block, executed);
        }
    }

    private void applyNext() {
        node.reader.feed();
        Running next = running == null ? begin() : null;
        if (next == null) {
            return;
        }
        running = next;
        Parallel parallel = host.workers().parallel();
        if (next.run.isEmpty()) {
            next.run.run(parallel);
            // A block of void batches has a weight, which must be reported too.
            onApplied(next.block);
            return;
        }
        long beganMillis = host.clock().steadyMillis();
        ledger.setWindowsLent(true);
        host.workers()
                .run(
                        () -> {
                            next.run.run(parallel);
                            return next.block;
                        },
                        block -> {
                            ledger.setWindowsLent(false);
                            if (!closed) {
                                host.monitor().time("apply", host.clock().steadyMillis() - beganMillis);
                                clients.applied();
                                onApplied(block);
                                advance();
                            }
                        });
    }

    /** Backpressure bounds the work that waits, so the orderers hear of progress without the wait for echoes. */
    private void onApplied(ReadyBlock block) {
        node.reports.ran(block.header().height(), block.weight());
        host.monitor().count("transactions_applied", transactionsIn(block));
    }

    private static long transactionsIn(ReadyBlock block) {
        return block.batches().stream().mapToLong(PackedTransactions::count).sum();
    }

    private void yieldTurn() {
        if (!yielding) {
            yielding = true;
            host.clock().after(0, () -> {
                yielding = false;
                advance();
            });
        }
    }

    private @Nullable Running begin() {
        if (paused || waitsForDisk()) {
            return null;
        }
        BlockHeader next = node.supply.nextHeader();
        if (next != null && !ledger.isNext(next)) {
            if (node.chain.isConfirmed(next.height())) {
                node.listener.contradicted();
            }
            return null;
        }
        ReadyBlock block = node.supply.poll();
        return block == null ? null : new Running(block, ledger.begin(block.header(), block.batches()));
    }

    private boolean waitsForDisk() {
        boolean behind = unwrittenBlocks >= MAX_UNWRITTEN_BLOCKS
                || checkpointer.isOverdue()
                || node.index.isBackedUp(ledger.capacity());
        long nowMillis = host.clock().steadyMillis();
        if (behind && waitingSinceMillis == null) {
            waitingSinceMillis = nowMillis;
        } else if (!behind && waitingSinceMillis != null) {
            host.monitor().time("wait_for_disk", nowMillis - waitingSinceMillis);
            waitingSinceMillis = null;
        }
        return behind;
    }

    private boolean isConfirmed(BlockHeader block) {
        if (!node.chain.isConfirmed(block.height())) {
            return false;
        }
        if (!runningIsSuspect) {
            return true;
        }
        Optional<Boolean> stands = node.chain.digest(block.height()).map(block.digest()::equals);
        if (!stands.orElse(true)) {
            node.listener.unfinishedBlockLost();
        }
        return stands.orElse(false);
    }

    private void finish(ReadyBlock source, ExecutedBlock block) {
        Optional<BlockRecord> earlier =
                isRepeating ? node.archive.blocks().earlierOf(block.record()) : Optional.empty();
        isRepeating = earlier.isPresent();
        if (isRepeating && !earlier.get().equals(block.record())) {
            node.listener.ranDifferently(block.height());
            return;
        }
        Signed<Attestation> attestation = node.attestor.attest(
                block.head(), source.finalization(), node.chain.follower().tip().height());
        unwrittenBlocks++;
        node.archive.append(block, attestation, () -> {
            unwrittenBlocks--;
            advance();
        });
        node.index.add(block, this::advance);
        indexServer.ran(block);
        updateTipTracker();
        clients.ran(block, source.finalization() != null);
        stateSyncServer.ran(block);
        node.listener.finished(block.head());
        checkpointer.ran(block, source.finalization());
        host.monitor().count("results", block.record().results());
        if (!source.batches().isEmpty()) {
            host.monitor().time("execute", host.clock().steadyMillis() - source.arrivedMillis());
        }
        node.attestor.compareRoots(block.height());
    }

    private void updateTipTracker() {
        tipTracker.update(height());
        clients.setOpen(tipTracker.isAtTip());
        indexServer.setOpen(tipTracker.isAtTip());
    }
}
