package granary.protocol.port;

import granary.protocol.message.NodeStatus;

/** The state machine of a storage, ordering or execution node. */
public interface NodeMachine extends Machine {
    NodeStatus status();
}
