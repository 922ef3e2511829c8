package granary.testbed.history.check;

import static granary.testbed.history.input.RowGrouping.NO_ROW;

import granary.testbed.history.input.History;
import granary.testbed.history.input.SendOutcome;
import granary.testbed.history.input.Sends;
import granary.testbed.history.input.Transfers;
import granary.testbed.history.verdict.Promise;
import granary.testbed.history.verdict.ViolationLog;
import java.util.Optional;
import java.util.stream.IntStream;

/** One transfer at most runs under a payer's id. Only a later rival is a conflict, and "expired" means that none ran. */
public final class IdUsedOnce {
    private IdUsedOnce() {}

    public static void check(History history, ViolationLog findings) {
        Sends sends = history.sends;
        IntStream.range(0, sends.rows())
                .forEach(row -> objection(sends, history.transfers, row)
                        .ifPresent(reason ->
                                findings.add(Promise.ID_USED_ONCE, () -> sends.describe(row) + " " + reason)));
    }

    private static Optional<String> objection(Sends sends, Transfers transfers, int row) {
        SendOutcome ending = sends.ending[row];
        int user = transfers.userOfId(row);
        if (user == NO_ROW) {
            return ending == SendOutcome.CONFLICT && !transfers.hasRivalInDoubt(row)
                    ? Optional.of("has no rival that could have run")
                    : Optional.empty();
        }
        if (transfers.isSameTransfer(row, user)) {
            return Optional.empty();
        }
        if (ending.usesId() || ending == SendOutcome.EXPIRED) {
            return Optional.of("has an id that was used by " + sends.describe(user));
        }
        return ending == SendOutcome.CONFLICT && sends.isPlacedBefore(row, user)
                ? Optional.of("comes before its rival " + sends.describe(user))
                : Optional.empty();
    }
}
