package granary.testbed.history.check;

import granary.testbed.history.input.History;
import granary.testbed.history.verdict.Promise;
import granary.testbed.history.verdict.ViolationLog;

/**
 * Nothing saved is reordered: a transfer lies in a later block than any that a client had seen before it was sent. That
 * covers a row that waits for another, since it is sent only once the other is saved.
 */
public final class RealTimeOrder {
    private RealTimeOrder() {}

    public static void check(History history, ViolationLog findings) {
        for (int row : history.order) {
            long sentMicros = history.transfers.firstSentMicros(row);
            long seen = history.sightings.highestBefore(sentMicros, history.sends.from[row]);
            if (history.sends.height[row] <= seen) {
                findings.add(
                        Promise.REAL_TIME_ORDER,
                        () -> "%s was first sent at %d us, when a client had already seen height %d"
                                .formatted(history.sends.describe(row), sentMicros, seen));
            }
        }
    }
}
