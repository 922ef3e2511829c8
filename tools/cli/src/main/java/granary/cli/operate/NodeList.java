package granary.cli.operate;

import granary.cli.terminal.TextTable;
import granary.localnet.NodeReport;
import granary.protocol.genesis.Layer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Formats node reports for the terminal: every node, or one screenful of those that need attention. */
record NodeList(NetworkOverview overview, List<NodeReport> reports) {
    private static final int MOST_ROWS = 10;

    String whole() {
        return table(reports);
    }

    String brief() {
        var lines = new ArrayList<String>();
        for (Layer layer : Layer.values()) {
            overview.of(layer)
                    .filter(report -> !overview.isWell(report))
                    .collect(Collectors.groupingBy(
                            this::state,
                            TreeMap::new,
                            Collectors.mapping(report -> report.node().index(), Collectors.toList())))
                    .forEach((state, indices) -> lines.add(
                            "  %-9s  %2d %-12s  %s".formatted(layer, indices.size(), state + ":", ranges(indices))));
        }
        List<NodeReport> unhealthy = reports.stream()
                .filter(report -> report.hasAnswered() && !overview.isWell(report))
                .sorted(Comparator.comparingLong(NodeReport::height))
                .toList();
        if (!unhealthy.isEmpty()) {
            lines.add("\n" + table(unhealthy.stream().limit(MOST_ROWS).toList()));
        }
        if (unhealthy.size() > MOST_ROWS) {
            lines.add("  and " + (unhealthy.size() - MOST_ROWS) + " more, which --all lists");
        }
        return lines.isEmpty() ? "No node is down or behind." : String.join("\n", lines);
    }

    private String table(List<NodeReport> listed) {
        TextTable table = new TextTable()
                .row("NODE", "STATE", "HEIGHT", "BEHIND", "PID", "ADDRESS", "VERSION", "")
                .setRight(2, 3, 4);
        for (NodeReport report : listed) {
            table.row(
                    report.node(),
                    state(report),
                    report.hasAnswered() ? report.height() : "-",
                    overview.isWell(report) || !report.hasAnswered()
                            ? "-"
                            : overview.blocksBehind(report).orElseThrow(),
                    report.pid().isPresent() ? report.pid().getAsLong() : "-",
                    report.address(),
                    report.version().orElse("-"),
                    report.detail());
        }
        return table.toString().stripTrailing();
    }

    private String state(NodeReport report) {
        if (report.hasAnswered() && overview.isConvicted(report)) {
            return "convicted";
        }
        return report.isWorking() && overview.isBehind(report) ? "behind" : report.state();
    }

    /** Formats ascending indices as ranges, such as "0-4, 7". */
    private static String ranges(List<Integer> rising) {
        var parts = new ArrayList<String>();
        int start = 0;
        for (int i = 0; i < rising.size(); i++) {
            if (!rising.contains(rising.get(i) + 1)) {
                parts.add(i == start ? rising.get(i).toString() : rising.get(start) + "-" + rising.get(i));
                start = i + 1;
            }
        }
        return String.join(", ", parts);
    }
}
