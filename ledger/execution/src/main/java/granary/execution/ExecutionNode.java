package granary.execution;

import granary.execution.archive.Archive;
import granary.execution.attest.Attestor;
import granary.execution.catchup.HistoryRepair;
import granary.execution.catchup.StateSyncClient;
import granary.execution.chain.EchoedChain;
import granary.execution.chain.LogReader;
import granary.execution.index.EntryIndex;
import granary.execution.ledger.Ledger;
import granary.execution.ledger.history.LedgerHead;
import granary.execution.ledger.history.SealedHead;
import granary.execution.serve.EarlyWatches;
import granary.execution.serve.OperatorRequestHandler;
import granary.execution.supply.ExecutionQueue;
import granary.protocol.evidence.Evidence;
import granary.protocol.evidence.store.EvidenceStore;
import granary.protocol.follow.ChainFollower;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Timing;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.ExecutionMessage;
import granary.protocol.message.Message;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.OperatorMessage;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.port.NodeMachine;
import granary.protocol.register.OpeningAccounts;
import granary.protocol.state.Attestation;
import granary.protocol.state.Seal;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Verifier;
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
 *       that it has finished. It stays halted until it is restarted.
 * </ul>
 *
 * <p>The block log and its echoes go on in all three.
 */
public final class ExecutionNode implements NodeMachine {
    private static final Logger LOG = LoggerFactory.getLogger(ExecutionNode.class);
    /** How often an executor repeats its echo and does its other periodic work. */
    private static final long TICK_MILLIS = 250;

    private final Host host;
    private final Timing timing;
    private final OpeningAccounts opening;
    private final Archive archive;
    private final EntryIndex index;
    private final EchoedChain chain;
    private final ChainFollower follower;
    private final ExecutionQueue supply;
    private final Attestor attestor;
    private final LogReader reader;
    private final StateSyncClient stateSyncClient;
    private final HistoryRepair repair;
    private final OperatorRequestHandler operators;
    private final Replica.Context replicaContext;
    private final ExecutionReporter reports;
    private final VoidBatchReporter voidBatches;
    private final EarlyWatches earlyWatches;
    private final LedgerStatus ledgerStatus;

    /** The replica is null while a ledger is being loaded, and once the node has halted. */
    private @Nullable Replica replica;

    private @Nullable String haltedBecause;
    private @Nullable Seal lastSeal;
    private long lastHeight;

    public ExecutionNode(NodeIdentity identity, Host host, Disk disk, OpeningAccounts opening, ExecutionTuning tuning) {
        this.host = host;
        this.opening = opening;
        Verifier verifier = identity.verifier();
        Epoch epoch = identity.epoch();
        timing = epoch.timing();
        var evidenceStore = new EvidenceStore(disk);
        var events = new Events();
        archive = new Archive(identity, host, disk);
        index = new EntryIndex(host, disk, archive, tuning.indexing(), tuning.segmentBlocks());
        chain = new EchoedChain(
                identity,
                host,
                disk,
                evidenceStore,
                archive::checkpointBlock,
                tuning.snapshots().lagBlocks(),
                events);
        follower = chain.follower();
        supply = new ExecutionQueue(verifier, host, evidenceStore, events);
        attestor = new Attestor(identity, host, evidenceStore, events);
        reader = chain.reader(supply, events::logGrew);
        repair = new HistoryRepair(
                identity,
                host,
                evidenceStore,
                chain,
                archive,
                index,
                tuning.snapshots().stallMillis(),
                seed -> Ledger.open(epoch, opening, seed));
        stateSyncClient = new StateSyncClient(identity, host, archive, index, repair, tuning.snapshots(), events);
        operators = new OperatorRequestHandler(epoch, host, archive, evidenceStore);
        reports = new ExecutionReporter(epoch, host);
        voidBatches = new VoidBatchReporter(epoch, host.network());
        replicaContext = new Replica.Context(
                identity, host, tuning, reports, archive, index, chain, supply, reader, attestor, events);
        earlyWatches = new EarlyWatches(epoch);
        ledgerStatus = new LedgerStatus(follower, archive, index, stateSyncClient, repair);
    }

    @Override
    public void start() {
        chain.start();
        load();
        host.clock().every(TICK_MILLIS, () -> {
            chain.tick();
            withReplica(this::tick);
        });
    }

    @Override
    public void receive(Peer sender, Message message) {
        if (message instanceof ChainMessage about) {
            chain.receive(sender, about);
            return;
        }
        switch (sender) {
            case ClientId client -> fromClient(client, message);
            case NodeId node when node.layer() == Layer.EXECUTION -> fromExecutor(node, message);
            case NodeId node when node.layer() == Layer.STORAGE -> fromStorage(node, message);
            default -> host.monitor().blame(sender, Fault.UNEXPECTED_MESSAGE);
        }
    }

    @Override
    public void connected(Peer peer) {
        if (peer instanceof NodeId node) {
            chain.connected(node);
        }
        if (peer instanceof NodeId node && node.layer() == Layer.ORDERING) {
            withReplica(current -> reports.onConnected(node, current.height()));
        }
    }

    @Override
    public void disconnected(Peer peer) {
        chain.server().disconnected(peer);
        if (peer instanceof ClientId client) {
            earlyWatches.disconnected(client);
            withReplica(current -> current.clients().disconnected(client));
        }
    }

    @Override
    public NodeStatus status() {
        if (haltedBecause != null) {
            return new NodeStatus(NodeStatus.State.HALTED, lastHeight, haltedBecause);
        }
        return chain.status().amend(ledgerStatus.of(replica, lastHeight));
    }

