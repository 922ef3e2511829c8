package granary.gateway.access;

import granary.client.trade.Draft;
import granary.client.trade.ProofBundle;
import granary.client.trade.ReferencedRecords;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.TransactionBody;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.function.ObjLongConsumer;

/**
 * Adds up the amounts that one request would move, and checks it against its token's rights and limits before anything is
 * signed.
 */
public final class SpendingTotal {
    private final TokenGrant grant;
    private final Map<AssetId, BigDecimal> totals = new HashMap<>();

    public SpendingTotal(TokenGrant grant) {
        this.grant = grant;
    }

    /**
     * Checks every operation, whoever seems to sign for it. A signature covers the whole body, one key can govern many
     * accounts, and a draft's proofs of who has which keys may be old. So the check relies only on what never changes:
     * an account's asset, an asset's scale and a hold's terms. The body's word holds for what it creates, since the ledger
     * refuses all of a body that creates what exists.
     *
     * @return what the body moves, if the token has limits
     */
    public Map<AssetId, BigDecimal> add(Draft draft) {
        TransactionBody body = draft.body();
        ProofBundle proofBundle = draft.proofBundle();
        for (Operation operation : body.operations()) {
            grant.require(OperationRights.neededFor(operation));
            if (operation instanceof Operation.ReleaseHold
                    && !grant.may(Permission.FREEZE)
                    && !grant.isLimited()
                    && proofBundle.epoch().members().stream()
                            .anyMatch(member -> body.signers().contains(member.clientKey()))) {
                throw new NotGrantedException(
                        "a member's signature on a release gets past a freeze, so it needs the right to freeze");
            }
        }
        if (!grant.isLimited()) {
            return Map.of();
        }
        ReferencedRecords referenced = draft.referencedRecords();
        var moved = new HashMap<AssetId, BigDecimal>();
        ObjLongConsumer<AssetId> moving = (asset, minorUnits) ->
                moved.merge(asset, BigDecimal.valueOf(minorUnits, referenced.scale(asset)), BigDecimal::add);
        LongFunction<AssetId> assetOf = number -> referenced.account(number).asset();
        for (Operation operation : body.operations()) {
            switch (operation) {
                case Operation.Transfer(long from, var _, long amount) -> moving.accept(assetOf.apply(from), amount);
                case Operation.Return back -> moving.accept(assetOf.apply(back.from()), back.amount());
                case Operation.PlaceHold terms -> {
                    requireNotForMember(draft, terms);
                    moving.accept(assetOf.apply(terms.from()), terms.amount());
                }
                case Operation.PostHold(HoldId hold, long amount) ->
                    moving.accept(assetOf.apply(referenced.terms(hold).from()), amount);
                case Operation.ReleaseHold(HoldId hold) -> {
                    Operation.PlaceHold terms = referenced.terms(hold);
                    requireNotForMember(draft, terms);
                    moving.accept(assetOf.apply(terms.from()), terms.amount());
                }
                case Operation.Clear _ ->
                    throw new NotGrantedException("a token with limits may not have a clearing signed");
                case Operation.Issue issue -> moving.accept(issue.asset(), issue.amount());
                case Operation.Redeem redeem -> moving.accept(redeem.asset(), redeem.amount());
                case Operation.DefineAsset _,
                        Operation.OpenAccount _,
                        Operation.SetStatus _,
                        Operation.Rekey _,
                        Operation.IssuerControl _ -> {}
            }
        }
        if (!grant.coversEveryAccount()) {
            Signatories.of(body, proofBundle).requireCoveredBy(grant);
        }
        moved.forEach(this::count);
        return moved;
    }

    /** Counts an amount that moves by the signature of that account. The amount must be above zero. */
    public Map<AssetId, BigDecimal> add(long signer, AssetId asset, BigDecimal amount) {
        grant.requireAccount(signer);
        if (!grant.isLimited()) {
            return Map.of();
        }
        count(asset, amount);
        return Map.of(asset, amount);
    }

    private void count(AssetId asset, BigDecimal amount) {
        if (!grant.daily().isEmpty()) {
            var _ = DailyLimits.limitIn(grant.daily(), asset);
        }
        if (grant.ceilings().isEmpty()) {
            return;
        }
        BigDecimal total = totals.merge(asset, amount, BigDecimal::add);
        BigDecimal ceiling = grant.ceilings().get(asset);
        if (ceiling == null) {
            throw new NotGrantedException("this token has ceilings, and none for " + asset + ", so it may move none");
        }
        if (total.compareTo(ceiling) > 0) {
            throw new NotGrantedException("that makes %s %s, and this token may move at most %s in one request"
                    .formatted(total.toPlainString(), asset, ceiling.toPlainString()));
        }
    }

    /** The member's signature would take one of the places that are kept for it, or get past a freeze of the releaser. */
    private static void requireNotForMember(Draft draft, Operation.PlaceHold terms) {
        int member = draft.referencedRecords().account(terms.from()).member();
        if (draft.body()
                .signers()
                .contains(draft.proofBundle().epoch().members().get(member).clientKey())) {
            throw new NotGrantedException("a token with limits may not have a member sign for a hold");
        }
    }
}
