package granary.storage;

import granary.protocol.certificate.CertifiedBatch;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.evidence.store.EvidenceServer;
import granary.protocol.evidence.store.EvidenceStore;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.ClientMessage.Submit;
import granary.protocol.message.ExecutionMessage.Voided;
import granary.protocol.message.Message;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.OperatorMessage.EvidenceRequest;
import granary.protocol.message.StorageMessage.PieceRequest;
import granary.protocol.message.StorageMessage.Pieces;
import granary.protocol.message.StorageMessage.PiecesOffered;
import granary.protocol.message.StorageMessage.PiecesWanted;
import granary.protocol.message.StorageMessage.Repairing;
import granary.protocol.message.StorageMessage.Sealed;
import granary.protocol.message.StorageMessage.SignAlone;
import granary.protocol.message.StorageMessage.Store;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.port.NodeMachine;
import granary.protocol.verify.Fault;
import granary.storage.accept.AbsenceDetector;
import granary.storage.accept.Acknowledger;
import granary.storage.accept.LaneQuotas;
import granary.storage.accept.LaneSharers;
import granary.storage.accept.LoneAcknowledgements;
import granary.storage.accept.PieceReceiver;
import granary.storage.accept.SharedDisperser;
import granary.storage.accept.StorageReadiness;
import granary.storage.accept.VoidBatchReports;
import granary.storage.repair.PieceRepairer;
import granary.storage.repair.PieceScrubber;
import granary.storage.repair.RetentionTracker;
import granary.storage.serve.PieceCache;
import granary.storage.serve.PieceServer;
import granary.storage.store.MissingPieces;
import granary.storage.store.PieceStore;
import java.util.List;

/** The entry point of a storage node, which builds its parts and routes each message to one of them. */
public final class StorageNode implements NodeMachine {
    private final Host host;
    private final StorageReadiness readiness;
    private final RetentionTracker retention;
    private final AbsenceDetector absence;
    private final PieceStore pieceStore;
    private final LaneQuotas quotas;
    private final VoidBatchReports voidBatches;
    private final Acknowledger acknowledger;
    private final LoneAcknowledgements loneAcknowledgements;
    private final PieceReceiver receiver;
    private final LaneSharers sharers;
    private final SharedDisperser disperser;
    private final PieceServer server;
    private final PieceRepairer repairer;
    private final PieceScrubber scrubber;
    private final EvidenceServer evidence;

    public StorageNode(NodeIdentity identity, Host host, Disk disk) {
        this.host = host;
        pieceStore = new PieceStore(identity.epoch(), disk);
        var missing = new MissingPieces(disk);
        var cache = new PieceCache();
        var evidenceStore = new EvidenceStore(disk);
        evidence = new EvidenceServer(host, evidenceStore);
        readiness = new StorageReadiness(identity, host, disk, pieceStore, missing);
        retention = new RetentionTracker(
                identity,
                host,
                disk,
                pieceStore,
                missing,
                readiness,
                this::onMissing,
                this::onFollowed,
                this::abandonRepairs);
        absence = new AbsenceDetector(identity.epoch(), host.clock(), retention::onAbsence);
        quotas = new LaneQuotas(identity.epoch(), host.clock(), pieceStore);
        voidBatches = new VoidBatchReports(identity, host, quotas);
        loneAcknowledgements = new LoneAcknowledgements(identity, host, pieceStore, readiness);
        acknowledger = new Acknowledger(identity, host, pieceStore, readiness, loneAcknowledgements);
        sharers = new LaneSharers(host, identity.epoch().timing());
        receiver = new PieceReceiver(identity, host, quotas, pieceStore, cache, acknowledger);
        disperser = new SharedDisperser(identity, host, pieceStore, quotas, readiness);
        server = new PieceServer(identity.epoch(), host, disk, cache);
        repairer = new PieceRepairer(
                identity, host, missing, pieceStore.index(), readiness, evidenceStore, retention::review);
        scrubber = new PieceScrubber(identity, host, disk, pieceStore, retention::findAbsentPieces);
    }

    @Override
    public void start() {
        List<SignedHeader> fromLastIncarnation = pieceStore.unordered();
        readiness.start(() -> {
            acknowledger.onDurable(fromLastIncarnation);
            retention.start();
            repairer.repairMore();
            scrubber.start();
        });
    }

    @Override
    public void receive(Peer sender, Message message) {
        switch (message) {
            case Store store -> {
                receiver.onPiece(sender, store);
                if (sender instanceof ClientId client) {
                    sharers.onPiece(client);
                }
            }
            case PiecesOffered offer -> receiver.onOffer(sender, offer);
            case PieceRequest request -> server.onRequest(sender, request);
            case EvidenceRequest request when sender instanceof ClientId client -> evidence.onRequest(client, request);
            case Submit submit when sender instanceof ClientId client -> disperser.onSubmit(client, submit);
            default -> {
                if (sender instanceof NodeId node) {
                    receiveFromNode(node, message);
                } else {
                    host.monitor().blame(sender, Fault.UNEXPECTED_MESSAGE);
                }
            }
        }
    }

    @Override
    public void connected(Peer peer) {
        if (peer instanceof NodeId node && node.layer() == Layer.ORDERING) {
            acknowledger.onConnected(node);
        } else if (peer instanceof NodeId node && node.layer() == Layer.STORAGE) {
            disperser.onConnected(node);
        }
    }

    @Override
    public void disconnected(Peer peer) {
        if (peer instanceof NodeId node) {
            absence.onDisconnected(node);
        } else if (peer instanceof ClientId client) {
            sharers.onDisconnected(client);
        }
    }

    @Override
    public NodeStatus status() {
        return readiness.status();
    }

    private void receiveFromNode(NodeId sender, Message message) {
        switch (message) {
            case PiecesWanted wanted when isOf(Layer.STORAGE, sender) -> disperser.onWanted(sender, wanted);
            case Pieces pieces when isOf(Layer.STORAGE, sender) -> repairer.onPieces(sender, pieces);
            case Repairing _ when isOf(Layer.STORAGE, sender) -> repairer.onRepairing(sender);
            case ChainMessage chain when isOf(Layer.ORDERING, sender) -> retention.receive(sender, chain);
            case SignAlone request when isOf(Layer.ORDERING, sender) -> loneAcknowledgements.onRequest(sender, request);
            case Sealed(var seal) when isOf(Layer.EXECUTION, sender) -> retention.onSeal(sender, seal);
            case Voided voided when isOf(Layer.EXECUTION, sender) -> voidBatches.onReport(sender, voided.batch());
            case Pieces proof when isOf(Layer.EXECUTION, sender) -> voidBatches.onProof(sender, proof);
            default -> host.monitor().blame(sender, Fault.UNEXPECTED_MESSAGE);
        }
    }

    private void onMissing(CertifiedBatch batch) {
        repairer.onMissing(batch);
    }

    private void abandonRepairs() {
        repairer.abandonAll();
    }

    private void onFollowed(ChainSegment segment) {
        quotas.onFollowed(segment);
        loneAcknowledgements.forgetSettled();
        repairer.repairMore();
    }

    private static boolean isOf(Layer layer, Peer peer) {
        return peer instanceof NodeId node && node.layer() == layer;
    }
}
