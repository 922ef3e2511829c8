package granary.gateway.api;

import granary.client.interbank.ParExchange;
import granary.client.interbank.Route;
import granary.client.trade.Draft;
import granary.client.trade.OperationJson;
import granary.client.trade.ProofBundle;
import granary.client.trade.TradeException;
import granary.gateway.access.ConsentRight;
import granary.gateway.access.DailyLimits;
import granary.gateway.access.NotGrantedException;
import granary.gateway.access.Permission;
import granary.gateway.access.Signatories;
import granary.gateway.access.SpendingTotal;
import granary.gateway.access.TokenGrant;
import granary.gateway.http.ApiCall;
import granary.gateway.http.Problem;
import granary.gateway.keys.BulkOpening;
import granary.protocol.crypto.Signature;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Timing;
import granary.protocol.keys.Claim;
import granary.protocol.register.Account;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;

/**
 * Judges, by its token, all that one request has signed, sees or cancels, whichever route it came by. A route first has each
 * payment admitted, which checks the rights and adds to the sums for the ceilings. It then has the payment charged: in
 * its own claim if the gateway writes it, and otherwise by a note. Either way the signature ends with the token.
 * A request that signs its payments anew takes a new gate. Only the request's thread uses one.
 */
final class PaymentGate {
    /** What a limited token has had signed can run for no longer than this, so a revocation ends its power that soon. */
    private static final Duration LONGEST_DRAFT = Duration.ofHours(10).plusMinutes(30);

    private final GatewayServices services;
    private final ApiCall call;
    private final TokenGrant grant;
    private final DailyLimits limits;
    private final SpendingTotal spending;
    private final long expiresMillis;

    /** A payment that the token may have signed, and what it counts against the token's limits. */
    record Admitted(Map<AssetId, BigDecimal> moved) {}

    PaymentGate(GatewayServices services, ApiCall call) {
        this.services = services;
        this.call = call;
        grant = call.grant();
        limits = services.dailyLimits(call);
        spending = new SpendingTotal(grant);
        expiresMillis = call.caller().expires().map(Instant::toEpochMilli).orElse(Long.MAX_VALUE);
    }

    /** Reads operations from their JSON. An error tells the token nothing of what an account holds that is not its own. */
    List<Operation> read(JsonNode operations, ProofBundle records) {
        try {
            return OperationJson.read(operations, records);
        } catch (TradeException mistake) {
            throw mistake.reason() == TradeException.Reason.WRONG_ASSET && !grant.coversEveryAccount()
                    ? Problem.WRONG_ASSET.because("an account holds another asset than its operation names")
                    : mistake;
        }
    }

    /** Admits one amount that moves by that account's signature. */
    Admitted admit(long signer, AssetId asset, BigDecimal amount) {
        return new Admitted(spending.add(signer, asset, amount));
    }

    /**
     * Admits a transaction of any operations, which the gateway would sign with these keys.
     *
     * @param present reads the ledger as it is now, since a draft's proofs may be old
     */
    Admitted admit(Draft draft, List<Signer> signers, ProofBundle present) {
        var admitted = new Admitted(spending.add(draft));
        ConsentRight.require(grant, draft.body(), signers, present);
        return admitted;
    }

    /** Returns the claim with the payment's charges. It cannot run once the token has expired. */
    Claim charge(Admitted payment, Claim claim, TransactionId id) {
        return new Claim(
                claim.member(),
                claim.log(),
                claim.memberKey(),
                Math.min(claim.sinceMillis(), expiresMillis - timing().idWindowMillis()),
                claim.keys(),
                claim.fingerprint(),
                claim.detail(),
                limits.chargesFor(payment.moved(), id));
    }

    /** Returns the latest time at which a draft that is signed now may close. */
    long latestClose(long ledgerMillis) {
        return Math.min(
                expiresMillis,
                grant.daily().isEmpty()
                        ? Long.MAX_VALUE
                        : limits.dayOf(ledgerMillis).endsMillis() - 1);
    }

