package granary.cli.operate;

import granary.localnet.NodeReport;
import granary.runtime.OperatorClient;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Compares this machine's clock with the nodes', since a wrong one fails its calls while every node is ready. */
final class ClockComparison {
    /** An id may be dated this far ahead, and a busy node may take a part of it to answer. */
    private static final long TOLERANCE_MILLIS = 5000;

    private ClockComparison() {}

    /** Goes by the median, which a few wrong or lying nodes cannot move far. */
    static Optional<String> warning(List<NodeReport> reports) {
        List<Long> leads = reports.stream()
                .map(report -> report.metrics().get(OperatorClient.CLOCK_LEAD_METRIC))
                .filter(Objects::nonNull)
                .sorted()
                .toList();
        long leadMillis = leads.isEmpty() ? 0 : leads.get(leads.size() / 2);
        return Math.abs(leadMillis) <= TOLERANCE_MILLIS
                ? Optional.empty()
                : Optional.of(
                        "This machine's clock is %d s %s the nodes', so its reads and payments may fail. Set it right."
                                .formatted(Math.abs(leadMillis) / 1000, leadMillis < 0 ? "ahead of" : "behind"));
    }
}
