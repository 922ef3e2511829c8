package granary.testbed.sim;

import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.Machine;
import granary.protocol.port.NodeIdentity;

/** Creates the machine that runs in a node's seat. It is called again for each incarnation. */
@FunctionalInterface
public interface NodeFactory {
    Machine create(NodeIdentity identity, Host host, Disk disk);
}
