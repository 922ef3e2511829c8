package granary.testbed.model;

import granary.protocol.register.Account;
import granary.protocol.register.Asset;
import granary.protocol.register.Hold;
import granary.protocol.register.RegisterRecord;
import granary.protocol.transaction.AssetId;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The sums that must agree in any state, whatever led to it. */
public final class ModelTotals {
    private ModelTotals() {}

    /** What the accounts among these records have of each asset, held or not. */
    public static Map<AssetId, BigInteger> byAsset(Collection<RegisterRecord> records) {
        var totals = new TreeMap<AssetId, BigInteger>();
        for (RegisterRecord record : records) {
            if (record instanceof Account account) {
                totals.merge(
                        account.asset(),
                        BigInteger.valueOf(account.balance()).add(BigInteger.valueOf(account.held())),
                        BigInteger::add);
            }
        }
        return totals;
    }

    /** Each asset whose accounts do not add up to what was issued, and each account whose holds do not add up. */
    public static List<String> discrepancies(Collection<RegisterRecord> records) {
        Map<AssetId, BigInteger> totals = byAsset(records);
        var held = new HashMap<Long, Long>();
        for (RegisterRecord record : records) {
            if (record instanceof Hold hold) {
                held.merge(hold.terms().from(), hold.remaining(), Long::sum);
            }
        }
        var found = new ArrayList<String>();
        for (RegisterRecord record : records) {
            if (record instanceof Asset asset) {
                BigInteger total = totals.getOrDefault(asset.id(), BigInteger.ZERO);
                if (!total.equals(asset.issued())) {
                    found.add("%d of %s was issued, but its accounts have %s"
                            .formatted(asset.issued(), asset.id(), total));
                }
            } else if (record instanceof Account account) {
                long inHolds = held.getOrDefault(account.number(), 0L);
                if (account.balance() < 0 || account.held() != inHolds) {
                    found.add("%s has holds of %d".formatted(account, inHolds));
                }
            }
        }
        return found;
    }
}
