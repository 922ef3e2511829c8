package granary.testbed.commands;

import granary.testbed.bench.measure.Statistics;
import granary.testbed.sim.load.LoadReport;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** How {@code sim --load} prints its report. */
record SimLoadOutput(LoadReport report) {
    private static final int SECONDS_A_ROW = 5;

    /** An infinite wait is null. */
    Map<String, @Nullable Object> json() {
        var json = new LinkedHashMap<String, @Nullable Object>();
        json.put("offered", report.offered());
        json.put("saved", report.saved());
        json.put("p50_ms", finite(report.waits().p50Millis()));
        json.put("p99_ms", finite(report.waits().p99Millis()));
        json.put("worst_p99_ms", finite(report.worst().p99Millis()));
        json.put("worst_member", report.worst().member());
        json.put("worst_from_s", report.worst().fromSeconds());
        json.put("max_ms", finite(report.waits().maxMillis()));
        json.put("within_reservations", report.late().json());
        json.put("transaction_bytes", report.transactionBytes());
        json.put("dispersed_bytes", report.dispersedBytes());
        json.put(
                "saved_each_second",
                report.timeline().stream()
                        .map(step -> (long) step.savedPerSecond())
                        .toList());
        json.put(
                "p99_ms_each_second",
                report.timeline().stream()
                        .<@Nullable Long>map(step -> finite(step.latencies().p99Millis()))
                        .toList());
        json.put("cores", byLayer(LoadReport.LayerUsage::cores));
        json.put("sent_mb_per_second", byLayer(LoadReport.LayerUsage::sentMegabytesPerSecond));
        json.put("counters", report.counters());
        json.put("events", report.events());
        json.put("trace_hash", HexFormat.of().toHexDigits(report.traceHash()));
        return json;
    }

    String forPeople() {
        var text = new StringBuilder("  From, s  Offered/s    Saved/s  Worst second's p99, ms\n");
        List<Statistics.Step> steps = report.timeline();
        for (int from = 0; from < steps.size(); from += SECONDS_A_ROW) {
            List<Statistics.Step> row = steps.subList(from, Math.min(steps.size(), from + SECONDS_A_ROW));
            text.append("%9d %,10.0f %,10.0f %,10.0f%n"
                    .formatted(
                            from,
                            row.stream()
                                            .mapToDouble(Statistics.Step::offeredPerSecond)
                                            .sum()
                                    / row.size(),
                            row.stream()
                                            .mapToDouble(Statistics.Step::savedPerSecond)
                                            .sum()
                                    / row.size(),
                            row.stream()
                                    .mapToDouble(step -> step.latencies().p99Millis())
                                    .max()
                                    .orElseThrow()));
        }
        report.usage()
                .forEach((layer, usage) -> text.append("%-9s %5.1f cores, %6.1f MB/s sent%n"
                        .formatted(layer, usage.cores(), usage.sentMegabytesPerSecond())));
        return text + report.late().forPeople() + "\n"
                + "Saved %,d of %,d. Median %,.0f ms. Worst p99 %,.0f ms (member %d, from %d s). Dispersed %.2f times the transfers' bytes."
                        .formatted(
                                report.saved(),
                                report.offered(),
                                report.waits().p50Millis(),
                                report.worst().p99Millis(),
                                report.worst().member(),
                                report.worst().fromSeconds(),
                                report.dispersedOverTransactionBytes());
    }

    private Map<String, Double> byLayer(ToDoubleFunction<LoadReport.LayerUsage> figure) {
        var figures = new TreeMap<String, Double>();
        report.usage().forEach((layer, usage) -> figures.put(layer, figure.applyAsDouble(usage)));
        return figures;
    }

    private static @Nullable Long finite(double millis) {
        return Double.isFinite(millis) ? Math.round(millis) : null;
    }
}
