package granary.testbed.history.check;

import granary.localnet.NetworkPlan;
import granary.protocol.register.Account;
import granary.protocol.register.Asset;
import granary.protocol.register.RegisterRecord;
import granary.testbed.history.input.RunSetting;
import granary.testbed.history.verdict.Promise;
import granary.testbed.history.verdict.ViolationLog;
import granary.testbed.model.ModelTotals;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Every asset adds up to what was issued, and the load's own is neither made nor lost. This holds however much is in doubt. */
public final class MoneyConserved {
    private MoneyConserved() {}

    public static void check(RunSetting setting, ViolationLog findings) {
        if (setting.closing().isEmpty()) {
            findings.skip(Promise.MONEY_CONSERVED, "the final balances could not be read");
        }
        setting.closing().ifPresent(closing -> {
            BigInteger before = units(setting.opening(), setting.accounts());
            BigInteger after = units(closing, setting.accounts());
            BigInteger issuedSince = issued(setting.opening())
                    .flatMap(first -> issued(closing).map(last -> last.subtract(first)))
                    .orElse(BigInteger.ZERO);
            if (!before.add(issuedSince).equals(after)) {
                findings.add(Promise.MONEY_CONSERVED, () -> "the accounts held " + before + ", and now hold " + after);
            }
            ModelTotals.discrepancies(closing.register().records().values().stream()
                            .map(record -> withoutPlain(record, closing, setting.accounts()))
                            .toList())
                    .forEach(discrepancy -> findings.add(Promise.MONEY_CONSERVED, () -> discrepancy));
        });
    }

    /** The register's file leaves out the plain accounts, so what those hold is taken off what was issued. */
    private static RegisterRecord withoutPlain(RegisterRecord record, RunSetting.Snapshot snapshot, int founding) {
        if (!(record instanceof Asset asset) || !asset.id().equals(NetworkPlan.DEMO_ASSET.asset())) {
            return record;
        }
        BigInteger plain = IntStream.range(0, founding)
                .filter(number -> snapshot.register().account(number).isEmpty())
                .mapToObj(number -> BigInteger.valueOf(snapshot.balances()[number]))
                .reduce(BigInteger.ZERO, BigInteger::add);
        return asset.withIssued(asset.issued().subtract(plain));
    }

    private static Optional<BigInteger> issued(RunSetting.Snapshot snapshot) {
        return snapshot.register()
                .all(Asset.class)
                .filter(asset -> asset.id().equals(NetworkPlan.DEMO_ASSET.asset()))
                .map(Asset::issued)
                .findFirst();
    }

    private static BigInteger units(RunSetting.Snapshot snapshot, int founding) {
        LongStream inRegister = snapshot.register()
                .all(Account.class)
                .filter(account -> account.asset().equals(NetworkPlan.DEMO_ASSET.asset()))
                .mapToLong(account -> account.held() + (account.number() < founding ? 0 : account.balance()));
        return LongStream.concat(Arrays.stream(snapshot.balances(), 0, founding), inRegister)
                .mapToObj(BigInteger::valueOf)
                .reduce(BigInteger.ZERO, BigInteger::add);
    }
}
