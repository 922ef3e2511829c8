package granary.runtime.link;

import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;

/**
 * Receives the links' connection events and messages. It is called on the links' thread, and never from inside a call
 * to {@link Links#send}.
 */
public interface LinkListener {
    void connected(Peer peer);

    void disconnected(Peer peer);

    void received(Peer sender, Message message);
}
