package granary.testbed.sim;

import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.protocol.port.ImmutableFiles;
import granary.protocol.port.Writes;
import granary.protocol.verify.Fault;
import java.util.Collection;

/** Observes a simulation from outside the machines. It may throw a {@link Violation}, and changes nothing. */
public interface Observer {
    /** Once for each call to send, whether or not any link is up. */
    default void sent(SimProcess from, Collection<? extends Peer> to, Message message) {}

    /** Just before the receiver sees it. */
    default void delivered(SimMessage envelope) {}

    /** These writes will now survive a loss of power. */
    default void madeDurable(SimNode node, Writes writes) {}

    /** The node has durably published or deleted this file. */
    default void fileChanged(SimNode node, ImmutableFiles.Name name) {}

    /** The disk was emptied, or replaced with an older copy. */
    default void diskReplaced(SimNode node) {}

    default void started(SimProcess process) {}

    default void stopped(SimProcess process) {}

    default void blamed(SimProcess accuser, Peer accused, Fault fault) {}

    /** A fault, or anything else that belongs in the story of the run. */
    default void noted(String event) {}
}
