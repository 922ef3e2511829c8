package granary.ordering.consensus;

import granary.ordering.chain.BlockTree;
import granary.ordering.sync.BackfillClient;
import granary.ordering.sync.BlockSync;
import granary.ordering.view.DeadlineTimer;
import granary.ordering.view.DelayProbe;
import granary.ordering.view.ViewDeadline;
import granary.ordering.vote.RollbackCheck;
import granary.ordering.vote.VoteSigner;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ChainMessage.Ancestors;
import granary.protocol.message.Message;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.OrderingMessage.History;
import granary.protocol.message.OrderingMessage.StartAnswer;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.verify.Verified;

/**
 * Catches a newcomer up as an orderer that has lost its disk does: it takes a fence from the present committee, jumps to the tip, and
 * fills in the chain below. It then follows the chain until its epoch begins, and casts no vote.
 */
public final class NewcomerSync {
    private final Host host;
    private final BlockTree tree;
    private final VoteSigner voteSigner;
    private final DeadlineTimer timer;
    private final BackfillClient backfill;
    private final BlockSync blockSync;
    private final RollbackCheck rollbackCheck;
    private final OrderingReadiness readiness;
    private long prunedHeight;
    private boolean stopped;

    public NewcomerSync(NodeIdentity identity, Host host, Disk disk, BlockTree tree, VoteSigner voteSigner) {
        this.host = host;
        this.tree = tree;
        this.voteSigner = voteSigner;
        Epoch epoch = identity.epoch();
        var deadline = new ViewDeadline(epoch, identity.self(), host, new DelayProbe(epoch, identity.self(), host));
        timer = new DeadlineTimer(host.clock(), this::step);
        backfill = new BackfillClient(identity, host, timer, deadline);
        blockSync = new BlockSync(identity, host, timer, tree, backfill, this::adopt, this::step);
        rollbackCheck = new RollbackCheck(identity, host, voteSigner, tree.certificates(), this::adopt, this::step);
        readiness =
                new OrderingReadiness(epoch.ordering(), host.clock(), disk, rollbackCheck, voteSigner, tree, deadline);
    }

    public void start() {
        rollbackCheck.start();
        step();
    }

    /** The disk's callbacks still come afterwards, and must leave the chain to the replica that follows. */
    public void stop() {
        stopped = true;
    }

    public NodeStatus status() {
        readiness.report(host.monitor());
        return readiness.status();
    }

    public void receive(Peer sender, Message message) {
        switch (message) {
            case StartAnswer answer
            when sender instanceof NodeId node && node.layer() == Layer.ORDERING ->
                rollbackCheck.onAnswer(node, answer);
            case History(var segment)
            when sender instanceof NodeId node && node.layer() == Layer.ORDERING -> blockSync.onHistory(node, segment);
            case Ancestors(var segment) -> blockSync.onAncestors(sender, segment);
            default -> host.network().unwanted(sender);
        }
    }

    public void onConnected(NodeId orderer) {
        rollbackCheck.ask(orderer);
    }

    private void adopt(Verified<VoteCertificate> certificate) {
        if (tree.certificates().lacks(certificate.value().vote())) {
            tree.certificates().add(certificate);
        }
    }

    private void step() {
        if (stopped) {
            return;
        }
        timer.clear();
        if (tree.chain().head().height() > prunedHeight && !tree.chain().hasEnded()) {
            prunedHeight = tree.chain().head().height();
            tree.prune();
        }
        readiness.update();
        if (readiness.hasCaughtUp()) {
            // The signer still refuses every vote of a node that has no seat.
            voteSigner.open();
        }
        blockSync.askForWhatIsMissing();
        blockSync.poll();
        backfill.forgetTheRest();
    }
}
