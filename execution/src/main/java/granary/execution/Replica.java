package granary.execution;

import granary.execution.archive.Archive;
import granary.execution.archive.Checkpointer;
import granary.execution.attest.Attestor;
import granary.execution.catchup.StateSyncServer;
import granary.execution.index.EntryIndex;
import granary.execution.index.IndexServer;
import granary.execution.ledger.BlockExecution;
import granary.execution.ledger.ExecutedBlock;
import granary.execution.ledger.Ledger;
import granary.execution.ledger.history.SealedHead;
import granary.execution.serve.ClientRequestHandler;
import granary.execution.supply.ExecutionQueue;
import granary.execution.supply.ReadyBlock;
import granary.protocol.chain.BlockHeader;
import granary.protocol.follow.ChainFollower;
import granary.protocol.genesis.Signed;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.state.Attestation;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state machine: one ledger in memory, with its checkpointer and the servers that read it. It runs
 * blocks in order, on the machine's thread, a slice at a time. Adopting a snapshot ends one replica, and the next
 * starts from the disk.
 */
final class Replica {
    /** Attesting never waits for the disk, but execution pauses once the disk is this far behind, to bound memory. */
    private static final int MAX_UNWRITTEN_BLOCKS = 128;

    /** A block may take four seconds to reach a peer, and its attestation as long to come here. */
    private static final long PEERS_WORD_MILLIS = 8000;

    /** The parts of the node that outlive a replica. */
    record Context(
            NodeIdentity identity,
            Host host,
            ExecutionTuning tuning,
            ExecutionReporter reports,
            Archive archive,
            EntryIndex index,
            ChainFollower follower,
            ExecutionQueue supply,
            Attestor attestor,
            TimeCheck timeCheck,
            StartCheck startCheck,
            Runnable onIndexGivenUp) {}

    private record Running(ReadyBlock block, BlockExecution run) {}

    private final Context node;
    private final Host host;
    private final Ledger ledger;
    private final Checkpointer checkpointer;
    private final ClientRequestHandler clients;
    private final IndexServer indexServer;
    private final StateSyncServer stateSyncServer;
    private final TipTracker tipTracker;
    private @Nullable Running running;
    private @Nullable Long earlySinceMillis;
    private int unwrittenBlocks;
    private boolean yielding;
    private boolean paused;
    private boolean closed;

    Replica(Context node, Archive.Restored restored) {
        this.node = node;
        host = node.host;
        ledger = restored.ledger();
        checkpointer = new Checkpointer(
                node.archive, host, restored, node.tuning.checkpoints(), node.index::afterQueued, this::advance);
        clients = new ClientRequestHandler(node.identity, host, node.archive, restored, node.tuning.recentBlocks());
        indexServer = new IndexServer(node.identity.genesis(), host, node.index, ledger);
        stateSyncServer = new StateSyncServer(node.identity.genesis(), host, node.archive, node.index, ledger);
        tipTracker = new TipTracker(node.follower, node.tuning.tipLagBlocks());
    }

    long height() {
        return ledger.head().height();
    }

    boolean isAtTip() {
        return tipTracker.isAtTip();
    }

    /** Whether the next block has waited for its time to come for longer than the peers' attestations can take. */
    boolean isHeldUpByTime() {
        return earlySinceMillis != null && host.clock().steadyMillis() - earlySinceMillis > PEERS_WORD_MILLIS;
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
        host.monitor().gauge("lag_blocks", Math.max(0, node.follower.tip().height() - height()));
        host.monitor().gauge("head_time_millis", ledger.head().timeMillis());
        host.monitor().gauge("ids_in_window", ledger.window().size());
        host.monitor().gauge("keys_in_window", ledger.keys().size());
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

    /** Runs one slice, if there is anything to run, and then lets other events in before the next. */
    void advance() {
        if (closed || yielding) {
            return;
        }
        Running current = running == null ? begin() : running;
        if (current == null) {
            return;
        }
        current.run.advance(node.tuning.sliceTransactions());
        running = current.run.isDone() ? null : current;
        yielding = true;
        host.clock().after(0, () -> {
            yielding = false;
            advance();
        });
        if (running == null) {
            finish(current.block, ledger.finish(current.run));
        }
    }

    private @Nullable Running begin() {
        if (paused || unwrittenBlocks >= MAX_UNWRITTEN_BLOCKS || checkpointer.isOverdue() || node.index.isBackedUp()) {
            return null;
        }
        ReadyBlock block = pollIfDue();
        if (!node.supply.isFull()) {
            node.follower.resume();
        }
        if (block != null && node.index.holdsAnotherBlockThan(block.header())) {
            node.onIndexGivenUp.run();
            return null;
        }
        return block == null ? null : new Running(block, ledger.begin(block.header(), block.batches()));
    }

    private @Nullable ReadyBlock pollIfDue() {
        BlockHeader next = node.supply.nextHeader();
        if (next == null || node.timeCheck.isDue(next)) {
            earlySinceMillis = null;
            return node.supply.poll();
        }
        if (earlySinceMillis == null) {
            earlySinceMillis = host.clock().steadyMillis();
        }
        return null;
    }

    private void finish(ReadyBlock source, ExecutedBlock block) {
        Signed<Attestation> attestation = node.attestor.attest(
                block.head(), source.finalization(), node.follower.tip().height());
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
        node.reports.ran(block.height(), source.weight());
        checkpointer.ran(block, source.finalization());
        host.monitor().count("results", block.record().results());
        if (!source.batches().isEmpty()) {
            host.monitor().time("execute", host.clock().steadyMillis() - source.arrivedMillis());
        }
        node.attestor.compareRoots(block.height());
    }

    private void updateTipTracker() {
        if (node.startCheck.hasPassed()) {
            tipTracker.update(height());
        }
        clients.setOpen(tipTracker.isAtTip());
        indexServer.setOpen(tipTracker.isAtTip());
    }
}
