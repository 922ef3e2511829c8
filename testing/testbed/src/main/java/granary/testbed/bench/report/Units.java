package granary.testbed.bench.report;

import java.util.Locale;

/** Formats measurements with their units, for people to read. */
public final class Units {
    private Units() {}

    public static String millis(double millis) {
        if (Double.isInfinite(millis)) {
            return "never";
        }
        return millis >= 1000 ? brief(millis / 1000) + " s" : brief(millis) + " ms";
    }

    static String bytes(double bytes) {
        if (bytes >= 1e9) {
            return brief(bytes / 1e9) + " GB";
        }
        return bytes >= 1e6 ? brief(bytes / 1e6) + " MB" : brief(bytes / 1e3) + " kB";
    }

    /** Three significant digits, or the whole number. */
    static String brief(double value) {
        if (value >= 100) {
            return String.format(Locale.ROOT, "%,.0f", value);
        }
        return String.format(Locale.ROOT, value >= 10 ? "%.1f" : "%.2f", value).replaceAll("\\.?0+$", "");
    }

    static String escaped(String text) {
        return text.replace("&", "&amp;")
                .replace("<", "&lt;")
                .replace(">", "&gt;")
                .replace("\"", "&quot;");
    }
}
