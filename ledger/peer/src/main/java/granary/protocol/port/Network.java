package granary.protocol.port;

import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.protocol.wire.LinkRule;
import java.util.Collection;

/**
 * The port through which a state machine sends messages over authenticated links. Sending never blocks and promises
 * nothing: a message to a peer that is down, or whose queue is full, is dropped. A node may send to itself. Machines
 * must stay correct if messages are reordered or repeated.
 */
public interface Network {
    int MAX_MESSAGE_BYTES = LinkRule.MAX_FRAME_BYTES;
    /** A link on which less than this waits counts as drained. */
    int DRAINED_BYTES = 64 << 10;

    void send(Peer to, Message message);

    /** Encodes the message only once. */
    default void sendToAll(Collection<? extends Peer> peers, Message message) {
        peers.forEach(peer -> send(peer, message));
    }

    /** Whether the link is up. A peer that is paused or cut off may still seem connected. */
    boolean isConnected(Peer peer);

    /**
     * Whether the link is up and the peer is keeping up with it. This is the backpressure signal, to be checked before
     * preparing a large message.
     */
    boolean hasRoom(Peer peer);

    /** Whether the link is up and next to nothing waits to be sent on it. Answers for catching up are sent only then. */
    default boolean isDrained(Peer peer) {
        return hasRoom(peer);
    }

    /**
     * Says that the message which is being received from this peer is of little or no use. Decoding takes time, so a
     * client's links read more slowly from a node that sends much of that. Nothing is lost, and nobody is blamed.
     */
    default void unwanted(Peer sender) {}
}
