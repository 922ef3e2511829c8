package granary.testbed.sim;

import granary.client.ClientMachine;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Principal;
import granary.protocol.port.NodeMachine;
import granary.protocol.verify.Verifier;
import granary.testbed.byzantine.ByzantineInterceptor;
import granary.testbed.byzantine.ByzantineNode;
import granary.testbed.byzantine.plan.AdversaryIdentity;
import granary.testbed.byzantine.plan.AdversaryPlan;
import granary.testbed.byzantine.plan.AttackIntensity;
import granary.testbed.byzantine.plan.Lie;
import granary.testbed.byzantine.plan.Tactic;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/** The Byzantine processes of a simulated world, and the adversary plan that they share. */
public final class SimAdversary {
    private final SimWorld world;
    private final AttackIntensity intensity;
    private final Set<SimNode> enlisted = new HashSet<>();
    private final Map<MemberId, SimClient<ByzantineInterceptor<ClientMachine>>> clients = new HashMap<>();
    private final Map<NodeId, SimNode> lastSwitched = new HashMap<>();
    private AdversaryPlan adversaryPlan = AdversaryPlan.NONE;

    public SimAdversary(SimWorld world) {
        this(world, AttackIntensity.SIMULATED);
    }

    public SimAdversary(SimWorld world, AttackIntensity intensity) {
        this.intensity = intensity;
        this.world = world;
    }

    /** Gives a node its switches, and restarts it if it is running. It stays honest until it is told to lie. */
    public void enlist(SimNode node) {
        if (enlisted.add(node)) {
            node.wrap(program -> (identity, host, disk) ->
                    new ByzantineNode(identity, host, () -> planFor(node), intensity, tapped ->
                            (NodeMachine) program.create(identity, tapped, disk)));
            if (node.isUp()) {
                node.restart();
            }
        }
    }

    /** Starts one more client of the member, unless it has been enlisted before. It stays honest until it is told to lie. */
    public SimClient<ByzantineInterceptor<ClientMachine>> enlist(MemberId member) {
        return clients.computeIfAbsent(member, this::startClient);
    }

    /** The node counts as faulty from now on, even after the lie has ended. */
    public void begin(Lie lie, SimNode node) {
        begin(Tactic.usual(lie), node);
    }

    public void begin(Tactic tactic, SimNode node) {
        node.markFaulty();
        turn(node, tactic.switchName(), true);
    }

    /** The member lies from its enlisted client, and counts as faulty from now on. */
    public void begin(Tactic tactic, MemberId member) {
        turn(member, tactic.switchName(), true);
        SimClient<ByzantineInterceptor<ClientMachine>> client = enlist(member);
        client.markFaulty();
        client.start();
        client.run(() -> client.machine().followAdversaryPlan());
    }

    public void end(Lie lie, MemberId member) {
        turn(member, lie.switchName(), false);
    }

    public void end(Lie lie, SimNode node) {
        turn(node, lie.switchName(), false);
    }

    public void setIsolated(SimNode node, boolean isolated) {
        turn(node, AdversaryPlan.ISOLATE, isolated);
    }

    /** Replaces all the switches of a node. They have an effect only if it is enlisted. */
    public void setSwitches(SimNode node, SortedSet<String> switches) {
        lastSwitched.put(node.id(), node);
        adversaryPlan = adversaryPlan.with(node.id(), switches);
    }

    public long told(Lie lie) {
        return world.processes().stream()
                .mapToLong(process -> process.monitor().metric(lie.toldMetric()))
                .sum();
    }

    /** How often honest nodes and clients have met it, by its {@link Lie#caughtMetrics}. */
    public long caught(Lie lie) {
        return world.processes().stream()
                .filter(SimProcess::isHonest)
                .flatMapToLong(process -> lie.caughtMetrics().stream().mapToLong(process.monitor()::metric))
                .sum();
    }

    /** Switches belong to seats, but an honest leaver must not tell the lies of its successor. */
    private AdversaryPlan planFor(SimNode node) {
        return node.isHonest() && !node.equals(lastSwitched.getOrDefault(node.id(), node))
                ? AdversaryPlan.NONE
                : adversaryPlan;
    }

    private void turn(SimNode node, String name, boolean on) {
        lastSwitched.put(node.id(), node);
        turn(node.id(), name, on);
        enlist(node);
    }

    /** A lie is told in one way at a time, so its switch replaces any other of the same lie. */
    private void turn(Principal owner, String name, boolean on) {
        var switches = new TreeSet<>(adversaryPlan.switchesOf(owner));
        String stem = name.split("[/@]", 2)[0];
        switches.removeIf(other -> other.split("[/@]", 2)[0].equals(stem));
        if (on) {
            switches.add(name);
        }
        adversaryPlan = adversaryPlan.with(owner, switches);
        world.note(owner + " turns " + name + (on ? " on" : " off"));
    }

    private SimClient<ByzantineInterceptor<ClientMachine>> startClient(MemberId member) {
        Verifier verifier = world.keys().verifier();
        Signer signer = world.keys().memberSigner(member.index());
        return world.startClient(
                member.index(),
                host -> new ByzantineInterceptor<>(
                        new AdversaryIdentity(member, signer, verifier),
                        host,
                        () -> adversaryPlan,
                        intensity,
                        tapped -> new ClientMachine(verifier, member.index(), signer, tapped)));
    }
}
