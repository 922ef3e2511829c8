package granary.runtime.metrics;

import granary.protocol.genesis.Layer;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Gives a node's counters and gauges their Prometheus names, from {@code catalogue.txt}. A counter is shown as zero
 * before its first increment, or Prometheus would miss that increase.
 */
final class MetricDefinitions {
    private static final String PREFIX = "granary_";
    private static final String ANY = "*";

    private final List<Line> lines;
    private final String layerInitial;

    /** The label is a name and its value, or nothing. */
    private record Line(String counterOrGauge, String layers, String metric, List<String> label, String help) {
        static Line parse(String text) {
            String[] columns = text.split("\\|", -1);
            List<String> name = List.of(columns[2].strip().split("[{=}]", 4));
            return new Line(
                    columns[0].strip(),
                    columns[1],
                    name.getFirst(),
                    name.size() == 1 ? List.of() : name.subList(1, 3),
                    columns[3].strip());
        }
    }

    MetricDefinitions(Layer layer) {
        layerInitial = layer.toString().substring(0, 1);
        try (InputStream file = MetricDefinitions.class.getResourceAsStream("catalogue.txt")) {
            lines = new String(file.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> !line.isBlank() && !line.startsWith("#"))
                    .map(Line::parse)
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void write(Exposition page, SortedMap<String, Long> counters, SortedMap<String, Long> gauges) {
        var left = new TreeMap<>(counters);
        left.putAll(gauges);
        String help = "";
        for (Line line : lines) {
            help = line.help.isEmpty() ? help : line.help;
            if (line.counterOrGauge.endsWith(ANY)) {
                writeEach(page, line, left);
            } else if (left.containsKey(line.counterOrGauge) || line.layers.contains(layerInitial)) {
                write(page, line, help, left.getOrDefault(line.counterOrGauge, 0L), line.label);
                left.remove(line.counterOrGauge);
            }
        }
        left.forEach((counterOrGauge, value) -> {
            String metric =
                    counterOrGauge.replaceAll("\\W", "_") + (counters.containsKey(counterOrGauge) ? "_total" : "");
            write(
                    page,
                    new Line(counterOrGauge, "", metric, List.of(), ""),
                    "The metric " + counterOrGauge + ".",
                    value,
                    List.of());
        });
    }

    private static void writeEach(Exposition page, Line line, SortedMap<String, Long> left) {
        String stem = line.counterOrGauge.replace(ANY, "");
        SortedMap<String, Long> matching = left.subMap(stem, stem + Character.MAX_VALUE);
        if (!line.metric.isEmpty()) {
            matching.forEach((counterOrGauge, value) -> write(
                    page,
                    line,
                    line.help,
                    value,
                    List.of(line.label.getFirst(), counterOrGauge.substring(stem.length()))));
        }
        matching.clear();
    }

    private static void write(Exposition page, Line line, String help, long value, List<String> label) {
        if (line.metric.isEmpty()) {
            return;
        }
        if (line.metric.endsWith("_total")) {
            page.counter(PREFIX + line.metric, help);
        } else {
            page.gauge(PREFIX + line.metric, help);
        }
        if (line.metric.endsWith("_seconds")) {
            page.seconds(value, label.toArray(String[]::new));
        } else {
            page.sample(value, label.toArray(String[]::new));
        }
    }
}
