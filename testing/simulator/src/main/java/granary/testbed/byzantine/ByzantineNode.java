package granary.testbed.byzantine;

import granary.protocol.charter.Charter;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Role;
import granary.protocol.message.Message;
import granary.protocol.message.NodeStatus;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.port.NodeMachine;
import granary.testbed.byzantine.plan.AdversaryIdentity;
import granary.testbed.byzantine.plan.AdversaryPlan;
import granary.testbed.byzantine.plan.AttackIntensity;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/** An honest node inside a {@link ByzantineInterceptor}. A newcomer tells no lie until it has its seat. */
public final class ByzantineNode implements NodeMachine {
    private final ByzantineInterceptor<NodeMachine> chain;
    private Role role;

    /** @param plots asked before every message, on the machine's thread */
    public ByzantineNode(
            NodeIdentity identity,
            Host host,
            Supplier<AdversaryPlan> plots,
            AttackIntensity intensity,
            Function<Host, NodeMachine> honest) {
        NodeIdentity present = identity.in(host.membership().epoch());
        role = present.role();
        Supplier<AdversaryPlan> onceSeated = () -> role == Role.NEWCOMER ? AdversaryPlan.NONE : plots.get();
        chain = new ByzantineInterceptor<>(AdversaryIdentity.of(present), host, onceSeated, intensity, honest);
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

    @Override
    public void enter(NodeIdentity identity) {
        role = identity.role();
        chain.restartLiars(identity.epoch());
        chain.honest().enter(identity);
    }

    @Override
    public Optional<String> obstacleTo(Charter charter) {
        return chain.honest().obstacleTo(charter);
    }

    @Override
    public boolean isComplete() {
        return chain.honest().isComplete();
    }

    @Override
    public void onEnactable() {
        chain.honest().onEnactable();
    }
}
