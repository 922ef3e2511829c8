package granary.testbed.history.input;

import static granary.testbed.history.input.RowGrouping.NO_ROW;

import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * What the sends add up to. Rows with the same id, payer, payee and amount are one <i>transfer</i>. Transfers with the
 * same id and payer are <i>rivals</i>, of which one at most may run.
 */
public final class Transfers {
    /** Ledger time may run a little ahead of the clients' clock. */
    public static final long CLOCK_SLACK_MICROS = 5_000_000;

    private final Sends sends;
    private final long idWindowMicros;
    private final RowGrouping bodies;
    private final RowGrouping ids;
    private final long[] bodySentMicros;
    private final long[] idSentMicros;
    private final int[] userOfId;
    private final int[] answerOfBody;
    private final BitSet idsInDoubt = new BitSet();

    Transfers(Sends sends, RunSetting setting) {
        this.sends = sends;
        idWindowMicros = setting.idWindowMicros();
        bodies = new RowGrouping(sends.id, sends.from, sends.to, sends.amount);
        ids = new RowGrouping(sends.id, sends.from);
        bodySentMicros = bodies.least(sends.sentMicros);
        idSentMicros = ids.least(sends.sentMicros);
        userOfId = RowGrouping.noRows(sends.rows());
        answerOfBody = RowGrouping.noRows(sends.rows());
        for (int row = sends.rows() - 1; row >= 0; row--) {
            if (sends.ending[row].usesId()) {
                userOfId[ids.of(row)] = row;
            }
        }
        for (int row = 0; row < sends.rows(); row++) {
            int answer = answerOf(row);
            if (sends.ending[row] != SendOutcome.UNKNOWN && (answer == NO_ROW || borrowsPlace(answer))) {
                answerOfBody[bodies.of(row)] = row;
            }
        }
        inDoubt().forEach(row -> idsInDoubt.set(ids.of(row)));
    }

    /** When the row's transfer was first sent. It cannot have been ordered before. */
    public long firstSentMicros(int row) {
        return bodySentMicros[bodies.of(row)];
    }

    /** The row that speaks for this row's transfer, or {@code NO_ROW} if nobody learnt what became of it. */
    public int answerOf(int row) {
        return answerOfBody[bodies.of(row)];
    }

    /** A row of the transfer that is known to have used this row's id, or {@code NO_ROW}. */
    public int userOfId(int row) {
        return userOfId[ids.of(row)];
    }

    public boolean isSameTransfer(int row, int other) {
        return bodies.of(row) == bodies.of(other);
    }

    public boolean mayWindowHaveClosed(int row, long atMicros) {
        return atMicros - idSentMicros[ids.of(row)] >= idWindowMicros - CLOCK_SLACK_MICROS;
    }

    /** A conflict that is learnt after the window has no place of its own: it shows the receipt of the rival that ran. */
    public boolean borrowsPlace(int row) {
        return sends.ending[row] == SendOutcome.CONFLICT
                && mayWindowHaveClosed(row, sends.savedMicros[row])
                && (userOfId(row) == NO_ROW || sends.isSamePlace(row, userOfId(row)));
    }

    /** One row for each transfer that has a place of its own. */
    IntStream placed() {
        return IntStream.range(0, sends.rows())
                .filter(row -> answerOf(row) == row && sends.isSaved(row) && !borrowsPlace(row));
    }

    /** One row for each transfer that may have run, though no client saw it. */
    public IntStream inDoubt() {
        return IntStream.range(0, sends.rows())
                .filter(row -> bodies.of(row) == row && answerOf(row) == NO_ROW)
                .filter(row -> firstSentMicros(row) != RecordTable.NONE && userOfId(row) == NO_ROW);
    }

    public boolean hasRivalInDoubt(int row) {
        return idsInDoubt.get(ids.of(row));
    }
}
