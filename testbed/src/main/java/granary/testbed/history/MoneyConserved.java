package granary.testbed.history;

import granary.protocol.register.Account;
import granary.protocol.transaction.AssetId;
import granary.testbed.model.Totals;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.stream.LongStream;

/** Units are only moved or held, and every other asset adds up to what was issued. This holds however much is in doubt. */
final class MoneyConserved {
    private MoneyConserved() {}

    static void check(Setting setting, Findings findings) {
        if (setting.closing().isEmpty()) {
            findings.skip(Promise.MONEY_CONSERVED, "the final balances could not be read");
        }
        setting.closing().ifPresent(closing -> {
            BigInteger before = units(setting.opening(), setting.accounts());
            BigInteger after = units(closing, setting.accounts());
            if (!before.equals(after)) {
                findings.add(Promise.MONEY_CONSERVED, () -> "the accounts held " + before + ", and now hold " + after);
            }
            Totals.discrepancies(closing.register().records().values())
                    .forEach(discrepancy -> findings.add(Promise.MONEY_CONSERVED, () -> discrepancy));
        });
    }

    private static BigInteger units(Setting.Snapshot snapshot, int founding) {
        LongStream inRegister = snapshot.register()
                .all(Account.class)
                .filter(account -> account.asset().equals(AssetId.UNIT))
                .mapToLong(account -> account.held() + (account.number() < founding ? 0 : account.balance()));
        return LongStream.concat(Arrays.stream(snapshot.balances(), 0, founding), inRegister)
                .mapToObj(BigInteger::valueOf)
                .reduce(BigInteger.ZERO, BigInteger::add);
    }
}