    private void fromClient(ClientId client, Message message) {
        switch (message) {
            case ClientMessage.Watch watch when replica == null -> earlyWatches.hold(client, watch);
            case ClientMessage.Watch watch ->
                withReplica(current -> current.clients().watch(client, watch));
            case ClientMessage.Read read ->
                withReplica(current -> current.clients().read(client, read));
            case OperatorMessage.RecordsRequest request ->
                withReplica(current -> current.clients().records(client, request));
            case ClientMessage.Lookup lookup ->
                withReplica(current -> current.clients().lookup(client, lookup));
            case ClientMessage.RefusalsRequest request ->
                withReplica(current -> current.clients().refusals(client, request));
            case ClientMessage.KeyLogRequest request ->
                withReplica(current -> current.clients().keyLog(client, request));
            case ClientMessage.IndexRequest request ->
                withReplica(current -> current.indexServer().ask(client, request));
            case OperatorMessage.RootsRequest request -> operators.roots(client, request);
            case OperatorMessage.LastFinalRequest request -> chain.server().onLastFinalRequest(client, request);
            case OperatorMessage.EvidenceRequest request -> operators.evidence(client, request);
            default -> host.monitor().blame(client, Fault.UNEXPECTED_MESSAGE);
        }
    }

    private void fromExecutor(NodeId peer, Message message) {
        switch (message) {
            case ExecutionMessage.Echoed(var block) -> chain.onEchoed(peer, block);
            case ExecutionMessage.Attested(var attestation) -> {
                chain.onAttested(peer, attestation.statement());
                withReplica(_ -> attestor.receive(peer, attestation));
            }
            case ExecutionMessage.AttestationRequest(long height) -> attestor.resend(peer, height);
            case ExecutionMessage.ChunkRequest request ->
                withReplica(current -> current.stateSyncServer().receive(peer, request));
            case ExecutionMessage.Chunk chunk -> stateSyncClient.receive(peer, chunk);
            default -> host.monitor().blame(peer, Fault.UNEXPECTED_MESSAGE);
        }
    }

    private void fromStorage(NodeId peer, Message message) {
        switch (message) {
            case StorageMessage.Forwarded forwarded -> {
                if (replica != null && replica.isAtTip()) {
                    follower.expectBlockWithin(timing.tickMillis() + timing.viewDeadlineMillis());
                    supply.receive(peer, forwarded);
                }
            }
            case StorageMessage.SealRequest _ -> {
                if (lastSeal != null && host.network().hasRoom(peer)) {
                    host.network().send(peer, new StorageMessage.Sealed(lastSeal));
                }
            }
            case StorageMessage.PieceRequest request -> voidBatches.onRequest(peer, request);
            case StorageMessage.Pieces pieces -> {
                supply.receive(peer, pieces);
                repair.receive(peer, pieces);
            }
            default -> host.monitor().blame(peer, Fault.UNEXPECTED_MESSAGE);
        }
    }

    private void tick(Replica current) {
        reports.tick(current.height());
        voidBatches.forgetEnded(follower.tip().timeMillis());
        attestor.tick();
        stateSyncClient.tick();
        withReplica(survivor -> survivor.tick(stateSyncClient.wantsReplayPaused()));
    }

    private void load() {
        archive.restore(opening, restored -> {
            if (haltedBecause != null) {
                return;
            }
            LedgerHead head = restored.ledger().head();
            replica = new Replica(replicaContext, restored);
            earlyWatches.handTo(replica.clients());
            if (head.height() > 0) {
                attestor.attest(
                        head,
                        restored.checkpoint().finalization(),
                        follower.tip().height());
            }
            chain.onSealed(head.header());
        });
    }

    private void halt(String reason) {
        if (haltedBecause != null) {
            return;
        }
        haltedBecause = reason + "; stop this node, empty its data folder, and start it again";
        LOG.error("Halted: {}.", haltedBecause);
        stateSyncClient.stop();
        repair.stop();
        closeReplica();
    }

    private void closeReplica() {
        withReplica(current -> {
            lastHeight = current.height();
            current.close();
        });
        replica = null;
        reader.stop();
        attestor.reset();
    }

    private void withReplica(Consumer<Replica> action) {
        if (replica != null) {
            action.accept(replica);
        }
    }

    /** Handles the events that the node's parts report, and answers their queries. */
    private final class Events
            implements ExecutionQueue.Listener,
                    Attestor.Listener,
                    StateSyncClient.Listener,
                    EchoedChain.Listener,
                    Replica.Listener {
        @Override
        public void logGrew() {
            withReplica(Replica::advance);
        }

        @Override
        public void logRestarted() {
            withReplica(Replica::onLogRestarted);
        }

        @Override
        public void unfinishedBlockLost() {
            host.monitor().count("unfinished_blocks_dropped", 1);
            stateSyncClient.stop();
            restartAfter(archive::afterWritten);
        }

        @Override
        public void contradicted() {
            if (haltedBecause == null) {
                host.monitor().count("alarm.outvoted", 1);
                halt("the other executors have confirmed a chain that conflicts with the blocks in its data");
            }
        }

        @Override
        public void batchChecked() {
            withReplica(Replica::advance);
        }

        @Override
        public void foundVoidBatch(Evidence.VoidBatch evidence) {
            voidBatches.report(evidence, follower.tip().timeMillis());
        }

        @Override
        public void sealed(SealedHead sealed) {
            lastSeal = sealed.seal();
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
        public long tipHeight() {
            return follower.tip().height();
        }

        @Override
        public boolean isAtTip() {
            return replica != null && replica.isAtTip();
        }

        @Override
        public void restartAfter(Consumer<Runnable> change) {
            closeReplica();
            change.accept(ExecutionNode.this::load);
        }
    }
}
