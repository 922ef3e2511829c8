package granary.storage;

import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.dispersal.PieceBacklog;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ClientMessage.Submit;
import granary.protocol.message.ExecutionMessage.Voided;
import granary.protocol.message.Message;
import granary.protocol.message.StorageMessage.DeferAcknowledgements;
import granary.protocol.message.StorageMessage.MissedPieces;
import granary.protocol.message.StorageMessage.Pieces;
import granary.protocol.message.StorageMessage.PiecesOffered;
import granary.protocol.message.StorageMessage.PiecesWanted;
import granary.protocol.message.StorageMessage.SignAlone;
import granary.protocol.message.StorageMessage.Store;
import granary.protocol.message.StorageMessage.WantForwarding;
import granary.protocol.port.Host;
import granary.protocol.port.HostScope;
import granary.protocol.port.NodeIdentity;
import granary.storage.accept.Acknowledger;
import granary.storage.accept.LaneQuotas;
import granary.storage.accept.LaneSharers;
import granary.storage.accept.LoneAcknowledgements;
import granary.storage.accept.PieceForwarder;
import granary.storage.accept.PieceReceiver;
import granary.storage.accept.SharedDisperser;
import granary.storage.accept.StorageReadiness;
import granary.storage.accept.VoidBatchReports;
import granary.storage.serve.PieceCache;
import granary.storage.store.PieceStore;
import java.util.List;

/**
 * The parts of a storage node that disperse batches, take pieces and sign for them. A batch belongs to one epoch, so these
 * exist only while the node has a seat, and each epoch has its own.
 */
final class EpochIntake {
    private final HostScope scope;
    private final LaneQuotas quotas;
    private final VoidBatchReports voidBatches;
    private final LoneAcknowledgements loneAcknowledgements;
    private final Acknowledger acknowledger;
    private final LaneSharers sharers;
    private final PieceForwarder forwarder;
    private final PieceReceiver receiver;
    private final SharedDisperser disperser;
    private final List<SignedHeader> fromLastIncarnation;

    EpochIntake(
            NodeIdentity identity,
            Host lasting,
            PieceStore pieceStore,
            PieceCache cache,
            PieceBacklog missed,
            StorageReadiness readiness,
            Runnable awaitsBlocks) {
        scope = new HostScope(lasting);
        Host host = scope.host();
        quotas = new LaneQuotas(identity.epoch(), host.clock(), pieceStore);
        voidBatches = new VoidBatchReports(identity, host, quotas);
        loneAcknowledgements = new LoneAcknowledgements(identity, host, pieceStore, readiness);
        acknowledger = new Acknowledger(identity, host, pieceStore, readiness, quotas, loneAcknowledgements);
        sharers = new LaneSharers(host, identity.epoch().timing());
        forwarder = new PieceForwarder(identity, host, quotas, pieceStore);
        receiver = new PieceReceiver(identity, host, quotas, pieceStore, cache, missed, acknowledger, forwarder);
        disperser = new SharedDisperser(identity, host, pieceStore, quotas, readiness, awaitsBlocks);
        fromLastIncarnation = pieceStore.unorderedIn(identity.epoch());
    }

    /** Call this once what an earlier incarnation wrote has been synced. */
    void acknowledgeStored() {
        acknowledger.onDurable(fromLastIncarnation);
    }

    void keepSuspensionsOf(EpochIntake earlier) {
        quotas.keepSuspensionsOf(earlier.quotas);
    }

    void close() {
        scope.close();
    }

    /** Returns false if the message is not for these parts, or not from a peer that may send it. */
    boolean receive(Peer sender, Message message) {
        switch (message) {
            case Store store -> {
                receiver.onPiece(sender, store);
                if (sender instanceof ClientId client) {
                    sharers.onPiece(client);
                }
            }
            case MissedPieces(List<Store> missed) -> receiver.onMissed(sender, missed);
            case PiecesOffered offer -> receiver.onOffer(sender, offer);
            case Submit submit when sender instanceof ClientId client -> disperser.onSubmit(client, submit);
            default -> {
                return sender instanceof NodeId node && receiveFromNode(node, message);
            }
        }
        return true;
    }

    void connected(NodeId node) {
        if (node.layer() == Layer.ORDERING) {
            acknowledger.onConnected(node);
        } else if (node.layer() == Layer.STORAGE) {
            disperser.onConnected(node);
        }
    }

    void disconnected(ClientId client) {
        sharers.onDisconnected(client);
    }

    void onFollowed(ChainSegment segment) {
        quotas.onFollowed(segment);
        disperser.onFollowed(segment);
        acknowledger.forgetSettled();
        loneAcknowledgements.forgetSettled();
    }

    private boolean receiveFromNode(NodeId sender, Message message) {
        Layer layer = sender.layer();
        switch (message) {
            case PiecesWanted wanted when layer == Layer.STORAGE -> disperser.onWanted(sender, wanted);
            case SignAlone request when layer == Layer.ORDERING -> loneAcknowledgements.onRequest(sender, request);
            case WantForwarding(boolean wanted) when layer == Layer.EXECUTION -> forwarder.onChoice(sender, wanted);
            case DeferAcknowledgements request when layer == Layer.ORDERING -> acknowledger.defer(sender, request);
            case Voided voided when layer == Layer.EXECUTION -> voidBatches.onReport(sender, voided.batch());
            case Pieces proof when layer == Layer.EXECUTION -> voidBatches.onProof(sender, proof);
            default -> {
                return false;
            }
        }
        return true;
    }
}
