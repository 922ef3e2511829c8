package granary.testbed.history.check;

import granary.testbed.history.input.History;
import granary.testbed.history.input.Sends;
import granary.testbed.history.verdict.Promise;
import granary.testbed.history.verdict.ViolationLog;

/** The ledger never forks: two transfers never hold receipts for one place. */
public final class OneTransferToAPlace {
    private OneTransferToAPlace() {}

    public static void check(History history, ViolationLog findings) {
        Sends sends = history.sends;
        for (int index = 1; index < history.order.length; index++) {
            int row = history.order[index];
            int before = history.order[index - 1];
            if (sends.isSamePlace(row, before)) {
                findings.add(
                        Promise.ONE_TRANSFER_TO_A_PLACE,
                        () -> sends.describe(before) + " and " + sends.describe(row) + " share a place");
            }
        }
    }
}
