package granary.gateway.access;

import granary.protocol.codec.MalformedException;
import granary.protocol.transaction.AssetId;
import java.math.BigDecimal;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The rights that an API token grants, and its limits on accounts and amounts.
 *
 * @param rights the single rights. Those that the given ones include are added
 * @param accounts the only accounts that the token may read and sign for, or empty for all
 * @param ceilings the most of each asset that one request may move, or empty for any amount of any asset
 * @param daily the same for all the requests of one day of ledger time
 */
public record TokenGrant(
        Set<Permission> rights, Set<Long> accounts, Map<AssetId, BigDecimal> ceilings, Map<AssetId, BigDecimal> daily) {
    public TokenGrant {
        accounts = Set.copyOf(accounts);
        ceilings = Map.copyOf(ceilings);
        daily = Map.copyOf(daily);
        rights = partsOf(rights, !accounts.isEmpty() || !ceilings.isEmpty() || !daily.isEmpty());
        MalformedException.require(
                accounts.isEmpty() || rights.stream().allMatch(right -> right.compareTo(Permission.PAY) <= 0),
                "a token for certain accounts may not open, freeze, issue or rekey");
        MalformedException.require(
                (ceilings.isEmpty() && daily.isEmpty()) || !rights.contains(Permission.REKEY),
                "a token with limits may not rekey, since keys of its own would have none");
    }

    public static TokenGrant unlimited(Permission right) {
        return new TokenGrant(Set.of(right), Set.of(), Map.of(), Map.of());
    }

    public boolean may(Permission right) {
        return rights.contains(right) || rights.containsAll(right.parts());
    }

    public void require(Permission right) {
        if (!may(right)) {
            throw lacking(Set.of(right));
        }
    }

    /** Returns the refusal of a request that needs one of these rights. */
    public NotGrantedException lacking(Set<Permission> anyOf) {
        return new NotGrantedException("this token may %s, but not %s"
                .formatted(Permission.listed(rights, ", "), Permission.listed(anyOf, " or ")));
    }

    /** Returns the shortest value of {@code --may} that gives these rights. */
    public String shortName() {
        if (rights.equals(partsOf(Set.of(Permission.SIGN), isLimited()))) {
            return Permission.SIGN.toString();
        }
        return Permission.listed(
                rights.stream()
                        .filter(right -> rights.stream()
                                .noneMatch(
                                        other -> other != right && other.parts().contains(right)))
                        .toList(),
                ",");
    }

    public boolean isLimited() {
        return !accounts.isEmpty() || !ceilings.isEmpty() || !daily.isEmpty();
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

    /** For a token with limits, {@code sign} stands only for the rights that move money between accounts. */
    private static Set<Permission> partsOf(Set<Permission> given, boolean limited) {
        return given.stream()
                .flatMap(right -> right == Permission.SIGN && limited
                        ? Stream.of(Permission.ROUTE, Permission.PAY)
                        : Stream.of(right))
                .flatMap(right -> right.parts().stream())
                .collect(Collectors.toUnmodifiableSet());
    }
}
