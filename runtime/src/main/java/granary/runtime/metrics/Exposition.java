package granary.runtime.metrics;

import granary.runtime.monitor.Figures;
import java.math.BigDecimal;

/** Writes Prometheus's text format. The samples of a family must follow its heading. */
public final class Exposition {
    public static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

    private final StringBuilder text = new StringBuilder();
    private String family = "";

    /** A heading that repeats the last one is left out. */
    public Exposition family(String name, String type, String help) {
        if (!name.equals(family)) {
            family = name;
            text.append("# HELP ").append(name).append(' ').append(help).append('\n');
            text.append("# TYPE ").append(name).append(' ').append(type).append('\n');
        }
        return this;
    }

    public Exposition gauge(String name, String help) {
        return family(name, "gauge", help);
    }

    public Exposition counter(String name, String help) {
        return family(name, "counter", help);
    }

    /** The labels are names and values in turn. */
    public Exposition sample(long value, String... labels) {
        return line("", Long.toString(value), labels);
    }

    public Exposition seconds(long millis, String... labels) {
        return line("", asSeconds(millis), labels);
    }

    /** One series of a histogram, whose times were counted up to these bounds. */
    public Exposition histogram(long[] boundsMillis, Figures.Times times, String label, String value) {
        for (int i = 0; i < boundsMillis.length; i++) {
            line("_bucket", times.countsUpTo().get(i).toString(), label, value, "le", asSeconds(boundsMillis[i]));
        }
        return line("_bucket", Long.toString(times.count()), label, value, "le", "+Inf")
                .line("_sum", asSeconds(times.sumMillis()), label, value)
                .line("_count", Long.toString(times.count()), label, value);
    }

    Exposition line(String suffix, String value, String... labels) {
        text.append(family).append(suffix);
        for (int i = 0; i < labels.length; i += 2) {
            text.append(i == 0 ? '{' : ',').append(labels[i]).append("=\"");
            text.append(
                    labels[i + 1].replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n"));
            text.append('"');
        }
        text.append(labels.length == 0 ? " " : "} ").append(value).append('\n');
        return this;
    }

    static String asSeconds(long millis) {
        return BigDecimal.valueOf(millis, 3).stripTrailingZeros().toPlainString();
    }

    @Override
    public String toString() {
        return text.toString();
    }
}
