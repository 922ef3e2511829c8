package granary.runtime.metrics;

import granary.runtime.monitor.MetricsRegistry;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Builds one scrape in the Prometheus text format. A sample belongs to the family that was named last. */
public final class Exposition {
    public static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

    private static final double MILLIS_PER_SECOND = 1000;

    private final Map<String, MetricSnapshot.Builder<?>> families = new LinkedHashMap<>();
    private MetricSnapshot.@Nullable Builder<?> family;

    public Exposition gauge(String name, String help) {
        return family(name, help, GaugeSnapshot::builder);
    }

    public Exposition counter(String name, String help) {
        return family(name, help, CounterSnapshot::builder);
    }

    /** The labels alternate between names and values. */
    public Exposition sample(long value, String... labels) {
        return add((double) value, labels);
    }

    private Exposition add(double value, String... labels) {
        switch (family) {
            case GaugeSnapshot.Builder gauge ->
                gauge.dataPoint(GaugeDataPointSnapshot.builder()
                        .value(value)
                        .labels(Labels.of(labels))
                        .build());
            case CounterSnapshot.Builder counter ->
                counter.dataPoint(CounterDataPointSnapshot.builder()
                        .value(value)
                        .labels(Labels.of(labels))
                        .build());
            case null, default -> throw new IllegalStateException("a sample must follow its gauge or counter");
        }
        return this;
    }

    public Exposition seconds(long millis, String... labels) {
        return add(millis / MILLIS_PER_SECOND, labels);
    }

    /**
     * Adds a whole histogram family, with a series for each value of the label. The times were counted up to these
     * bounds.
     */
    public void histogram(
            String name, String help, String label, long[] boundsMillis, Map<String, MetricsRegistry.Times> series) {
        HistogramSnapshot.Builder histogram = HistogramSnapshot.builder();
        family(name, help, () -> histogram);
        series.forEach((value, times) -> histogram.dataPoint(HistogramDataPointSnapshot.builder()
                .labels(Labels.of(label, value))
                .classicHistogramBuckets(buckets(boundsMillis, times))
                .sum(times.sumMillis() / MILLIS_PER_SECOND)
                .build()));
    }

    /** The writer leaves out a family that has no series yet. Its type is kept, so that a page names every metric. */
    @Override
    public String toString() {
        var filled = MetricSnapshots.builder();
        var empty = new StringBuilder();
        families.forEach((name, builder) -> {
            MetricSnapshot snapshot = builder.build();
            filled.metricSnapshot(snapshot);
            if (snapshot.getDataPoints().isEmpty()) {
                empty.append("# TYPE ").append(name).append(" untyped\n");
            }
        });
        var text = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(text, filled.build());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return text.toString(StandardCharsets.UTF_8) + empty;
    }

    private Exposition family(String name, String help, Supplier<MetricSnapshot.Builder<?>> builder) {
        family = families.computeIfAbsent(name, _ -> builder.get().name(name).help(help));
        return this;
    }

    private static ClassicHistogramBuckets buckets(long[] boundsMillis, MetricsRegistry.Times times) {
        var buckets = ClassicHistogramBuckets.builder();
        long below = 0;
        for (int i = 0; i < boundsMillis.length; i++) {
            buckets.bucket(
                    boundsMillis[i] / MILLIS_PER_SECOND, times.countsUpTo().get(i) - below);
            below = times.countsUpTo().get(i);
        }
        return buckets.bucket(Double.POSITIVE_INFINITY, times.count() - below).build();
    }
}
