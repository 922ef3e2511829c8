package granary.testbed.byzantine.support;

import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.testbed.byzantine.plan.AdversaryPlan;
import java.util.Collection;

/** The Byzantine behaviours of one process, in the order in which a message passes them, as one of them sees the rest. */
public interface InterceptorChain {
    /** How often each behaviour that is switched on is called to act of its own accord. */
    long TICK_MILLIS = 50;

    AdversaryPlan adversaryPlan();

    NodeId leaderOf(long view);

    /** Hands an incoming message to the next behaviour after that place which is on, or else to the honest machine. */
    void deliverPast(int passed, Peer sender, Message message);

    /** Hands an outgoing message to the next behaviour after that place which is on, or else to the network. */
    void sendPast(int passed, Collection<? extends Peer> to, Message message);
}
