package granary.execution;

import granary.protocol.genesis.OpeningAccounts;
import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.protocol.message.NodeStatus;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.Identity;
import granary.protocol.port.NodeMachine;

/** One executor. */
public final class ExecutionNode implements NodeMachine {
    public ExecutionNode(Identity identity, Host host, Disk disk, OpeningAccounts opening) {}

    @Override
    public void start() {}

    @Override
    public void receive(Peer sender, Message message) {}

    @Override
    public NodeStatus status() {
        return new NodeStatus(NodeStatus.State.CATCHING_UP, 0, "");
    }
}
