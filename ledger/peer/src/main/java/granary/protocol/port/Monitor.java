package granary.protocol.port;

import granary.protocol.genesis.Guest;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Role;
import granary.protocol.verify.Fault;

/**
 * The port through which a state machine reports metrics and misbehaving peers. Nothing that the machine does may
 * depend on this. Names come from a fixed, small set.
 */
public interface Monitor {
    void count(String name, long amount);

    void gauge(String name, long value);

    /** Tells the operator of a rare event in this node itself. The sentence, like a name, comes from a fixed, small set. */
    default void warn(String sentence) {}

    /** Records how long one item spent in a stage of processing. */
    void time(String stage, long millis);

    /**
     * Reports that the peer sent something that an honest one would not. The fault is counted, and logged at a rate
     * that the peer cannot drive up.
     */
    void blame(Peer peer, Fault fault);

    /** Blames the sender of a message that has no use here. Links admit only stored data from a leaver, and it may have been asked for that while seated. */
    default void unexpected(Peer sender) {
        if (!(sender instanceof Guest guest && guest.role() == Role.LEAVER)) {
            blame(sender, Fault.UNEXPECTED_MESSAGE);
        }
    }
}
