package granary.testbed.history.check;

import granary.testbed.history.input.History;
import granary.testbed.history.input.SendOutcome;
import granary.testbed.history.input.Sends;
import granary.testbed.history.input.Transfers;
import granary.testbed.history.verdict.Promise;
import granary.testbed.history.verdict.ViolationLog;
import java.util.stream.IntStream;

/** Outcomes are final: every send of a transfer that is answered gets the same outcome, at the same place. */
public final class OneOutcome {
    private OneOutcome() {}

    public static void check(History history, ViolationLog findings) {
        Sends sends = history.sends;
        Transfers transfers = history.transfers;
        IntStream.range(0, sends.rows())
                .filter(row -> sends.ending[row] != SendOutcome.UNKNOWN)
                .forEach(row -> {
                    int answer = transfers.answerOf(row);
                    if (sends.ending[row] != sends.ending[answer]
                            || !(sends.isSamePlace(row, answer) || transfers.borrowsPlace(row))) {
                        findings.add(
                                Promise.ONE_OUTCOME, () -> sends.describe(row) + " is also " + sends.describe(answer));
                    }
                    if (sends.ending[row] == SendOutcome.EXPIRED
                            && !transfers.mayWindowHaveClosed(row, history.setting.endMicros())) {
                        findings.add(Promise.ONE_OUTCOME, () -> sends.describe(row) + " could still run");
                    }
                });
    }
}
