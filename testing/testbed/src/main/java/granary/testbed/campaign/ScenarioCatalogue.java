package granary.testbed.campaign;

import static granary.testbed.bench.fault.NodeFault.ISOLATE;
import static granary.testbed.bench.fault.NodeFault.KILL;
import static granary.testbed.bench.fault.NodeFault.PAUSE;
import static granary.testbed.bench.fault.NodeFault.ROLLBACK;
import static granary.testbed.bench.fault.NodeFault.WIPE;
import static granary.testbed.bench.fault.TargetRole.DISPERSER;
import static granary.testbed.bench.fault.TargetRole.EXECUTION;
import static granary.testbed.bench.fault.TargetRole.ORDERING;
import static granary.testbed.bench.fault.TargetRole.STORAGE;

import granary.localnet.NetworkPlan;
import granary.testbed.bench.fault.FaultAction;
import granary.testbed.bench.fault.FaultTarget;
import granary.testbed.bench.fault.LieFault;
import granary.testbed.bench.fault.NodeFault;
import granary.testbed.bench.fault.PlannedFault;
import granary.testbed.bench.fault.TargetRole;
import granary.testbed.byzantine.plan.Lie;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The scenarios, for a network of either size. The strengths come from the documents and not from the nodes' code.
 *
 * <p>Storage is struck beginning with the dispersers, so that the nodes which clients are using are among the
 * victims. The first executors lie and the last ones crash, so that those which crashed count as honest when roots are
 * compared.
 */
final class ScenarioCatalogue {
    private static final List<TargetRole> LAYERS = List.of(DISPERSER, ORDERING, EXECUTION);
    private static final int WIPE_WAVES = 4;
    private static final int LYING_MEMBERS = (NetworkPlan.MEMBERS - 1) / 3;

    private final NetworkPlan.Size size;

    ScenarioCatalogue(NetworkPlan.Size size) {
        this.size = size;
    }

    /** Lost disks have short parts to themselves, storage first, because healing takes longer the more history there is. */
    List<ScenarioGroup> whole() {
        return List.of(
                new ScenarioGroup("disks", alone(WIPE, ROLLBACK)),
                new ScenarioGroup("crashes", crashes()),
                new ScenarioGroup("lies", lies()),
                new ScenarioGroup("members", liesOfMembers()),
                new ScenarioGroup("storms", storms()),
                new ScenarioGroup(
                        "wipe-all",
                        IntStream.range(0, WIPE_WAVES).mapToObj(this::wave).toList()));
    }

    List<ScenarioGroup> brief() {
        return List.of(new ScenarioGroup(
                "short",
                Stream.concat(Stream.of(together(WIPE)), storms().stream()).toList()));
    }

    private List<Scenario> lies() {
        return Arrays.stream(Lie.values()).map(this::alone).toList();
    }

    private static List<Scenario> liesOfMembers() {
        var liars = new FaultTarget.MemberRange(NetworkPlan.MEMBERS - LYING_MEMBERS, NetworkPlan.MEMBERS - 1);
        return Lie.OF_MEMBERS.stream()
                .map(lie -> Scenario.survivable("member-" + lie.title(), PlannedFault.held(new LieFault(lie), liars)))
                .toList();
    }

    private List<Scenario> crashes() {
        var scenarios = new ArrayList<>(alone(KILL, PAUSE, ISOLATE));
        scenarios.add(Scenario.survivable("kill-leader", PlannedFault.held(KILL, new FaultTarget.Leader())));
        return scenarios;
    }

    private List<Scenario> storms() {
        return List.of(
                together(PAUSE),
                together("together-withhold", Lie.WITHHOLD, Lie.DISPERSER_WITHHOLD, Lie.EQUIVOCATE, Lie.FALSE_ROOT),
                together("together-forge", Lie.CORRUPT, Lie.BAD_ENCODING, Lie.UNCERTIFIED, Lie.STALE_READ),
                together(KILL),
                noQuorum(PAUSE, DISPERSER, tolerated(DISPERSER) + 1),
                noQuorum(ISOLATE, ORDERING, tolerated(ORDERING) + 1),
                noQuorum(KILL, EXECUTION, tolerated(EXECUTION) + 1),
                Scenario.outage("kill-everything", inEachLayer(role -> fault(KILL, role, nodes(role)))));
    }

    private List<Scenario> alone(NodeFault... faults) {
        return LAYERS.stream()
                .flatMap(role -> Arrays.stream(faults)
                        .map(fault -> Scenario.survivable(
                                fault.word() + "-" + role.layer(), fault(fault, role, tolerated(role)))))
                .toList();
    }

    private Scenario alone(Lie lie) {
        var lying = new LieFault(lie);
        TargetRole role = lying.role() == STORAGE ? DISPERSER : lying.role();
        Scenario scenario = Scenario.survivable(lie.role() + "-" + lie.title(), fault(lying, role, tolerated(role)));
        return lie == Lie.BAD_SNAPSHOT ? scenario.withStateSync(fault(WIPE, EXECUTION, 1)) : scenario;
    }

    private Scenario together(NodeFault fault) {
        return Scenario.survivable(
                "together-" + fault.word(), inEachLayer(role -> fault(fault, role, underAThird(role))));
    }

    private Scenario together(String name, Lie... lies) {
        return Scenario.survivable(
                name,
                Arrays.stream(lies)
                        .map(LieFault::new)
                        .map(lie -> {
                            TargetRole role = lie.role() == STORAGE ? DISPERSER : lie.role();
                            return fault(lie, role, underAThird(role));
                        })
                        .toArray(PlannedFault[]::new));
    }

    private Scenario noQuorum(NodeFault fault, TargetRole role, int victims) {
        return Scenario.outage("no-quorum-" + role.layer(), fault(fault, role, victims));
    }

    /** A quarter of every layer. After the last wave no disk holds anything from before the first. */
    private Scenario wave(int wave) {
        return Scenario.survivable("wipe-quarter-" + (wave + 1), inEachLayer(role -> {
            int first = wave * nodes(role) / WIPE_WAVES;
            int next = (wave + 1) * nodes(role) / WIPE_WAVES;
            return PlannedFault.held(WIPE, new FaultTarget.Range(role, first, next - 1));
        }));
    }

    private PlannedFault fault(FaultAction action, TargetRole role, int victims) {
        int first = role == DISPERSER || action instanceof LieFault ? 0 : nodes(role) - victims;
        return PlannedFault.held(action, new FaultTarget.Range(role, first, first + victims - 1));
    }

    private static PlannedFault[] inEachLayer(Function<TargetRole, PlannedFault> fault) {
        return LAYERS.stream().map(fault).toArray(PlannedFault[]::new);
    }

    /** Storage survives a full third. */
    private int tolerated(TargetRole role) {
        return role == DISPERSER ? nodes(role) / 3 : underAThird(role);
    }

    private int underAThird(TargetRole role) {
        return (nodes(role) - 1) / 3;
    }

    private int nodes(TargetRole role) {
        return size.of(role.layer());
    }
}
