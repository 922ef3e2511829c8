package granary.storage;

import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.Segment;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.locker.EvidenceLocker;
import granary.protocol.locker.EvidenceServer;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.ClientMessage.Submit;
import granary.protocol.message.ExecutionMessage.Voided;
import granary.protocol.message.Message;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.OperatorMessage.EvidenceRequest;
import granary.protocol.message.StorageMessage.Healing;
import granary.protocol.message.StorageMessage.PieceRequest;
import granary.protocol.message.StorageMessage.Pieces;
import granary.protocol.message.StorageMessage.PiecesOffered;
import granary.protocol.message.StorageMessage.PiecesWanted;
import granary.protocol.message.StorageMessage.Store;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.Identity;
import granary.protocol.port.NodeMachine;
import granary.protocol.verify.Fault;
import java.util.List;

/** A storage node. This class only joins the parts, and hands each message to the one that it is for. */
public final class StorageNode implements NodeMachine {
    private final Host host;
    private final Standing standing;
    private final Bookkeeper bookkeeper;
    private final Shelf shelf;
    private final LaneQuotas quotas;
    private final Acknowledger acknowledger;
    private final Holder holder;
    private final SharedDisperser disperser;
    private final PieceServer server;
    private final Healer healer;
    private final Scrubber scrubber;
    private final EvidenceServer evidence;

    public StorageNode(Identity identity, Host host, Disk disk) {
        this.host = host;
        shelf = new Shelf(identity.genesis(), disk);
        var missing = new Missing(disk);
        var cache = new PieceCache();
        var locker = new EvidenceLocker(disk);
        evidence = new EvidenceServer(host, locker);
        standing = new Standing(identity, host, disk, shelf, missing);
        bookkeeper = new Bookkeeper(identity, host, disk, shelf, missing, standing, this::onFollowed);
        quotas = new LaneQuotas(identity.genesis(), host.clock(), shelf);
        acknowledger = new Acknowledger(identity, host, shelf, standing);
        holder = new Holder(identity, host, quotas, shelf, cache, acknowledger);
        disperser = new SharedDisperser(identity, host, shelf, quotas, standing);
        server = new PieceServer(identity.genesis(), host, disk, cache);
        healer = new Healer(identity, host, missing, standing, locker, bookkeeper::review);
        scrubber = new Scrubber(identity, host, disk);
    }

    @Override
    public void start() {
        List<SignedHeader> fromLastLife = shelf.unordered();
        standing.start(() -> {
            acknowledger.onDurable(fromLastLife);
            bookkeeper.start();
            healer.healMore();
            scrubber.start();
        });
    }

    @Override
    public void receive(Peer sender, Message message) {
        switch (message) {
            case Store store -> holder.onPiece(sender, store);
            case PiecesOffered offer -> holder.onOffer(sender, offer);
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
    public NodeStatus status() {
        return standing.status();
    }

    private void receiveFromNode(NodeId sender, Message message) {
        switch (message) {
            case PiecesWanted wanted when isOf(Layer.STORAGE, sender) -> disperser.onWanted(sender, wanted);
            case Pieces pieces when isOf(Layer.STORAGE, sender) -> healer.onPieces(sender, pieces);
            case Healing _ when isOf(Layer.STORAGE, sender) -> healer.onHealing(sender);
            case ChainMessage chain when isOf(Layer.ORDERING, sender) -> bookkeeper.receive(sender, chain);
            case Voided voided when isOf(Layer.EXECUTION, sender) -> quotas.onVoided(sender, voided.disperser());
            default -> host.monitor().blame(sender, Fault.UNEXPECTED_MESSAGE);
        }
    }

    private void onFollowed(Segment segment) {
        quotas.onFollowed(segment);
        healer.healMore();
    }

    private static boolean isOf(Layer layer, Peer peer) {
        return peer instanceof NodeId node && node.layer() == layer;
    }
}
