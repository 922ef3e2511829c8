package granary.testbed.history.check;

import granary.testbed.history.input.RunSetting;

/**
 * What each account may hold at one point of the replay. That is a single number, until a transfer in doubt may have
 * touched the account.
 */
final class PossibleBalances {
    /** By the settled transfers alone. Beside a doubt, the true balance need not be near it, so it may wrap round. */
    private final long[] known;

    private final long[] mayHaveLost;
    private final long[] mayHaveGained;

    private final RunSetting setting;

    PossibleBalances(RunSetting setting) {
        this.setting = setting;
        long[] opening = setting.opening().balances();
        known = opening.clone();
        mayHaveLost = new long[opening.length];
        mayHaveGained = new long[opening.length];
    }

    void settle(long from, long to, long amount) {
        known[setting.slot(from)] -= amount;
        known[setting.slot(to)] += amount;
    }

    void doubt(long from, long to, long amount) {
        mayHaveLost[setting.slot(from)] = plusAtMostMax(mayHaveLost[setting.slot(from)], amount);
        mayHaveGained[setting.slot(to)] = plusAtMostMax(mayHaveGained[setting.slot(to)], amount);
    }

    void gain(long account, long amount) {
        known[setting.slot(account)] += amount;
    }

    /** A hold that was there at the start gives this back, at a height that the record does not have. */
    void mayGain(long account, long amount) {
        mayHaveGained[setting.slot(account)] = plusAtMostMax(mayHaveGained[setting.slot(account)], amount);
    }

    long known(long account) {
        return known[setting.slot(account)];
    }

    long least(long account) {
        return isUnbounded(account) ? 0 : Math.max(0, Math.max(0, known(account)) - mayHaveLost[setting.slot(account)]);
    }

    long most(long account) {
        return isUnbounded(account)
                ? Long.MAX_VALUE
                : plusAtMostMax(known(account), mayHaveGained[setting.slot(account)]);
    }

    boolean mayHold(long account, long balance) {
        return least(account) <= balance && balance <= most(account);
    }

    String describe(long account) {
        String range = least(account) < most(account) ? least(account) + " to " : "";
        return "account " + account + " held " + range + most(account);
    }

    /** Whether a known balance below 0 could be a huge one that wrapped, or the doubts are too large to add up. */
    private boolean isUnbounded(long account) {
        long lost = mayHaveLost[setting.slot(account)];
        return lost == Long.MAX_VALUE
                || mayHaveGained[setting.slot(account)] == Long.MAX_VALUE
                || (known(account) < 0 && known(account) - lost > 0);
    }

    private static long plusAtMostMax(long value, long gain) {
        return value > Long.MAX_VALUE - gain ? Long.MAX_VALUE : value + gain;
    }
}
