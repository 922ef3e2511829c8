package granary.cli.operate;

import granary.localnet.NodeReport;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Pruning;
import granary.protocol.genesis.Terms;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;

/** Says what the nodes of a ledger that prunes keep, and whether enough archivers are verified for that to go on. */
record KeptHistory(Terms terms, List<NodeReport> reports) {
    List<String> inWords() {
        Pruning pruning = terms.pruning();
        if (!pruning.prunes()) {
            return List.of();
        }
        var lines = new ArrayList<>(List.of(pruning.inWords()));
        for (Layer layer : List.of(Layer.ORDERING, Layer.EXECUTION)) {
            LongSummaryStatistics oldest = reports.stream()
                    .filter(report -> report.node().layer() == layer && !pruning.keepsAll(report.node()))
                    .filter(NodeReport::hasAnswered)
                    .mapToLong(NodeReport::oldestHeight)
                    .summaryStatistics();
            if (oldest.getCount() > 0) {
                lines.add("In %s, their oldest block is at height %,d%s."
                        .formatted(
                                layer,
                                oldest.getMin(),
                                oldest.getMin() == oldest.getMax() ? "" : " to %,d".formatted(oldest.getMax())));
            }
        }
        long verified = reports.stream()
                .filter(report -> pruning.keepsAll(report.node()) && report.verified())
                .count();
        int needed = terms.execution().faults() + 1;
        if (verified < needed) {
            lines.add("Executors prune nothing now, because that needs %d verified archivers and there are %d."
                    .formatted(needed, verified));
        }
        return lines;
    }
}
