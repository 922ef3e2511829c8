package granary.testbed.sim.load;

import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.NodeId;
import granary.testbed.bench.fault.FaultAction;
import granary.testbed.bench.fault.FaultTarget;
import granary.testbed.bench.fault.FaultedNode;
import granary.testbed.bench.fault.LieFault;
import granary.testbed.bench.fault.LinkFault;
import granary.testbed.bench.fault.PlannedFault;
import granary.testbed.byzantine.plan.Tactic;
import granary.testbed.link.LinkConditions;
import granary.testbed.sim.SimAdversary;
import granary.testbed.sim.SimClient;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.cost.AccessLink;
import granary.testbed.sim.ledger.Simulation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** Carries out the lines of a faults file in a simulated world. */
final class SimFaults {
    private final SimWorld world;
    private final LoadPlan plan;
    private final SimAdversary adversary;
    private final SimReplacements replacements;
    private final IntFunction<SimProcess> clientOf;
    private final Map<SimNode, FaultedNode> nodes = new HashMap<>();
    private final Map<AccessLink, List<FaultAction>> linkFaults = new HashMap<>();

    /** Comes before the nodes start, since a node that is to lie must be started with its switches. */
    SimFaults(SimWorld world, LoadPlan plan, SimAdversary adversary, IntFunction<SimProcess> clientOf) {
        this.world = world;
        this.plan = plan;
        this.adversary = adversary;
        this.clientOf = clientOf;
        replacements = new SimReplacements(world);
        for (PlannedFault fault : plan.faults()) {
            if (fault.action() instanceof LinkFault) {
                continue;
            }
            if (!fault.target().members().isEmpty() && !(fault.action() instanceof LieFault)) {
                throw new IllegalArgumentException(
                        "the simulator cannot do " + fault.action().word() + " to a member");
            }
            if (fault.needsSwitchboard()) {
                candidates(fault).forEach(adversary::enlist);
            }
        }
    }

    /** Now is time 0. */
    void start() {
        for (PlannedFault fault : plan.faults()) {
            candidates(fault).forEach(this::faulted);
            world.after(fault.atMillis(), () -> strike(fault));
        }
    }

    private FaultedNode faulted(SimNode node) {
        return nodes.computeIfAbsent(
                node, _ -> new FaultedNode(new SimNodeControls(node, adversary, replacements, plan.powerLoss())));
    }

    private void strike(PlannedFault fault) {
        FaultAction action = fault.action();
        List<SimProcess> victims = aim(fault.target());
        world.note(action.word() + " " + fault.target());
        victims.forEach(victim -> begin(action, victim));
        world.after(fault.durationMillis(), () -> victims.forEach(victim -> end(action, victim)));
    }

    private void begin(FaultAction action, SimProcess victim) {
        if (action instanceof LinkFault slowing) {
            linkFaultsOf(victim).add(slowing);
            setLink(victim);
            return;
        }
        if (action instanceof LieFault(Tactic tactic) && victim instanceof SimClient<?> client) {
            adversary.begin(tactic, new MemberId(client.member()));
            return;
        }
        if (action instanceof LieFault) {
            victim.markFaulty();
        }
        faulted((SimNode) victim).begin(action);
    }

    private void end(FaultAction action, SimProcess victim) {
        if (action instanceof LinkFault slowing) {
            linkFaultsOf(victim).remove(slowing);
            setLink(victim);
        } else if (action instanceof LieFault lying && victim instanceof SimClient<?> client) {
            adversary.end(lying.lie(), new MemberId(client.member()));
        } else {
            faulted((SimNode) victim).end(action);
        }
    }

    private void setLink(SimProcess process) {
        LinkConditions slowed = LinkFault.applied(linkFaultsOf(process), LinkConditions.PERFECT);
        process.host().link().setDelay(slowed.delayMicros() / 1000);
        process.host().link().setThrottle(slowed.megabits());
    }

    private List<FaultAction> linkFaultsOf(SimProcess process) {
        return linkFaults.computeIfAbsent(process.host().link(), _ -> new ArrayList<>());
    }

    private List<SimProcess> aim(FaultTarget target) {
        List<NodeId> struck = target instanceof FaultTarget.Leader leader
                ? leader.from(Simulation.leaderIn(world).id(), world.genesis())
                : target.candidates(world.genesis());
        return Stream.concat(
                        struck.stream().map(world::node),
                        target.members().stream().map(clientOf::apply))
                .toList();
    }

    private Stream<SimNode> candidates(PlannedFault fault) {
        return fault.target().candidates(world.genesis()).stream().map(world::node);
    }
}
