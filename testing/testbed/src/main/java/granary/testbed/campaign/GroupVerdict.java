package granary.testbed.campaign;

import granary.testbed.bench.measure.TransferLog;
import granary.testbed.bench.report.RunRecord;
import granary.testbed.bench.side.SideLoad;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The verdict on one part of a campaign. The part passed if there are no failures. */
record GroupVerdict(
        String part, int transfers, List<ScenarioMetrics> scenarios, FinalAudit audit, List<String> failures) {
    static GroupVerdict of(
            ScenarioGroup part,
            List<ScenarioResult> performances,
            RunRecord record,
            FinalAudit audit,
            List<String> violations) {
        TransferLog log = record.measured().transfers();
        List<ScenarioMetrics> scenarios = performances.stream()
                .map(performance -> ScenarioMetrics.of(performance, log))
                .toList();
        var failures = new ArrayList<>(violations);
        scenarios.forEach(figures -> failures.addAll(failures(figures)));
        part.scenarios().stream().skip(scenarios.size()).forEach(left -> failures.add(left.name() + " was not run"));
        long unproven = IntStream.range(0, log.rows())
                .filter(row -> log.isUnknown(row) || log.isInvalid(row))
                .count();
        if (unproven > 0) {
            failures.add(unproven + " transfers ended without a proven outcome");
        }
        SideLoad.SHORTFALLS.stream()
                .filter(name -> record.end().sideLoad().getOrDefault(name, 0L) > 0)
                .forEach(name -> failures.add("the side load ended with " + name + ": "
                        + record.end().sideLoad().get(name)));
        if (log.rows() == log.load().rows()) {
            failures.add("the load ran out before the scenarios did");
        }
        if (!record.end().notReady().isEmpty()) {
            failures.add("not ready at the end: " + record.end().notReady());
        }
        failures.addAll(audit.problems());
        return new GroupVerdict(part.name(), log.rows(), scenarios, audit, List.copyOf(failures));
    }

    private static List<String> failures(ScenarioMetrics figures) {
        Scenario scenario = figures.performance().scenario();
        var problems = new ArrayList<>(figures.performance().problems());
        if (scenario.leavesQuorums() && figures.savedMeanwhile() == 0) {
            problems.add("nothing new was saved while the faults lasted");
        }
        return problems.stream()
                .map(problem -> scenario.name() + ": " + problem)
                .toList();
    }
}
