package granary.protocol.port;

import granary.protocol.genesis.Peer;
import granary.protocol.verify.Fault;

/** What a machine tells its operator. Nothing that it does may depend on this. Names come from a fixed, small set. */
public interface Monitor {
    void count(String name, long amount);

    void gauge(String name, long value);

    /** How long one item spent in a stage of its journey. */
    void time(String stage, long millis);

    /** The peer sent something that an honest one would not. Counted, and logged at a rate that it cannot drive up. */
    void blame(Peer peer, Fault fault);
}
