package granary.testbed.history;

import java.util.stream.IntStream;

/** Outcomes are final: every send of a transfer that is answered gets the same outcome, at the same place. */
final class OneOutcome {
    private OneOutcome() {}

    static void check(History history, Findings findings) {
        Sends sends = history.sends;
        Transfers transfers = history.transfers;
        IntStream.range(0, sends.rows())
                .filter(row -> sends.ending[row] != Ending.UNKNOWN)
                .forEach(row -> {
                    int answer = transfers.answerOf(row);
                    if (sends.ending[row] != sends.ending[answer]
                            || !(sends.isSamePlace(row, answer) || transfers.borrowsPlace(row))) {
                        findings.add(
                                Promise.ONE_OUTCOME, () -> sends.describe(row) + " is also " + sends.describe(answer));
                    }
                    if (sends.ending[row] == Ending.EXPIRED
                            && !transfers.mayWindowHaveClosed(row, history.setting.endMicros())) {
                        findings.add(Promise.ONE_OUTCOME, () -> sends.describe(row) + " could still run");
                    }
                });
    }
}
