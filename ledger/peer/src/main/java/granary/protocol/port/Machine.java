package granary.protocol.port;

import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;

/** The single-threaded, event-driven state machine of one node or client. */
public interface Machine {
    /**
     * This is the first event that the machine receives. Links may already be up, and each is then announced by
     * {@link #connected}.
     */
    void start();

    void receive(Peer sender, Message message);

    /** A link came up, or its two ends are in one epoch again. Whatever was sent to that peer before may have been lost. */
    default void connected(Peer peer) {}

    default void disconnected(Peer peer) {}

    /**
     * A client's machine is in this epoch from now on. It enters each epoch in turn. A {@link NodeMachine} is told by its own
     * method instead.
     */
    default void enter(Epoch epoch) {}

    /** Whether a client's machine may go on under a version that this release lacks, since it applies none of the protocol's rules. */
    default boolean runsUnderAnyVersion() {
        return false;
    }
}
