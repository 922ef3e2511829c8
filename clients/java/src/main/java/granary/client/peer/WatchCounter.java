package granary.client.peer;

import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.Message;
import granary.protocol.port.Network;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * Passes on the client's watches, and counts the answers that each executor may still send to them. A copy that was
 * asked for must not slow its link. New results would wait behind it and be late, which brings still more copies.
 */
public final class WatchCounter implements Network {
    /**
     * The most answers to watches that one executor may still send without slowing its link. A repeated watch may get
     * no answer of its own, so the count must be capped. This is twice a member's quota, and grows with the capacity likewise.
     */
    private static final int MAX_UNANSWERED = 65_536;

    private final Network network;
    private final int maxUnanswered;
    private final Map<Peer, Integer> unanswered = new HashMap<>();

    public WatchCounter(Network network, Capacity capacity) {
        maxUnanswered = capacity.scaled(MAX_UNANSWERED);
        this.network = network;
    }

    /** Counts so many answers, and returns whether they were all asked for. */
    public boolean takeAnswers(Peer executor, int answers) {
        int asked = unanswered.getOrDefault(executor, 0);
        unanswered.put(executor, Math.max(0, asked - answers));
        return answers > 0 && answers <= asked;
    }

    @Override
    public void send(Peer to, Message message) {
        count(to, message);
        network.send(to, message);
    }

    @Override
    public void sendToAll(Collection<? extends Peer> peers, Message message) {
        peers.forEach(peer -> count(peer, message));
        network.sendToAll(peers, message);
    }

    @Override
    public boolean isConnected(Peer peer) {
        return network.isConnected(peer);
    }

    @Override
    public boolean hasRoom(Peer peer) {
        return network.hasRoom(peer);
    }

    @Override
    public void unwanted(Peer sender) {
        network.unwanted(sender);
    }

    private void count(Peer to, Message message) {
        if (message instanceof ClientMessage.Watch watch) {
            unanswered.put(
                    to, Math.min(unanswered.getOrDefault(to, 0) + watch.keys().size(), maxUnanswered));
        }
    }
}
