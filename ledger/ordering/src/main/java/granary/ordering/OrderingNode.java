package granary.ordering;

import granary.ordering.chain.BlockTree;
import granary.ordering.chain.CertificateStore;
import granary.ordering.chain.ChainScrubber;
import granary.ordering.chain.FinalizedChain;
import granary.ordering.chain.WriteCoalescingDisk;
import granary.ordering.consensus.Simplex;
import granary.ordering.vote.VoteSigner;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.evidence.store.EvidenceServer;
import granary.protocol.evidence.store.EvidenceStore;
import granary.protocol.follow.serve.ChainServer;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ChainMessage.Ancestors;
import granary.protocol.message.ChainMessage.AncestorsRequest;
import granary.protocol.message.ChainMessage.BlocksRequest;
import granary.protocol.message.ChainMessage.HeadersRequest;
import granary.protocol.message.ChainMessage.Tip;
import granary.protocol.message.ChainMessage.TipRequest;
import granary.protocol.message.ExecutionMessage.Progress;
import granary.protocol.message.Message;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.OperatorMessage.EvidenceRequest;
import granary.protocol.message.OrderingMessage;
import granary.protocol.message.StorageMessage.Acknowledged;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.port.NodeMachine;
import granary.protocol.port.Writes;
import granary.protocol.verify.Fault;

/** The entry point of an ordering node, which builds its parts and routes each message to one of them. */
public final class OrderingNode implements NodeMachine {
    private final Host host;
    private final EvidenceServer evidence;
    private final ChainServer server;
    private final FinalizedChain chain;
    private final CertificateStore certificates;
    private final Simplex simplex;
    private final ChainScrubber scrubber;

    public OrderingNode(NodeIdentity identity, Host host, Disk disk) {
        this.host = host;
        var deferring = new WriteCoalescingDisk(disk, host.clock());
        var tree = BlockTree.on(deferring, identity.epoch());
        var evidenceStore = new EvidenceStore(disk);
        evidence = new EvidenceServer(host, evidenceStore);
        chain = tree.chain();
        server = new ChainServer(host, deferring, chain);
        certificates = tree.certificates();
        simplex = new Simplex(identity, host, deferring, tree, evidenceStore, server);
        scrubber = new ChainScrubber(identity.verifier(), host, deferring, tree.chain());
    }

    /**
     * Returns writes that make a stopped node fence itself at its next start, whether or not a peer can show it a lost
     * vote. An operator applies them after restoring a whole machine, whose vote mark is as old as its disk.
     * Fencing more than f nodes at once halts ordering.
     */
    public static Writes forceFence(Epoch epoch, NodeId node) {
        return VoteSigner.loss(epoch, node);
    }

    @Override
    public void start() {
        simplex.start();
        scrubber.start();
    }

    @Override
    public NodeStatus status() {
        return simplex.status();
    }

    @Override
    public void receive(Peer sender, Message message) {
        switch (message) {
            case OrderingMessage ordering
            when sender instanceof NodeId node && node.layer() == Layer.ORDERING -> simplex.receive(node, ordering);
            case Acknowledged(var acknowledgement)
            when sender.equals(NodeId.storage(acknowledgement.holder())) -> simplex.onAcknowledged(acknowledgement);
            case Progress progress
            when sender instanceof NodeId node && node.layer() == Layer.EXECUTION -> simplex.onProgress(node, progress);
            case Ancestors(var segment)
            when sender instanceof NodeId node && node.layer() == Layer.EXECUTION -> simplex.onAncestors(node, segment);
            case BlocksRequest request -> server.onBlocksRequest(sender, request);
            case AncestorsRequest request -> server.onAncestorsRequest(sender, request);
            case HeadersRequest request -> server.onHeadersRequest(sender, request);
            case TipRequest request -> {
                if (simplex.hasCaughtUp()) {
                    VoteCertificate latest =
                            certificates.latestAbove(chain.head().view());
                    host.network()
                            .send(sender, new Tip(request.nonce(), chain.head(), chain.headFinalization(), latest));
                }
            }
            case EvidenceRequest request -> evidence.onRequest(sender, request);
            default -> host.monitor().blame(sender, Fault.UNEXPECTED_MESSAGE);
        }
    }

    @Override
    public void connected(Peer peer) {
        if (peer instanceof NodeId node && node.layer() == Layer.ORDERING) {
            simplex.onConnected(node);
        }
    }

    @Override
    public void disconnected(Peer peer) {
        server.forget(peer);
        if (peer instanceof NodeId node && node.layer() == Layer.ORDERING) {
            simplex.step();
        }
    }
}
