package granary.execution;

import granary.execution.archive.GivenUpBlocks;
import granary.execution.ledger.history.HistoryFrontier;
import granary.execution.ledger.history.LedgerHead;
import granary.execution.ledger.history.SealedHead;
import granary.protocol.charter.Charter;
import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Pruning;
import granary.protocol.genesis.Role;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.Message;
import granary.protocol.message.NodeStatus;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.port.NodeMachine;
import granary.protocol.register.OpeningAccounts;
import granary.protocol.state.Attestation;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The entry point of an execution node, which routes messages to its parts, and starts, replaces or halts the ledger
 * that they work on.
 *
 * <p>The node is in one of three states, and begins by loading.
 *
 * <ul>
 *   <li><b>Loading</b> to <b>running</b>, once a ledger has been restored from the disk. Only a running node has a
 *       replica.
 *   <li><b>Running</b> to <b>loading</b>, when it adopts a snapshot, or has applied a block that lost in a fork.
 *   <li>Either to <b>halted</b>, when a quorum of executors signs another root, or confirms another chain than the one
 *       that it has finished, or when a block's record proves wrong.
 *   <li><b>Halted</b> to <b>loading</b>, when it enters an epoch, since retired keys may have misled it.
 * </ul>
 *
 * <p>The block log and its echoes go on in all three. Otherwise entering an epoch changes no state, and the ledger stays in memory.
 * A newcomer does all of this but sign and echo. A leaver drops its ledger, and only serves its block log.
 */
public final class ExecutionNode implements NodeMachine {
    private static final Logger LOG = LoggerFactory.getLogger(ExecutionNode.class);
    /** How often an executor repeats its echo and does its other periodic work. */
    private static final long TICK_MILLIS = 250;

    private final Host host;

    private final OpeningAccounts opening;
    private final ExecutorParts parts;
    private final long heapBytes;
    private NodeIdentity identity;
    private HeapRequirement heap;

    /** The replica is null while a ledger is being loaded, and once the node has halted. */
    private @Nullable Replica replica;

    private @Nullable String haltedBecause;

    /** A node that halted while it was loading does not resume, since that load may still be under way. */
    private boolean resumesInNextEpoch;

    private long lastHeight;

    public ExecutionNode(NodeIdentity identity, Host host, Disk disk, OpeningAccounts opening, ExecutionTuning tuning) {
        this(identity, host, disk, opening, tuning, Long.MAX_VALUE);
    }

    /** The node is ready for no charter that needs more than this heap. */
    public ExecutionNode(
            NodeIdentity identity,
            Host host,
            Disk database,
            OpeningAccounts opening,
            ExecutionTuning tuning,
            long heapBytes) {
        this.identity = identity;
        this.heapBytes = heapBytes;
        this.host = host;
        this.opening = opening;
        heap = HeapRequirement.after(identity.epoch(), identity.epoch().terms(), opening, tuning);
        parts = new ExecutorParts(
                identity, host, database, opening, tuning, new Events(), () -> Optional.ofNullable(replica));
    }

    @Override
    public void start() {
        if (hasLeft()) {
            parts.chain.leave();
            return;
        }
        if (identity.isSeated() && parts.chain.status().wasLostAtStart()) {
            host.monitor().count("disk_losses", 1);
            host.monitor()
                    .warn(
                            "its disk was lost or is old, or its mark is gone. It recovers from its peers; check the disk");
        }
        haltIfGivenUp();
        parts.chain.start();
        parts.history.start();
        load();
        host.clock().every(TICK_MILLIS, () -> {
            parts.chain.tick();
            withReplica(this::tick);
            parts.supply.tick(replica != null && replica.isAtTip());
            parts.announcer.tick();
            parts.transactions.tick();
            parts.pruner.tick(replica != null && replica.isAtTip());
            parts.history.tick(replica);
        });
    }

