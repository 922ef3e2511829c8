package granary.testbed.campaign;

import granary.localnet.LocalNetwork;
import granary.testbed.bench.FaultDirector;
import granary.testbed.bench.RunControls;
import granary.testbed.bench.fault.PlannedFault;
import granary.testbed.bench.report.RunRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes a benchmark through the scenarios of one part, and has the ledger audited before its network goes. */
final class ScenarioGroupRunner implements FaultDirector {
    /** Before each scenario, so that its faults are not counted against the last transfers of the one before. */
    private static final long CALM_MICROS = 2_000_000;

    private final ScenarioGroup part;
    private final Duration leastHold;
    private final Consumer<String> progress;
    private final List<ScenarioResult> performances = new ArrayList<>();
    private @Nullable RunRecord record;
    private @Nullable FinalAudit audit;

    ScenarioGroupRunner(ScenarioGroup part, Duration leastHold, Consumer<String> progress) {
        this.part = part;
        this.leastHold = leastHold;
        this.progress = progress;
    }

    @Override
    public List<PlannedFault> repertoire() {
        return part.scenarios().stream().flatMap(Scenario::allFaults).toList();
    }

    /** It stops at the first problem: more faults on a network that is not whole would exceed what is promised. */
    @Override
    public void direct(RunControls controls) {
        for (Scenario scenario : part.scenarios()) {
            controls.clock().sleepUntil(controls.clock().micros() + CALM_MICROS);
            progress.accept("scenario " + scenario.name());
            ScenarioResult performance = new ScenarioRunner(scenario, controls).play(leastHold);
            performances.add(performance);
            if (!performance.problems().isEmpty()) {
                progress.accept("FAILED " + scenario.name() + ": " + performance.problems());
                return;
            }
        }
    }

    @Override
    public void inspect(LocalNetwork network, RunRecord complete) {
        progress.accept("auditing the whole ledger");
        record = complete;
        audit = FinalAudit.of(network, complete);
    }

    GroupVerdict verdict(List<String> violations) {
        return GroupVerdict.of(
                part, performances, Objects.requireNonNull(record), Objects.requireNonNull(audit), violations);
    }
}