    /**
     * Charges a draft, and throws unless its signatures may leave the gateway. One that could run on a later day would add
     * to that day's limit.
     *
     * @param signing logs and makes the signatures, once nothing but the ledger can refuse them
     */
    Draft charge(Admitted payment, Draft draft, Supplier<Draft> signing) {
        requireEndWithToken(draft.closesMillis());
        if (grant.isLimited()) {
            long ledgerMillis =
                    services.requestKeys().log().view(call::timeLeft).timeMillis();
            if (draft.closesMillis() > ledgerMillis + LONGEST_DRAFT.toMillis()) {
                throw new NotGrantedException(
                        "a token with limits may not sign a draft that closes over ten hours from now, since no revocation would stop it. Sign it later");
            } else if (!payment.moved().isEmpty() && draft.closesMillis() > latestClose(ledgerMillis)) {
                throw new NotGrantedException(
                        "a token with daily limits signs a draft only on the day on which it closes, and today ends at %s. Sign it after that, or give it an earlier deadline"
                                .formatted(Instant.ofEpochMilli(
                                        limits.dayOf(ledgerMillis).endsMillis())));
            }
        }
        Draft signed = signing.get();
        services.charges()
                .charge(
                        call,
                        limits,
                        SignatureCharges.Kind.DRAFT,
                        List.of(new SignatureCharges.Item(GivenSignature.of(draft), payment.moved())));
        return signed;
    }

    /** Does the same for the payments that another bank sends by a route. They can run for five minutes at most. */
    Signature charge(Map<TransactionBody, Admitted> payments, Supplier<Signature> signing) {
        var items = new ArrayList<SignatureCharges.Item>();
        payments.forEach((body, payment) -> {
            requireEndWithToken(body.id().closesMillis(timing()));
            items.add(new SignatureCharges.Item(GivenSignature.ofRouted(body), payment.moved()));
        });
        Signature signature = signing.get();
        services.charges().charge(call, limits, SignatureCharges.Kind.ROUTE, items);
        return signature;
    }

    void requireMaySee(Collection<Transaction> transactions) {
        if (!grant.coversEveryAccount()) {
            ProofBundle records = ProofBundle.from(services.genesis(), services.client(), call::timeLeft);
            for (Transaction transaction : transactions) {
                TransactionBody body = transaction.body();
                (Route.hasLegs(body) && isRouted(body, records)
                                ? Signatories.ofTransfersFrom(Set.of(body.origin()))
                                : Signatories.of(body, records))
                        .requireCoveredBy(grant);
            }
        }
    }

    /** Returns whether only the bulk's transactions themselves can tell if the token may see them. */
    boolean requireMaySee(BulkOpening bulk) {
        bulk.payers().forEach(grant::requireAccount);
        return !bulk.rights().isEmpty() && !grant.coversEveryAccount();
    }

    void requireMayCancel(BulkOpening bulk) {
        (bulk.rights().isEmpty() ? Set.of(Permission.PAY) : bulk.rights()).forEach(grant::require);
        if (bulk.payers().isEmpty()) {
            grant.requireEveryAccount();
        }
        bulk.payers().forEach(grant::requireAccount);
    }

    /** The second leg of a routed payment is its payer's to see, though the route's owner signs it. */
    private static boolean isRouted(TransactionBody body, ProofBundle records) {
        var first = (Operation.Transfer) body.operations().getFirst();
        var second = (Operation.Transfer) body.operations().getLast();
        Optional<Account> in = records.proofOf(first.to()).account();
        Optional<Account> out = records.proofOf(second.from()).account();
        return in.isPresent()
                && out.isPresent()
                && in.get().member() == out.get().member()
                && !in.get().asset().equals(out.get().asset())
                && ParExchange.holds(in.get().asset(), out.get().asset(), records);
    }

    private void requireEndWithToken(long closesMillis) {
        if (closesMillis > expiresMillis) {
            throw new NotGrantedException("that could run until %s, and this token expires at %s"
                    .formatted(Instant.ofEpochMilli(closesMillis), Instant.ofEpochMilli(expiresMillis)));
        }
    }

    private Timing timing() {
        return services.genesis().timing();
    }
}
