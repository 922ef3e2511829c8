package granary.runtime;

import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.protocol.port.Network;
import granary.runtime.link.Links;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;

/** A node's {@link Network} port: its links to peers, and local delivery of the messages that it sends to itself. */
record NodeNetwork(Links links, Consumer<Message> toSelf) implements Network {
    @Override
    public void send(Peer to, Message message) {
        sendToAll(List.of(to), message);
    }

    @Override
    public void sendToAll(Collection<? extends Peer> peers, Message message) {
        links.sendToAll(peers, message);
        if (peers.contains(self())) {
            toSelf.accept(message);
        }
    }

    @Override
    public boolean isConnected(Peer peer) {
        return self().equals(peer) || links.isConnected(peer);
    }

    @Override
    public boolean isDrained(Peer peer) {
        return self().equals(peer) || links.isDrained(peer);
    }

    @Override
    public boolean hasRoom(Peer peer) {
        return self().equals(peer) || links.hasRoom(peer);
    }

    private Peer self() {
        return links.roster().self();
    }
}
