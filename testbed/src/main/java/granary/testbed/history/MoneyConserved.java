package granary.testbed.history;

import java.math.BigInteger;
import java.util.Arrays;

/** Transfers only move money. This holds exactly, however many of them are in doubt. */
final class MoneyConserved {
    private MoneyConserved() {}

    static void check(Setting setting, Findings findings) {
        setting.closing().ifPresent(closing -> {
            BigInteger before = total(setting.opening());
            BigInteger after = total(closing);
            if (!before.equals(after)) {
                findings.add(Promise.MONEY_CONSERVED, () -> "the accounts held " + before + ", and now hold " + after);
            }
        });
    }

    private static BigInteger total(Setting.Snapshot snapshot) {
        return Arrays.stream(snapshot.balances())
                .mapToObj(BigInteger::valueOf)
                .reduce(BigInteger.ZERO, BigInteger::add);
    }
}
