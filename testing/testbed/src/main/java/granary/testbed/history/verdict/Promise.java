package granary.testbed.history.verdict;

import java.util.Locale;

/** What a violation breaks. Each is explained in {@code docs/promises.md}. */
public enum Promise {
    ONE_OUTCOME,
    ONE_TRANSFER_TO_A_PLACE,
    ID_USED_ONCE,
    REAL_TIME_ORDER,
    RIGHT_VERDICT,
    NOTHING_LOST,
    MONEY_CONSERVED,
    RIGHT_READ,
    READ_YOUR_SAVES,
    FRESH_READ,
    SAME_ROOTS,
    NO_QUORUM_NO_SAVE,
    WHOLE_FEED,
    RIGHT_FEED,
    RIGHT_STATEMENT;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
