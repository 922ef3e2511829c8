package granary.gateway.api;

import granary.client.answer.Answer;
import granary.client.keys.Attempt;
import granary.client.keys.KeyAnswer;
import granary.client.keys.KeyedNote;
import granary.client.keys.PaymentKeys;
import granary.client.trade.TradeException;
import granary.gateway.access.DailyLimits;
import granary.gateway.http.ApiCall;
import granary.gateway.http.ErrorCatalogue;
import granary.gateway.http.Problem;
import granary.gateway.http.ProblemException;
import granary.protocol.codec.Bytes;
import granary.protocol.keys.Charge;
import granary.protocol.keys.Claim;
import granary.protocol.keys.KeyLog;
import granary.protocol.keys.PaymentKey;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import granary.protocol.transaction.TransactionKey;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Charges a token's daily limits for signatures on bodies that somebody else has written and will submit. Those cannot
 * carry the charges, so a note does, and the signature may leave only once the note has settled. The note's guard is
 * named after the token and the bodies. A guard is used only by a note that settles, so the same signature is charged
 * once, and one that was refused can be asked for again.
 */
final class SignatureCharges {
    private static final Logger LOG = LoggerFactory.getLogger(SignatureCharges.class);

    /** How long to wait for the proof that a body has expired, and then for the note that gives its amounts back. */
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private final GatewayServices services;
    private final PaymentKeys log;
    private final DailyLimits limits;
    private final Map<TransactionKey, Map<AssetId, BigDecimal>> moved;

    /** @param moved what each body would move */
    SignatureCharges(
            GatewayServices services, DailyLimits limits, Map<TransactionKey, Map<AssetId, BigDecimal>> moved) {
        this.services = services;
        this.limits = limits;
        this.moved = moved;
        log = services.keys().of(KeyLog.REQUESTS);
    }

    /** Throws unless the amounts have been charged. Returns the note's use if it was this call that charged them. */
    Optional<KeyUse> charge(ApiCall call) {
        Map<AssetId, BigDecimal> sums = sumsOf(moved.values().stream());
        if (limits.byAsset().isEmpty()
                || sums.isEmpty()
                || log.view(call::timeLeft).find(key("charge")).isPresent()) {
            return Optional.empty();
        }
        PaymentKey guard = key("charge");
        PaymentKey thisTry = services.keys()
                .secret()
                .key("try at a charge", UUID.randomUUID().toString());
        KeyAnswer answer = log.use(
                        List.of(thisTry),
                        call::timeLeft,
                        attempt -> note(
                                attempt,
                                id -> attempt.view().find(guard).isPresent()
                                        ? attempt.claim(0, KeyedNote.NO_CONTENT)
                                        : attempt.claim(0, KeyedNote.NO_CONTENT, List.of(guard), Bytes.EMPTY)
                                                .withCharges(limits.chargesFor(sums, id))))
                .getFirst();
        if (!(answer instanceof KeyAnswer.Used(KeyUse use, var own))) {
            throw Problem.UNANSWERED.because("the ledger did not count this against the token's daily limit in time");
        }
        if (use.outcome() != Outcome.SETTLED) {
            // A route's payer passes these words on to its own caller, who has neither this token nor this gateway.
            var refusal = new ProblemException(
                    ErrorCatalogue.refusal(use.outcome()),
                    "the ledger would not count this against the token's daily limit, so no signature is given");
            throw own.map(sent -> refusal.with(
                            "result",
                            OutcomeJson.withReceipt(
                                    call, sent.answer(), Optional.of(sent.transaction()), services.epoch())))
                    .orElse(refusal);
        }
        return Optional.of(use).filter(_ -> use.keys().contains(guard));
    }

    /**
     * Watches the bodies in the background, and gives back the amounts of those that are proven never to settle. Whatever
     * cannot be watched, or is still open when the gateway stops, stays charged.
     */
    void giveBackUnpaid(String caller, KeyUse charged) {
        var unpaid = new HashMap<TransactionKey, CompletableFuture<Boolean>>();
        for (TransactionKey key : moved.keySet()) {
            long leftMillis = key.id().closesMillis(services.genesis().timing()) - charged.timeMillis();
            services.outcomes()
                    .tryAsk(caller, key, PATIENCE.plusMillis(Math.max(0, leftMillis)))
                    .ifPresent(asked -> unpaid.put(
                            key,
                            asked.handle((answer, _) ->
                                    answer instanceof Answer.Refused || answer instanceof Answer.Expired)));
        }
        Thread.startVirtualThread(() -> giveBack(
                sumsOf(unpaid.entrySet().stream()
                        .filter(each -> each.getValue().join())
                        .map(each -> moved.getOrDefault(each.getKey(), Map.of()))),
                limits.dayOf(charged.timeMillis()).endsMillis() - 1));
    }

    /** On a later day the note would take from what other payments have used. */
    private void giveBack(Map<AssetId, BigDecimal> sums, long dayEndsMillis) {
        if (sums.isEmpty()) {
            return;
        }
        try {
            var _ = log.use(List.of(key("charge given back")), PaymentKeys.within(PATIENCE), attempt -> {
                Claim claim = attempt.claim(0, KeyedNote.NO_CONTENT);
                return note(
                        attempt,
                        id -> attempt.hasLapsed(dayEndsMillis)
                                ? claim
                                : attempt.notAfter(
                                        claim.withCharges(reversed(limits.chargesFor(sums, id))), dayEndsMillis));
            });
        } catch (TradeException e) {
            LOG.warn("Payments that never ran still count against a token's daily limit: {}", e.getMessage());
        }
    }

    private static List<Charge> reversed(List<Charge> charges) {
        return charges.stream()
                .map(charge -> new Charge(charge.counter(), -charge.amount(), charge.limit(), charge.day()))
                .toList();
    }

    private static Map<AssetId, BigDecimal> sumsOf(Stream<Map<AssetId, BigDecimal>> bodies) {
        var sums = new HashMap<AssetId, BigDecimal>();
        bodies.forEach(body -> body.forEach((asset, amount) -> sums.merge(asset, amount, BigDecimal::add)));
        return sums;
    }

    private PaymentKey key(String kind) {
        List<TransactionKey> bodies = moved.keySet().stream()
                .sorted(Comparator.comparing(TransactionKey::bodyHash))
                .toList();
        return services.keys()
                .secret()
                .key(kind, out -> out.text(limits.sha256()).each(bodies));
    }

    private List<Transaction> note(Attempt attempt, Function<TransactionId, Claim> claim) {
        TransactionId id = attempt.newId();
        return attempt.signNotes(List.of(TransactionBody.note(services.genesis(), id, claim.apply(id))));
    }
}
