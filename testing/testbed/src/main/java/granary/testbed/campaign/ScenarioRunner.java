package granary.testbed.campaign;

import granary.localnet.LocalNetwork;
import granary.localnet.NodeReport;
import granary.protocol.genesis.NodeId;
import granary.testbed.bench.RunControls;
import granary.testbed.bench.fault.HeldFault;
import granary.testbed.bench.fault.PlannedFault;
import granary.testbed.bench.measure.RunClock;
import granary.testbed.byzantine.plan.Lie;
import granary.testbed.campaign.ScenarioResult.LieCount;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Plays one scenario. Each step waits for an outcome rather than for a time, so a slow machine takes longer and shows the
 * same, and no fault begins while a victim of the last one still counts as faulty.
 */
final class ScenarioRunner {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(10);
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);
    private static final long POLL_MICROS = 100_000;

    /** A learner that is nearer to the tip than 512 blocks replays them, and asks nobody for a snapshot. */
    private static final long SNAPSHOT_HEIGHT = 700;

    private static final int MAX_NODES_NAMED = 5;

    private final Scenario scenario;
    private final RunControls controls;
    private final RunClock clock;
    private final LocalNetwork network;
    private final List<String> problems = new ArrayList<>();

    ScenarioRunner(Scenario scenario, RunControls controls) {
        this.scenario = scenario;
        this.controls = controls;
        this.clock = controls.clock();
        this.network = controls.network();
    }

    ScenarioResult play(Duration leastHold) {
        if (scenario.learner().isPresent()) {
            await(
                    "the chain stayed too short for a snapshot",
                    () -> controls.meter().height() >= SNAPSHOT_HEIGHT);
        }
        List<LieCount> before = scenario.lies().stream().map(this::count).toList();
        long start = clock.micros();
        List<HeldFault> faults =
                scenario.faults().stream().map(controls.faults()::hold).toList();
        faults.forEach(HeldFault::awaitStruck);
        long struck = clock.micros();
        scenario.learner().ifPresent(this::wipeAndStateSync);
        clock.sleepUntil(struck + leastHold.toMillis() * 1000);
        for (LieCount earlier : before) {
            await(earlier.lie() + " was never told", () -> count(earlier.lie()).told() > earlier.told());
        }
        if (scenario.leavesQuorums()) {
            awaitAnswers("while the faults lasted");
        }
        long released = clock.micros();
        faults.forEach(HeldFault::release);
        faults.forEach(HeldFault::awaitEnded);
        awaitReady(network.genesis().nodes());
        awaitAnswers("after the faults");
        List<LieCount> lies = IntStream.range(0, before.size())
                .mapToObj(index -> count(before.get(index).lie()).since(before.get(index)))
                .toList();
        return new ScenarioResult(scenario, start, struck, released, clock.micros(), lies, List.copyOf(problems));
    }

    private void wipeAndStateSync(PlannedFault wipe) {
        HeldFault fault = controls.faults().hold(wipe);
        fault.release();
        fault.awaitEnded();
        awaitReady(wipe.target().candidates(network.genesis()));
    }

    /** Until there are as many answers as there have been transfers so far. */
    private void awaitAnswers(String when) {
        long due = controls.driver().due();
        await("the ledger stalled " + when, () -> controls.driver().answered() >= due);
    }

    private void awaitReady(List<NodeId> nodes) {
        List<NodeId> late = network.awaitReady(nodes, RECOVERY_TIMEOUT);
        if (!late.isEmpty()) {
            List<String> reasons = network.status(late, STATUS_TIMEOUT).stream()
                    .limit(MAX_NODES_NAMED)
                    .map(this::describe)
                    .toList();
            problems.add(late.size() + " nodes did not get ready: " + String.join("; ", reasons));
        }
    }

    private String describe(NodeReport report) {
        String detail = report.pid().isPresent() ? report.detail() : network.lastLogLine(report.node());
        return report.node() + " is " + report.state() + " (" + detail + ")";
    }

    private void await(String otherwise, BooleanSupplier condition) {
        long deadline = clock.micros() + TIMEOUT.toMillis() * 1000;
        while (!condition.getAsBoolean()) {
            if (clock.micros() > deadline) {
                problems.add(otherwise);
                return;
            }
            clock.sleepUntil(clock.micros() + POLL_MICROS);
        }
    }

    private LieCount count(Lie lie) {
        return new LieCount(
                lie,
                controls.meter().growth(lie.toldMetric()),
                lie.caughtMetrics().stream().mapToLong(controls.meter()::growth).sum());
    }
}