    @Override
    public void enter(NodeIdentity next) {
        identity = next;
        parts.archivers.enter(next.epoch());
        parts.announcer.enter(next);
        parts.pruner.enter(next);
        parts.transactions.enter(next.verifier());

        if (hasLeft()) {
            parts.chain.leave();
            stopLedger();
            return;
        }
        parts.evidenceStore.enter(next.verifier());
        heap = HeapRequirement.after(next.epoch(), next.epoch().terms(), opening, parts.replicaContext.tuning());
        lackOf(heap)
                .ifPresent(
                        lack -> host.monitor().warn("this executor's heap is too small for the new epoch, so " + lack));
        parts.archive.enter(next.epoch());
        parts.reports.enter(next.epoch());
        parts.voidBatches.enter(next.epoch());
        parts.attestor.enter(next);
        parts.repair.enter(next);
        parts.history.repair().enter(next);
        parts.stateSyncClient.enter(next);
        withReplica(current -> current.enter(next));
        parts.supply.enter(next.verifier());
        if (resumesInNextEpoch) {
            // If its data is really wrong, it will halt again.
            resumesInNextEpoch = false;
            haltedBecause = null;
            LOG.warn("The epoch in which this executor halted has ended, so it loads its ledger again.");
            parts.archive.afterWritten(this::load);
        }
        haltIfGivenUp();
        // This comes last, because it lets the ledger run on.
        parts.chain.enter(next);
    }

    @Override
    public void receive(Peer sender, Message message) {
        if (message instanceof ChainMessage about && !(about instanceof ChainMessage.Notarized)) {
            parts.chain.receive(sender, about);
        } else if (sender instanceof ClientId client) {
            parts.clients.route(client, message);
        } else {
            parts.nodes.route(sender, message);
        }
    }

    @Override
    public void connected(Peer peer) {
        parts.chain.connected(peer);
        parts.stateSyncClient.connected(peer);
        parts.supply.connected(peer);
        if (peer instanceof NodeId node && node.layer() == Layer.ORDERING) {
            withReplica(current -> parts.reports.onConnected(node, current.height()));
        }
    }

    @Override
    public void disconnected(Peer peer) {
        parts.chain.server().disconnected(peer);
        if (peer instanceof ClientId client) {
            parts.clients.disconnected(client);
        } else if (peer instanceof NodeId node) {
            parts.chain.recovery().doubtStopOf(node);
            parts.archivers.forget(node);
        }
    }

    @Override
    public NodeStatus status() {
        if (hasLeft()) {
            return new NodeStatus(
                    NodeStatus.State.CATCHING_UP, lastHeight, "it has left, and only serves its block log");
        }
        if (haltedBecause != null) {
            return new NodeStatus(NodeStatus.State.HALTED, lastHeight, haltedBecause);
        }
        NodeStatus status = parts.history.amend(
                parts.chain.status().amend(parts.ledgerStatus.of(replica, lastHeight)),
                parts.chain.status().wasLostAtStart());
        return lackOf(heap).or(parts.pruner::remark).map(status::adding).orElse(status);
    }

    private Optional<String> lackOf(HeapRequirement needed) {
        return needed.isMetBy(heapBytes)
                ? Optional.empty()
                : Optional.of("it must be restarted with %s, on a machine with at least %,d MiB"
                        .formatted(needed.inWords(), needed.machineMebibytes()));
    }

    /** Its predecessors will leave, so it must have all the history that the charter has it keep, as well as the state. */
    @Override
    public Optional<String> obstacleTo(Charter charter) {
        var needed = HeapRequirement.after(identity.epoch(), charter.terms(), opening, parts.replicaContext.tuning());
        NodeStatus status = status();
        if (!needed.isMetBy(heapBytes)) {
            return lackOf(needed);
        }
        Pruning pruning = charter.terms().pruning();
        if (pruning.keepsAll(identity.self()) && parts.archive.excusedHeight() > 0) {
            return Optional.of("it has yet to fetch the history that it has pruned");
        }
        if (pruning.archivers().contains(identity.self().index())
                && parts.index.isConfigured()
                && !parts.index.isWholeThrough(Math.max(1, parts.archive.checkpointHeight()))) {
            return Optional.of("its index lacks older entries");
        }
        if (!status.verified() || !isComplete()) {
            return Optional.of(status.detail());
        }
        return parts.attestor.lastSeal().isEmpty()
                ? Optional.of("its state has yet to match a seal of this epoch")
                : Optional.empty();
    }

    @Override
    public boolean isComplete() {
        return replica != null
                && replica.height() >= identity.epoch().start().height()
                && !parts.archive.lacksResults()
                && parts.chain.isComplete()
                && parts.history.isIntact();
    }

    private boolean hasLeft() {
        return identity.role() == Role.LEAVER;
    }

    private void tick(Replica current) {
        parts.reports.tick(current.height());
        parts.voidBatches.forgetEnded(parts.follower.tip().timeMillis());
        parts.attestor.tick();
        parts.repair.stopUnless(replayed -> heap.hasRoomToReplay(
                heapBytes, current.size(), replayed.orElse(current.size().withoutWindows())));
        parts.stateSyncClient.tick();
        withReplica(survivor -> survivor.tick(parts.stateSyncClient.wantsReplayPaused()));
    }

