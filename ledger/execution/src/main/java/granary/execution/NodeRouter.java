package granary.execution;

import granary.execution.attest.Attestor;
import granary.execution.catchup.FileRepair;
import granary.execution.catchup.HistoryRepair;
import granary.execution.catchup.StateSyncClient;
import granary.execution.chain.EchoedChain;
import granary.execution.prune.ArchiverNotices;
import granary.execution.prune.TransactionServer;
import granary.execution.supply.ExecutionQueue;
import granary.protocol.crypto.SignatureScheme;
import granary.protocol.genesis.Guest;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Timing;
import granary.protocol.message.ChainMessage.Notarized;
import granary.protocol.message.ExecutionMessage;
import granary.protocol.message.Message;
import granary.protocol.message.OperatorMessage;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.Host;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Routes other nodes' messages to the parts of an executor that take them, and blames whoever may not send one. */
record NodeRouter(
        Host host,
        Timing timing,
        SignatureScheme scheme,
        EchoedChain chain,
        ExecutionQueue supply,
        Attestor attestor,
        StateSyncClient stateSyncClient,
        HistoryRepair repair,
        FileRepair fileRepair,
        VoidBatchReporter voidBatches,
        ArchiverNotices archivers,
        TransactionServer transactions,
        Supplier<Optional<Replica>> replica) {
    void route(Peer sender, Message message) {
        switch (sender) {
            case Guest leaver when message instanceof StorageMessage.PiecesAnswer pieces -> onPieces(leaver, pieces);
            case Guest guest when guest.layer() == Layer.EXECUTION -> answer(guest, message);
            case Guest newcomer when message instanceof StorageMessage.SealRequest -> sendSeal(newcomer);
            case NodeId node when node.layer() == Layer.EXECUTION -> fromExecutor(node, message);
            case NodeId node when node.layer() == Layer.STORAGE -> fromStorage(node, message);
            case NodeId node
            when node.layer() == Layer.ORDERING && message instanceof Notarized notarized ->
                replica.get().filter(Replica::isAtTip).ifPresent(_ -> supply.receive(node, notarized));
            default -> host.monitor().unexpected(sender);
        }
    }

    private void fromExecutor(NodeId peer, Message message) {
        switch (message) {
            case ExecutionMessage.Echoed(var block) -> chain.onEchoed(peer, block);
            case ExecutionMessage.Attested(var attestation) -> {
                chain.onAttested(peer, attestation.statement());
                withReplica(_ -> attestor.receive(peer, attestation));
            }
            case ExecutionMessage.Archived notice -> archivers.receive(peer, notice);
            case OperatorMessage.StopRequest request -> chain.recovery().onPeerStopped(peer, request.stop());
            case ExecutionMessage.ChunkAnswer chunk -> {
                stateSyncClient.receive(peer, chunk);
                fileRepair.receive(peer, chunk);
            }
            default -> answer(peer, message);
        }
    }

    /** A newcomer may ask for what a peer may. Nothing that it says counts. */
    private void answer(Peer peer, Message message) {
        switch (message) {
            case ExecutionMessage.AttestationRequest(long height) -> attestor.resend(peer, height);
            case ExecutionMessage.ChunkCancel(long request) ->
                withReplica(current -> current.stateSyncServer().cancel(peer, request));
            case ExecutionMessage.ChunkRequest request ->
                withReplica(current -> current.stateSyncServer().receive(peer, request));

            default -> host.monitor().unexpected(peer);
        }
    }

    private void fromStorage(NodeId peer, Message message) {
        switch (message) {
            case StorageMessage.Forwarded forwarded -> {
                boolean isAtTip = replica.get().filter(Replica::isAtTip).isPresent();
                if (isAtTip) {
                    chain.follower()
                            .expectBlockWithin((host.workers().isCrowded() ? 2 : 1) * timing.tickMillis()
                                    + timing.viewDeadlineMillis());
                }
                supply.receive(peer, forwarded, isAtTip);
            }
            case StorageMessage.SignatureHints(var hints)
            when host.membership().epoch().hasLane(peer) -> scheme.takeHints(hints);
            case StorageMessage.SealRequest _ -> sendSeal(peer);
            case StorageMessage.PieceRequest request -> voidBatches.onRequest(peer, request);
            case StorageMessage.PiecesAnswer pieces -> onPieces(peer, pieces);
            default -> host.monitor().unexpected(peer);
        }
    }

    private void onPieces(Peer holder, StorageMessage.PiecesAnswer pieces) {
        supply.receive(holder, pieces);
        repair.receive(holder, pieces);
        transactions.receive(holder, pieces);
        if (pieces instanceof StorageMessage.ShardPart part) {
            chain.receive(holder, part);
        }
    }

    private void sendSeal(Peer holder) {
        attestor.lastSeal()
                .filter(_ -> host.network().hasRoom(holder))
                .ifPresent(seal -> host.network().send(holder, new StorageMessage.Sealed(seal)));
    }

    private void withReplica(Consumer<Replica> action) {
        replica.get().ifPresent(action);
    }
}
