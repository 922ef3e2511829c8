package granary.testbed.byzantine;

import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.protocol.message.NodeStatus;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.port.NodeMachine;
import granary.testbed.byzantine.plan.AdversaryIdentity;
import granary.testbed.byzantine.plan.AdversaryPlan;
import granary.testbed.byzantine.plan.AttackIntensity;
import java.util.function.Function;
import java.util.function.Supplier;

/** An honest node inside a {@link ByzantineInterceptor}. */
public final class ByzantineNode implements NodeMachine {
    private final ByzantineInterceptor<NodeMachine> chain;

    /** @param plots asked before every message, on the machine's thread */
    public ByzantineNode(
            NodeIdentity identity,
            Host host,
            Supplier<AdversaryPlan> plots,
            AttackIntensity intensity,
            Function<Host, NodeMachine> honest) {
        chain = new ByzantineInterceptor<>(AdversaryIdentity.of(identity), host, plots, intensity, honest);
    }

    @Override
    public void start() {
        chain.start();
    }

    @Override
    public void receive(Peer sender, Message message) {
        chain.receive(sender, message);
    }

    @Override
    public void connected(Peer peer) {
        chain.connected(peer);
    }

    @Override
    public void disconnected(Peer peer) {
        chain.disconnected(peer);
    }

    @Override
    public NodeStatus status() {
        return chain.honest().status();
    }
}
