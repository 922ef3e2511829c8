package granary.gateway.access;

import granary.protocol.transaction.AssetId;
import java.math.BigDecimal;
import java.util.Map;
import java.util.Set;

/**
 * The permission that an API token grants, and its limits on accounts and amounts.
 *
 * @param accounts the only accounts that the token may read and sign for, or empty for all
 * @param ceilings the most of each asset that one request may move, or empty for any amount of any asset
 */
public record TokenGrant(Permission right, Set<Long> accounts, Map<AssetId, BigDecimal> ceilings) {
    public TokenGrant {
        accounts = Set.copyOf(accounts);
        ceilings = Map.copyOf(ceilings);
    }

    public static TokenGrant unlimited(Permission right) {
        return new TokenGrant(right, Set.of(), Map.of());
    }

    public boolean isLimited() {
        return !accounts.isEmpty() || !ceilings.isEmpty();
    }

    public boolean covers(long account) {
        return accounts.isEmpty() || accounts.contains(account);
    }

    public void requireAccount(long account) {
        if (!covers(account)) {
            throw new NotGrantedException("this token is not for account " + account);
        }
    }

    public void requireEveryAccount() {
        if (!accounts.isEmpty()) {
            throw new NotGrantedException("this token is for certain accounts only, and the answer would show others");
        }
    }
}
