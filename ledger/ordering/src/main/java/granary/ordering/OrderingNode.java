package granary.ordering;

import granary.ordering.chain.BlockTree;
import granary.ordering.chain.ChainCheck;
import granary.ordering.chain.ForkEvidence;
import granary.ordering.chain.OrdererHistory;
import granary.ordering.chain.OrderingTable;
import granary.ordering.chain.WriteCoalescingDisk;
import granary.ordering.consensus.NewcomerSync;
import granary.ordering.consensus.Simplex;
import granary.ordering.vote.VoteSigner;
import granary.protocol.chain.Block;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.charter.Charter;
import granary.protocol.evidence.Evidence;
import granary.protocol.evidence.store.EvidenceServer;
import granary.protocol.evidence.store.EvidenceStore;
import granary.protocol.follow.serve.ChainServer;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ChainMessage.AncestorsRequest;
import granary.protocol.message.ChainMessage.BlocksRequest;
import granary.protocol.message.ChainMessage.HeadersRequest;
import granary.protocol.message.Message;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.OperatorMessage.EvidenceRequest;
import granary.protocol.message.OperatorMessage.NonceGiven;
import granary.protocol.message.OperatorMessage.StopRequest;
import granary.protocol.message.OrderingMessage.HistoryRequest;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.HostScope;
import granary.protocol.port.NodeIdentity;
import granary.protocol.port.NodeMachine;
import granary.protocol.port.Writes;
import granary.protocol.rows.TieredDisk;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.util.List;
import java.util.Optional;

/**
 * The entry point of an ordering node. The chain, its server and the vote signer last as long as the node. All else is an
 * {@link OrdererRole}, which begins afresh in each epoch, as after a restart.
 */
public final class OrderingNode implements NodeMachine {
    private final Host host;
    private final TieredDisk disk;
    private final OrdererHistory history;
    private final EvidenceStore evidenceStore;
    private final EvidenceServer evidence;
    private final BlockTree tree;
    private final ChainServer server;
    private final VoteSigner voteSigner;
    private Verifier verifier;
    private HostScope scope;
    private OrdererRole role;

    public OrderingNode(NodeIdentity identity, Host host, Disk disk) {
        this.host = host;
        verifier = identity.verifier();
        this.disk = OrdererHistory.tiered(identity.genesis(), new WriteCoalescingDisk(disk, host.clock()));
        tree = BlockTree.on(this.disk, identity.epoch());
        history = new OrdererHistory(identity.epoch(), host, this.disk, tree.chain());
        evidenceStore = new EvidenceStore(disk);
        evidence = new EvidenceServer(host, evidenceStore);
        server = new ChainServer(host, this.disk, tree.chain());
        voteSigner = new VoteSigner(identity, this.disk, tree.certificates(), host.random());
        scope = new HostScope(host);
        role = roleOf(identity, scope.host());
    }

    /**
     * Returns writes that make a stopped node fence itself at its next start, whether or not a peer can show it a lost
     * vote. An operator applies them after restoring a whole machine, whose vote mark is as old as its disk.
     * Fencing more than f nodes at once halts ordering.
     */
    public static Writes forceFence(Epoch epoch, NodeId node) {
        return VoteSigner.loss(epoch, node).delete(OrderingTable.NONCE.key());
    }

    @Override
    public void start() {
        // The role is in the middle of a step when it meets a fork.
        tree.ifForked((rivals, finalization) -> scope.host().clock().after(0, () -> onFork(rivals, finalization)));
        role.start();
        history.start();
    }

    @Override
    public void enter(NodeIdentity identity) {
        verifier = identity.verifier();
        role.stop();
        history.enter(identity.epoch());
        scope.close();
        scope = new HostScope(host);
        role = roleOf(identity, scope.host());
        role.start();
    }

    @Override
    public NodeStatus status() {
        return history.amend(role.status(), voteSigner.hasMetLoss());
    }

    @Override
    public Optional<String> obstacleTo(Charter charter) {
        return Optional.of(status()).filter(status -> !status.verified()).map(NodeStatus::detail);
    }

    @Override
    public boolean isComplete() {
        return role.isComplete() && history.isIntact();
    }

    @Override
    public void onEnactable() {
        role.step();
    }

    @Override
    public void receive(Peer sender, Message message) {
        switch (message) {
            case BlocksRequest request -> server.onBlocksRequest(sender, request);
            case AncestorsRequest request -> server.onAncestorsRequest(sender, request);
            case HeadersRequest request -> server.onHeadersRequest(sender, request);
            case HistoryRequest request
            when sender.principal() instanceof NodeId seat && seat.layer() == Layer.ORDERING ->
                server.onHistoryRequest(sender, request);
            case StopRequest request ->
                voteSigner.giveNonce(nonce -> host.network().send(sender, new NonceGiven(request.request(), nonce)));
            case StorageMessage.ReadBack notice when sender instanceof NodeId holder -> history.receive(holder, notice);
            case EvidenceRequest request -> evidence.onRequest(sender, request);
            default -> role.receive(sender, message);
        }
    }

    @Override
    public void connected(Peer peer) {
        if (peer instanceof NodeId node && node.layer() == Layer.ORDERING) {
            role.connected(node);
        }
    }

    @Override
    public void disconnected(Peer peer) {
        server.forget(peer);
        if (peer instanceof NodeId node && node.layer() == Layer.ORDERING) {
            role.step();
        }
    }

    /** The node stays up, because the members' recovery needs its nonce, and executors need its branch as evidence. */
    private void onFork(List<Block> rivals, VoteCertificate finalization) {
        if (role instanceof OrdererRole.Forked) {
            return;
        }
        role.stop();
        role = new OrdererRole.Forked(role, tree.chain().head().height());
        // The rival finalization is written already, and must halt the node after a loss of power too.
        disk.sync(new Writes(), () -> {});
        host.monitor().count("alarm.fork", 1);
        host.monitor()
                .warn(
                        "Ordering has forked: view " + finalization.view()
                                + " finalized a block that is not on this orderer's chain. It votes no more in this epoch. Tell all members.");
        ForkEvidence.of(tree.chain(), rivals, finalization)
                .map(verifier::evidence)
                .ifPresent(verdict -> {
                    if (verdict instanceof Verified<Evidence> verified) {
                        evidenceStore.keep(verified);
                    }
                });
    }

    /** Brings the lasting parts into the identity's epoch, from any earlier one, and builds the rest. */
    private OrdererRole roleOf(NodeIdentity identity, Host scoped) {
        voteSigner.enter(identity);
        tree.enter(identity.epoch());
        evidenceStore.enter(identity.verifier());
        return switch (identity.role()) {
            case SEATED ->
                new OrdererRole.Seated(
                        scoped,
                        tree,
                        new Simplex(identity, scoped, disk, tree, voteSigner, evidenceStore, server),
                        history,
                        new ChainCheck(identity.verifier(), scoped.monitor(), disk, tree.chain()));
            case NEWCOMER -> new OrdererRole.Joining(new NewcomerSync(identity, scoped, disk, tree, voteSigner));
            case LEAVER, RETIRED -> new OrdererRole.Leaving(tree);
        };
    }
}
