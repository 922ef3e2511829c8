package granary.protocol.port;

import granary.protocol.charter.Charter;
import granary.protocol.message.NodeStatus;
import java.util.Optional;

/** The state machine of a storage, ordering or execution node. */
public interface NodeMachine extends Machine {
    NodeStatus status();

    /** The node is in the identity's epoch from now on, with the same host and disk. It enters each epoch in turn. */
    default void enter(NodeIdentity identity) {}

    /** Says why the node cannot yet sign <i>ready</i> for the charter, if it cannot. It is asked several times a second. */
    default Optional<String> obstacleTo(Charter charter) {
        NodeStatus status = status();
        return status.verified() ? Optional.empty() : Optional.of("it is " + status.state() + ", and not verified");
    }

    /** Whether the node has synced all that came before the present epoch's opening block. It is asked several times a second. */
    default boolean isComplete() {
        return status().verified();
    }

    /** {@link Membership#enactable} now has an answer for the present time. */
    default void onEnactable() {}
}
