package granary.testbed.campaign;

import granary.testbed.bench.report.Units;
import granary.testbed.campaign.ScenarioResult.LieCount;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The verdicts on some parts, as Markdown that also reads well in a terminal, and as JSON. */
public final class CampaignReport {
    private static final String ROW = "| %-30s | %8s | %11s | %15s | %11s | %s |\n";

    private final String setting;
    private final List<GroupVerdict> verdicts;

    CampaignReport(String setting, List<GroupVerdict> verdicts) {
        this.setting = setting;
        this.verdicts = List.copyOf(verdicts);
    }

    public boolean passed() {
        return verdicts.stream().allMatch(verdict -> verdict.failures().isEmpty());
    }

    public String markdown() {
        return "# Fault campaign: %s\n\n%s.\n".formatted(passed() ? "passed" : "FAILED", setting)
                + verdicts.stream().map(CampaignReport::section).collect(Collectors.joining());
    }

    public ObjectNode json() {
        ObjectNode json =
                JsonNodeFactory.instance.objectNode().put("passed", passed()).put("setting", setting);
        ArrayNode parts = json.putArray("parts");
        for (GroupVerdict verdict : verdicts) {
            ObjectNode part = parts.addObject()
                    .put("name", verdict.part())
                    .put("transfers", verdict.transfers())
                    .put("audited_blocks", verdict.audit().blocks());
            verdict.failures().forEach(part.putArray("failures")::add);
            ArrayNode scenarios = part.putArray("scenarios");
            verdict.scenarios().forEach(figures -> fill(scenarios.addObject(), figures));
        }
        return json;
    }

    void writeTo(Path folder) throws IOException {
        Files.writeString(folder.resolve("campaign.md"), markdown());
        Files.writeString(folder.resolve("campaign.json"), json().toPrettyString() + "\n");
    }

    private static String section(GroupVerdict verdict) {
        var text = new StringBuilder("\n## %s\n\n".formatted(verdict.part()))
                .append(ROW.formatted(
                        "Scenario", "p99", "Longest gap", "Saved meanwhile", "Whole after", "Lies told/caught"))
                .append(ROW.formatted("---", "---:", "---:", "---:", "---:", "---"));
        verdict.scenarios().forEach(figures -> text.append(row(figures)));
        text.append("\n%,d transfers were sent. The audit replayed %,d blocks and %,d transactions.\n"
                .formatted(
                        verdict.transfers(),
                        verdict.audit().blocks(),
                        verdict.audit().transactions()));
        if (verdict.failures().isEmpty()) {
            text.append(
                    "No violation, one proven outcome for each transfer, every node ready, and the audit agrees.\n");
        }
        verdict.failures().forEach(failure -> text.append("- FAILED: " + failure + "\n"));
        return text.toString();
    }

    private static String row(ScenarioMetrics figures) {
        ScenarioResult performance = figures.performance();
        return ROW.formatted(
                performance.scenario().name(),
                Units.millis(figures.latencies().p99Millis()),
                Units.millis(figures.longestGapMillis()),
                "%,d".formatted(figures.savedMeanwhile()),
                Units.millis((performance.recoveredMicros() - performance.releasedMicros()) / 1000.0),
                performance.lies().stream()
                        .map(count -> "%s %,d/%,d".formatted(count.lie(), count.told(), count.caught()))
                        .collect(Collectors.joining("; ")));
    }

    private static void fill(ObjectNode json, ScenarioMetrics figures) {
        ScenarioResult performance = figures.performance();
        double p99 = figures.latencies().p99Millis();
        ObjectNode lies = json.put("name", performance.scenario().name())
                .put("start_us", performance.startMicros())
                .put("released_us", performance.releasedMicros())
                .put("recovered_us", performance.recoveredMicros())
                .put("p99_ms", Double.isFinite(p99) ? Double.valueOf(p99) : null)
                .put("longest_gap_ms", figures.longestGapMillis())
                .put("saved_meanwhile", figures.savedMeanwhile())
                .putObject("lies");
        for (LieCount count : performance.lies()) {
            lies.putObject(count.lie().toString()).put("told", count.told()).put("caught", count.caught());
        }
    }
}
