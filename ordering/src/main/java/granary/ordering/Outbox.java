package granary.ordering;

import granary.protocol.chain.Block;
import granary.protocol.chain.Vote;
import granary.protocol.chain.Vote.Choice;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Signed;
import granary.protocol.message.OrderingMessage;
import granary.protocol.message.OrderingMessage.Cast;
import granary.protocol.message.OrderingMessage.Certified;
import granary.protocol.message.OrderingMessage.Proposal;
import granary.protocol.port.Identity;
import granary.protocol.port.Network;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Sends votes that are on disk, to every peer and to this node's own count. It cannot sign. */
final class Outbox {
    private static final int RESENT_VIEWS = 3;

    private final Network network;
    private final Guard guard;
    private final BlockTree tree;
    private final Rounds rounds;
    private final NodeId self;
    private final List<NodeId> peers;
    private final Consumer<OrderingMessage> toSelf;

    Outbox(
            Identity identity,
            Network network,
            Guard guard,
            BlockTree tree,
            Rounds rounds,
            Consumer<OrderingMessage> toSelf) {
        this.network = network;
        this.guard = guard;
        this.tree = tree;
        this.rounds = rounds;
        this.toSelf = toSelf;
        self = identity.self();
        peers = identity.genesis().ordering().nodesExcept(self);
    }

    void release(Signed<Vote> vote) {
        OrderingMessage message = messageFor(vote);
        network.sendToAll(peers, message);
        toSelf.accept(message);
    }

    /** Liars may have voted to us and not to the next leader, whose deadline starts now. */
    void showLeader(Round next, VoteCertificate opening) {
        if (!next.leader.equals(self)) {
            network.send(next.leader, new Certified(opening));
        }
    }

    /** Our own count gets the votes again too: after a restart it has forgotten them, and may need every one. */
    void resendToAll() {
        for (OrderingMessage message : standing()) {
            network.sendToAll(peers, message);
            if (!(message instanceof Certified)) {
                network.send(self, message);
            }
        }
    }

    /** A block is large, so it goes again only to the peers that have not voted in its view. */
    void repeatVotesFrom(long view, BiPredicate<NodeId, Long> hasVotedIn) {
        for (Signed<Vote> vote : guard.storedFrom(view)) {
            OrderingMessage message = messageFor(vote);
            for (NodeId peer : peers) {
                network.send(
                        peer,
                        message instanceof Proposal
                                        && hasVotedIn.test(
                                                peer, vote.statement().view())
                                ? new Cast(vote)
                                : message);
            }
        }
    }

    void resendTo(NodeId peer) {
        standing().forEach(message -> network.send(peer, message));
    }

    /** Why we are in this view, and what we have said lately. */
    private List<OrderingMessage> standing() {
        Certificates certificates = tree.certificates();
        long fromView = Math.max(certificates.finalizedView() + 1, certificates.currentView() - RESENT_VIEWS);
        return Stream.concat(
                        certificates.highest().stream().map(Certified::new),
                        guard.storedFrom(fromView).stream().map(this::messageFor))
                .toList();
    }

    /** A leader's vote to notarize travels with its block. */
    private OrderingMessage messageFor(Signed<Vote> signed) {
        Vote vote = signed.statement();
        boolean proposes = vote.choice() == Choice.NOTARIZE
                && rounds.near(vote.view())
                        .filter(round -> round.leader.equals(self))
                        .isPresent();
        Block block = proposes ? tree.pending().get(vote.block()) : null;
        return block == null ? new Cast(signed) : new Proposal(block, signed);
    }
}
