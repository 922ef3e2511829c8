package granary.gateway.access;

import granary.protocol.register.Account;
import granary.protocol.register.Asset;
import granary.protocol.register.Catalogue;
import granary.protocol.register.Hold;
import granary.protocol.register.KeyLogHead;
import granary.protocol.register.MemberBook;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RecordProof;
import granary.protocol.transaction.AssetId;
import java.math.BigDecimal;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;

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

    /** A proof shows a whole record. If it is a proof of absence, that is the record before the missing one. */
    public boolean mayRead(RecordProof proof) {
        return proof.proven().records().stream().allMatch(record -> switch (record) {
            case Account account -> covers(account.number());
            case Hold hold ->
                LongStream.of(
                                hold.terms().from(),
                                hold.terms().to(),
                                hold.terms().poster(),
                                hold.terms().releaser())
                        .anyMatch(this::covers);
            case KeyLogHead _ -> accounts.isEmpty();
            case Asset _, MemberBook _, Catalogue _ -> true;
        });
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
}
