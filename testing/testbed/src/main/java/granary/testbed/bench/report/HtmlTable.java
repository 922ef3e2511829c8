package granary.testbed.bench.report;

import java.util.Locale;

/** A table of the report. Its cells are markup, so text from outside must be escaped first. */
final class HtmlTable {
    private final StringBuilder html = new StringBuilder("<table><tr>");

    HtmlTable(String... headings) {
        for (String heading : headings) {
            html.append("<th>").append(heading);
        }
    }

    void row(String... cells) {
        html.append("<tr>");
        for (String cell : cells) {
            html.append("<td>").append(cell);
        }
    }

    static String bar(String colour, double value, double longest) {
        double share = value >= longest ? 1 : value / longest;
        return String.format(
                Locale.ROOT, "<div class='bar %s'><b style='width:%.1f%%'></b></div>", colour, 100 * share);
    }

    static String swatch(String layer, String text) {
        return "<span class=" + layer + "><i></i>" + Units.escaped(text) + "</span>";
    }

    @Override
    public String toString() {
        return html + "</table>";
    }
}
