package granary.testbed.liar;

import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.protocol.port.Host;
import granary.protocol.port.Identity;
import java.util.Collection;
import java.util.List;
import java.util.random.RandomGenerator;

/** What one liar has to work with: the node's key and ports, the plot, and the ways in and out. */
record Scene(Lie lie, Identity identity, Host host, Turncoat node) {
    NodeId self() {
        return identity.self();
    }

    Genesis genesis() {
        return identity.genesis();
    }

    RandomGenerator random() {
        return host.random();
    }

    Plot plot() {
        return node.plot();
    }

    /** Whether the peer is telling the same lie. */
    boolean isAccomplice(Peer peer) {
        return plot().tells(peer, lie);
    }

    /** The rest of this node's own layer. */
    List<NodeId> peers() {
        return genesis().committee(self().layer()).nodesExcept(self());
    }

    void told() {
        host.monitor().count(lie.toldFigure(), 1);
    }

    /** Toward the honest node. */
    void deliver(Peer sender, Message message) {
        node.deliverPast(lie, sender, message);
    }

    void send(Peer to, Message message) {
        send(List.of(to), message);
    }

    void send(Collection<? extends Peer> to, Message message) {
        if (!to.isEmpty()) {
            node.sendPast(lie, to, message);
        }
    }

    void sendAfter(long delayMillis, Collection<? extends Peer> to, Message message) {
        host.clock().after(delayMillis, () -> send(to, message));
    }
}
