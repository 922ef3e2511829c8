package granary.gateway.access;

import granary.protocol.codec.MalformedException;
import granary.protocol.register.Account;
import granary.protocol.register.Asset;
import granary.protocol.register.Catalogue;
import granary.protocol.register.DailyCounters;
import granary.protocol.register.Hold;
import granary.protocol.register.KeyLogHead;
import granary.protocol.register.MemberBook;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RecordProof;
import granary.protocol.register.RegisterRecord;
import granary.protocol.register.ReturnedPayment;
import granary.protocol.register.TicketUse;
import granary.protocol.transaction.AssetId;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The rights that an API token grants, and its limits on accounts and amounts.
 *
 * @param rights the single rights. Those that the given ones include are added
 * @param accounts the only accounts that the token may read and sign for, or empty for all
 * @param ceilings the most of each asset that one request may move, or empty for any amount of any asset
 * @param daily the same for all the requests of one day of ledger time
 * @param zone where that day runs from midnight to midnight
 * @param isLimited is true if it has any of those limits, and may be for a token that only expires
 */
public record TokenGrant(
        Set<Permission> rights,
        Set<Long> accounts,
        Map<AssetId, BigDecimal> ceilings,
        Map<AssetId, BigDecimal> daily,
        ZoneId zone,
        boolean isLimited) {
    public TokenGrant {
        accounts = Set.copyOf(accounts);
        ceilings = Map.copyOf(ceilings);
        daily = Map.copyOf(daily);
        isLimited |= !accounts.isEmpty() || !ceilings.isEmpty() || !daily.isEmpty();
        rights = partsOf(rights, isLimited);
        MalformedException.require(
                accounts.isEmpty() || rights.stream().allMatch(right -> right.compareTo(Permission.PAY) <= 0),
                "a token for certain accounts may not open, freeze, issue or rekey");
        MalformedException.require(
                !isLimited || !rights.contains(Permission.REKEY),
                "a token with limits may not rekey, since keys of its own would have none, and would never expire. Say --unlimited, with --expires if you wish");
    }

    public TokenGrant(
            Set<Permission> rights,
            Set<Long> accounts,
            Map<AssetId, BigDecimal> ceilings,
            Map<AssetId, BigDecimal> daily,
            ZoneId zone) {
        this(rights, accounts, ceilings, daily, zone, false);
    }

    /** Makes a grant without daily limits. */
    public TokenGrant(Set<Permission> rights, Set<Long> accounts, Map<AssetId, BigDecimal> ceilings) {
        this(rights, accounts, ceilings, Map.of(), ZoneOffset.UTC);
    }

    public static TokenGrant unlimited(Permission right) {
        return new TokenGrant(Set.of(right), Set.of(), Map.of());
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

    public boolean coversEveryAccount() {
        return accounts.isEmpty();
    }

    public boolean covers(long account) {
        return accounts.isEmpty() || accounts.contains(account);
    }

    /** A proof shows a whole record. If it is a proof of absence, that is the record before the missing one. */
    public boolean mayRead(RecordProof proof) {
        return proof.proven().records().stream().allMatch(this::mayRead);
    }

    public boolean mayRead(RegisterRecord record) {
        return switch (record) {
            case Account account -> covers(account.number());
            case Hold hold ->
                LongStream.of(
                                hold.terms().from(),
                                hold.terms().to(),
                                hold.terms().poster(),
                                hold.terms().releaser())
                        .anyMatch(this::covers);
            case TicketUse use -> covers(use.user().origin());
            case ReturnedPayment payment -> covers(payment.account());
            case KeyLogHead _, DailyCounters _ -> accounts.isEmpty();
            case Asset _, MemberBook _, Catalogue _ -> true;
        };
    }

    /** Any later error about a hold would name its parties, so this comes as soon as its proof is read. */
    public RecordProof requireNoOthersHold(RecordProof proof) {
        if (proof.key() instanceof RecordKey.OfHold && proof.record().isPresent() && !mayRead(proof)) {
            throw new NotGrantedException("this token is for none of that hold's accounts");
        }
        return proof;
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
