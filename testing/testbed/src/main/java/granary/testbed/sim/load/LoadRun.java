package granary.testbed.sim.load;

import granary.execution.ExecutionTuning;
import granary.execution.index.IndexMode;
import granary.localnet.NetworkPlan;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Timing;
import granary.testbed.byzantine.plan.AttackIntensity;
import granary.testbed.sim.NodeFactory;
import granary.testbed.sim.SimAdversary;
import granary.testbed.sim.SimConditions;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.cost.WorkMeter;
import granary.testbed.sim.ledger.Simulation;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * One run of a {@link LoadPlan}. Between its construction and {@link #run}, no node has started, so an attack that a faults
 * file cannot spell may wrap nodes, start further clients, and set its steps with {@link #at}.
 */
public final class LoadRun {
    static final int MEMBERS = NetworkPlan.MEMBERS;

    /** The figure in which whoever disperses counts the bytes of its batches. */
    private static final String DISPERSED_BYTES = "dispersed_bytes";

    private static final int ACCOUNTS = 100 * MEMBERS;
    private static final long OPENING_BALANCE = 1_000_000_000_000L;

    /** The nodes start, the load begins, and time 0 comes, in that order. */
    public static final long LOAD_AT_MILLIS = 3000;

    public static final long ZERO_AT_MILLIS = 8000;

    private static final long STEP_MILLIS = 250;

    /** Syncs take 1 to 4 ms, and a link comes up within the longest wait of the runtime's dialler. */
    private static final SimConditions CONDITIONS = new SimConditions(200, 0, 4_000, 0, 0, 0, 800);

    private final LoadPlan plan;
    private final Capacity capacity;
    private final SimWorld world;
    private final SimAdversary adversary;
    private final WaitLog log = new WaitLog();
    private final List<MemberLoad> members;
    private final SimFaults faults;
    private final Set<Integer> leftOut = new TreeSet<>();
    private BooleanSupplier abandoned = () -> false;

    public LoadRun(LoadPlan plan) {
        this(plan, Capacity.STANDARD_PER_SECOND);
    }

    LoadRun(LoadPlan plan, int capacityPerSecond) {
        this.plan = plan;
        capacity = Capacity.sharedEqually(
                capacityPerSecond, MEMBERS, plan.dispersers(), plan.size().storage());
        var meter = new WorkMeter(plan.costs(), plan.weight());
        var keys = new TestGenesis(
                plan.size(), Timing.STANDARD, Collections.nCopies(ACCOUNTS, OPENING_BALANCE), capacity, meter);
        world = new SimWorld(plan.seed(), keys, plan.hardware(), meter);
        world.setConditions(CONDITIONS);

        keys.genesis().nodes().forEach(node -> world.create(node, programOf(node, keys)));
        adversary = new SimAdversary(world, AttackIntensity.REAL.withTransactionBytes(plan.transactionBytes()));
        members = IntStream.range(0, MEMBERS)
                .mapToObj(member -> new MemberLoad(world, plan, meter, log, adversary.enlist(new MemberId(member))))
                .toList();
        faults = new SimFaults(world, plan, adversary, this::clientOf);
        plan.faults().forEach(fault -> leftOut.addAll(fault.target().members()));
    }

    static NodeFactory programOf(NodeId node, TestGenesis keys) {
        return Simulation.honestProgram(keys, node.layer(), ExecutionTuning.STANDARD.with(IndexMode.OFF));
    }

    public SimWorld world() {
        return world;
    }

    public SimProcess clientOf(int member) {
        return members.get(member).process();
    }

    /** Has one member send this many transfers a second, in place of its equal share of the plan's rate. */
    public void setRate(int member, int perSecond) {
        members.get(member).setRate(perSecond);
    }

    /** Leaves a member's waits out of the report, as a liar's are. */
    public void leaveOut(int member) {
        leftOut.add(member);
    }

    /** Takes the step this long after time 0. */
    public void at(long millis, Runnable step) {
        world.after(ZERO_AT_MILLIS + millis - world.elapsedMillis(), step);
    }

    /** How many transfers have been saved since time 0, for a caller that reports progress. */
    public long savedSoFar() {
        return log.saved() * plan.weight();
    }

    /** Asks after every simulated quarter of a second, and throws {@link CancellationException} if the answer is yes. */
    public LoadReport runUnless(BooleanSupplier abandoned) {
        this.abandoned = abandoned;
        return run();
    }

    public LoadReport run() {
        world.nodes().forEach(SimNode::start);
        world.runFor(LOAD_AT_MILLIS);
        members.forEach(member -> member.start(ZERO_AT_MILLIS * 1000));
        runFor(ZERO_AT_MILLIS - LOAD_AT_MILLIS);

        List<SimProcess> processes = List.copyOf(world.processes());
        var countedBefore = processes.stream()
                .collect(Collectors.toMap(
                        process -> process, process -> process.monitor().counts()));
        var busyBefore = byLayer(process -> process.host().busyMicros());
        var sentBefore = byLayer(process -> process.host().sentBytes());
        faults.start();
        runFor(plan.seconds() * 1000L);

        var usage = new TreeMap<String, LoadReport.LayerUsage>();
        var sent = byLayer(process -> process.host().sentBytes());
        double micros = plan.seconds() * 1e6;
        byLayer(process -> process.host().busyMicros())
                .forEach((layer, busy) -> usage.put(
                        layer,
                        new LoadReport.LayerUsage(
                                (busy - busyBefore.getOrDefault(layer, 0L)) / micros,
                                (sent.getOrDefault(layer, 0L) - sentBefore.getOrDefault(layer, 0L)) / micros)));
        drain();

        var counters = new TreeMap<String, Long>();
        for (SimProcess process : world.processes()) {
            if (process.isHonest()) {
                SortedMap<String, Long> before = countedBefore.getOrDefault(process, new TreeMap<>());
                process.monitor()
                        .counts()
                        .forEach((name, count) ->
                                counters.merge(name, count - before.getOrDefault(name, 0L), Long::sum));
            }
        }
        return report(usage, counters);
    }

    private void runFor(long millis) {
        for (long left = millis; left > 0; left -= STEP_MILLIS) {
            if (abandoned.getAsBoolean()) {
                throw new CancellationException();
            }
            world.runFor(Math.min(left, STEP_MILLIS));
        }
    }

    private void drain() {
        for (int second = 0; second < plan.drainSeconds() && !honestMembersAreIdle(); second++) {
            runFor(1000);
        }
    }

    private boolean honestMembersAreIdle() {
        return IntStream.range(0, MEMBERS)
                .allMatch(member ->
                        leftOut.contains(member) || members.get(member).isIdle());
    }

    private LoadReport report(SortedMap<String, LoadReport.LayerUsage> usage, SortedMap<String, Long> counters) {
        WaitLog honest = log.without(leftOut);
        return new LoadReport(
                honest.offered() * plan.weight(),
                honest.saved() * plan.weight(),
                honest.waits(),
                honest.lateWithin(capacity, plan.weight()),
                honest.worst(),
                honest.timeline(world.elapsedMicros() - ZERO_AT_MILLIS * 1000, plan.weight()),
                log.offered() * plan.transactionBytes(),
                counters.getOrDefault(DISPERSED_BYTES, 0L),
                usage,
                counters,
                world.events(),
                world.traceHash());
    }

    private SortedMap<String, Long> byLayer(ToLongFunction<SimProcess> figure) {
        return world.processes().stream()
                .collect(Collectors.groupingBy(
                        process -> process instanceof SimNode node
                                ? node.id().layer().toString()
                                : "client",
                        TreeMap::new,
                        Collectors.summingLong(figure)));
    }
}
