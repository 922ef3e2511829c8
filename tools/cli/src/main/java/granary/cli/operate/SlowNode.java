package granary.cli.operate;

import granary.localnet.NodeReport;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.runtime.monitor.StallMeter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A node that is up, but so slow that it delays transfers. It still counts towards its layer's margin. */
record SlowNode(NodeId node, int member, String memberName, String reason) {
    private static final long STALLED_PERCENT = 25;
    private static final long FAILED_TURNS_PERCENT = 50;

    static List<SlowNode> among(Epoch epoch, List<NodeReport> reports) {
        var slow = new ArrayList<SlowNode>();
        for (NodeReport report : reports) {
            long stalled = report.metrics().getOrDefault(StallMeter.METRIC, 0L);
            long failed = failedTurnsPercent(report.node(), epoch, reports);
            if (!report.isStopped() && (stalled >= STALLED_PERCENT || failed >= FAILED_TURNS_PERCENT)) {
                int member = epoch.terms().seat(report.node()).member();
                String reason = stalled >= STALLED_PERCENT
                        ? "it is stalled for " + stalled + "% of the time"
                        : "it fails " + failed + "% of its turns as leader";
                slow.add(new SlowNode(
                        report.node(), member, epoch.members().get(member).name(), reason));
            }
        }
        return slow;
    }

    /** More than f orderers must report the share, so that liars cannot have an honest member named. */
    private static long failedTurnsPercent(NodeId leader, Epoch epoch, List<NodeReport> reports) {
        return reports.stream()
                .filter(report -> report.node().layer() == Layer.ORDERING)
                .map(report -> report.metrics().getOrDefault("failed_turns_percent." + leader, 0L))
                .sorted(Comparator.reverseOrder())
                .skip(epoch.ordering().faults())
                .findFirst()
                .orElse(0L);
    }

    Map<String, Object> asJson() {
        return new TreeMap<>(
                Map.of("node", node.toString(), "member", member, "member_name", memberName, "reason", reason));
    }

    String inWords() {
        return "SLOW: %s, of %s (member %d): %s.".formatted(node, memberName, member, reason);
    }
}