    private void load() {
        parts.archive.restore(opening, restored -> {
            if (haltedBecause != null || hasLeft()) {
                return;
            }
            LedgerHead head = restored.ledger().head();
            replica = new Replica(parts.replicaContext, identity, restored);
            parts.history.checkpoints().onLedgerLoaded(head.height());
            parts.earlyWatches.handTo(replica.clients());
            if (head.height() > 0) {
                parts.attestor.attest(
                        head,
                        restored.checkpoint().finalization(),
                        parts.follower.tip().height());
            }
            parts.chain.onSealed(head.header());
        });
    }

    private void haltIfGivenUp() {
        GivenUpBlocks.in(parts.archive.blocks(), identity.verifier()).ifPresent(lost -> {
            host.monitor().count("alarm.outvoted", 1);
            halt(
                    "a forced recovery has given up the blocks that it ran from height %d on, which 'granary recovery given-up' lists"
                            .formatted(lost.firstHeight()));
        });
    }

    private void halt(String reason) {
        if (haltedBecause != null) {
            return;
        }
        haltedBecause =
                reason + "; stop this node, move its data folder aside and keep it, and start the node on an empty one";
        resumesInNextEpoch = replica != null;
        LOG.error("Halted: {}.", haltedBecause);
        stopLedger();
    }

    private void stopLedger() {
        parts.stateSyncClient.stop();
        parts.repair.stop();
        closeReplica();
    }

    private void closeReplica() {
        withReplica(current -> {
            lastHeight = current.height();
            current.close();
        });
        replica = null;
        parts.reader.stop();
        parts.history.checkpoints().onLedgerClosed();
        parts.attestor.reset();
    }

    private void withReplica(Consumer<Replica> action) {
        if (replica != null) {
            action.accept(replica);
        }
    }

    /** Handles the events that the node's parts report, and answers their queries. */
    private final class Events implements ExecutorParts.Listener {
        @Override
        public boolean isVerified() {
            return status().verified();
        }

        @Override
        public void logGrew() {
            withReplica(Replica::advance);
        }

        @Override
        public void logRestarted() {
            withReplica(Replica::onLogRestarted);
        }

        @Override
        public void finished(LedgerHead head) {
            withReplica(current -> parts.history.checkpoints().ran(head, current.stateSyncServer()));
        }

        @Override
        public void unfinishedBlockLost() {
            host.monitor().count("unfinished_blocks_dropped", 1);
            parts.stateSyncClient.stop();
            restartAfter(parts.archive::afterWritten);
        }

        @Override
        public void contradicted() {
            if (haltedBecause == null) {
                host.monitor().count("alarm.outvoted", 1);
                halt("the other executors have confirmed a chain that conflicts with the blocks in its data");
            }
        }

        @Override
        public void ranDifferently(long height) {
            host.monitor().count("alarm.outvoted", 1);
            halt("block " + height + " gave another record than the one in its data");
        }

        @Override
        public void batchChecked() {
            withReplica(Replica::advance);
        }

        @Override
        public void foundVoidBatch(Evidence.VoidBatch evidence) {
            parts.voidBatches.report(evidence, parts.follower.tip().timeMillis());
        }

        @Override
        public void sealed(SealedHead sealed) {

            withReplica(current -> current.sealed(sealed));
        }

        @Override
        public void outvoted(Attestation theirs) {
            host.monitor().count("alarm.outvoted", 1);
            halt("a quorum of executors signed another root at height " + theirs.height());
            LOG.error("Their state root is {}.", theirs.stateRoot());
        }

        @Override
        public long height() {
            return replica == null ? lastHeight : replica.height();
        }

        @Override
        public HistoryFrontier history() {
            return Objects.requireNonNull(replica).history();
        }

        @Override
        public void refuted() {
            host.monitor().count("alarm.outvoted", 1);
            halt("a quorum of executors sealed another history than the one in its data");
        }

        @Override
        public long tipHeight() {
            return parts.follower.tip().height();
        }

        @Override
        public boolean isInPresentEpoch() {
            return parts.follower.hasHeardPresentQuorum();
        }

        @Override
        public boolean isAtTip() {
            return replica != null && replica.isAtTip();
        }

        @Override
        public boolean awaitsFiling() {
            return parts.history.isBackedUp();
        }

        @Override
        public void restartAfter(Consumer<Runnable> change) {
            closeReplica();
            change.accept(ExecutionNode.this::load);
        }
    }
}
