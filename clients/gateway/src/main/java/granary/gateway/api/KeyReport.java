package granary.gateway.api;

import granary.client.answer.Answer;
import granary.gateway.http.ApiCall;
import granary.gateway.http.IdempotencyKey;
import granary.gateway.http.Json;
import granary.gateway.http.MemoryCosts;
import granary.gateway.http.Problem;
import granary.gateway.http.Unpaid;
import granary.gateway.keys.KeyJson;
import granary.gateway.keys.KeyOutcome;
import granary.gateway.keys.RequestState;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.TransactionKey;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import tools.jackson.databind.node.ObjectNode;

/** Tells a caller what became of a key. Keys are shared by all tokens, so the transactions may be another caller's. */
record KeyReport(GatewayServices services, ApiCall call, KeyVoucher voucher) {
    private static final int CHECKED_AT_ONCE = 256;

    KeyReport(GatewayServices services, ApiCall call, Supplier<IdempotencyKey> key) {
        this(services, call, new KeyVoucher(services, call, key));
    }

    /** Answers a request with one transaction. */
    void answerPayment(KeyOutcome outcome) throws InterruptedException, TimeoutException {
        Map<TransactionKey, Receipts.Proven> proofs = show(List.of(outcome), true);
        call.count(KeyJson.wordFor(outcome));
        switch (outcome) {
            case KeyOutcome.Unknown _ -> answerUnknown(withProof(outcome, proofs));
            case KeyOutcome.Withheld withheld ->
                throw (withheld.reason() == KeyOutcome.Reason.CANCELLED
                                ? Problem.CANCELLED.because("the key was cancelled before it was used")
                                : Problem.EXPIRED.because("nothing had run by the request's not_after"))
                        .provenBy(Unpaid.by(withheld.note()))
                        .with("result", voucher.addTo(KeyJson.brief(withheld), outcome));
            case KeyOutcome.Ran _, KeyOutcome.Expired _ -> {
                Receipts.Proven proven = proofOf(outcome, proofs);
                ObjectNode json =
                        OutcomeJson.withReceipt(call, proven.answer(), proven.transaction(), services.epoch());
                OutcomeJson.report(call, proven.answer(), voucher.addTo(json, outcome));
            }
        }
    }

    void answerBulk(RequestState state, boolean withProofs) throws InterruptedException, TimeoutException {
        List<KeyOutcome> outcomes = state.outcomes();
        Map<TransactionKey, Receipts.Proven> proofs = show(state, withProofs);
        outcomes.forEach(outcome -> call.count(KeyJson.wordFor(outcome)));
        ObjectNode json = KeyJson.bulk(outcomes, each -> withProofs ? withProof(each, proofs) : brief(each, proofs));
        if (outcomes.stream().anyMatch(KeyOutcome.Unknown.class::isInstance)) {
            answerUnknown(json);
        } else {
            call.answer(json);
        }
    }

    /** Describes a key that is used, and throws for any other. */
    ObjectNode describe(RequestState state) throws InterruptedException, TimeoutException {
        return switch (state) {
            case RequestState.Unused(long height) ->
                throw Problem.NOT_FOUND
                        .because("the key was unused at height %d. A request that is on its way may still use it"
                                .formatted(height))
                        .with("height", Json.object().numberNode(height));
            case RequestState.Traced(Optional<TransactionKey> transaction) -> {
                transaction.ifPresent(ran -> call.grant().requireAccount(ran.origin()));
                throw transaction
                        .map(TracedRequests::forgotten)
                        .orElseGet(
                                () -> Problem.KEY_FORGOTTEN.because(
                                        "this key names an id from the time of release 0.2, and no journal had its request."
                                                + " Send that very request to get its outcome, or look for the id in the feed"));
            }
            case RequestState.Bulk bulk -> {
                call.share().hold(MemoryCosts.ENTRY_BYTES * bulk.outcomes().size());
                var _ = show(bulk, false);
                yield KeyJson.ofBulk(bulk.outcomes());
            }
            case RequestState.Single(KeyOutcome outcome) -> {
                Map<TransactionKey, Receipts.Proven> proofs = show(List.of(outcome), true);
                ObjectNode json = outcome.key().isEmpty()
                        ? KeyJson.brief(outcome)
                        : OutcomeJson.withReceipt(
                                call,
                                proofOf(outcome, proofs).answer(),
                                proofOf(outcome, proofs).transaction(),
                                services.epoch());
                yield voucher.addTo(json, outcome);
            }
        };
    }

    private Map<TransactionKey, Receipts.Proven> show(RequestState state, boolean withProofs)
            throws InterruptedException, TimeoutException {
        if (state instanceof RequestState.Bulk bulk && new PaymentGate(services, call).requireMaySee(bulk.opening())) {
            for (List<KeyOutcome> some : bulk.outcomes().stream()
                    .gather(Gatherers.windowFixed(CHECKED_AT_ONCE))
                    .toList()) {
                var _ = show(some, true);
            }
        }
        return show(state.outcomes(), withProofs);
    }

    /** Checks the token, raises the floor, and returns the proofs. Only its proof tells whether a conflict was ordered. */
    private Map<TransactionKey, Receipts.Proven> show(List<KeyOutcome> outcomes, boolean withProofs)
            throws InterruptedException, TimeoutException {
        outcomes.forEach(outcome -> outcome.key().ifPresent(key -> call.grant().requireAccount(key.origin())));
        Map<TransactionKey, Receipts.Proven> proofs = services.receipts()
                .of(
                        outcomes.stream()
                                .filter(outcome -> withProofs
                                        || (outcome instanceof KeyOutcome.Ran ran && ran.outcome() == Outcome.CONFLICT))
                                .toList(),
                        call::timeLeft);
        // What this request has sent itself, the gate has admitted.
        new PaymentGate(services, call)
                .requireMaySee(outcomes.stream()
                        .filter(outcome -> outcome instanceof KeyOutcome.Ran ran
                                && ran.own().isEmpty())
                        .flatMap(outcome ->
                                outcome.key().map(proofs::get).flatMap(Receipts.Proven::transaction).stream())
                        .toList());
        return proofs;
    }

    private void answerUnknown(ObjectNode json) {
        call.idempotencyKey()
                .parsed()
                .map(key -> URLEncoder.encode(key, StandardCharsets.UTF_8).replace("+", "%20"))
                .map(key -> (key.matches("\\.\\.?") ? "/v1/keys?key=" : "/v1/keys/") + key)
                .ifPresent(path -> call.context().header("Location", path));
        call.answerUnknown(json);
    }

    private static ObjectNode brief(KeyOutcome outcome, Map<TransactionKey, Receipts.Proven> proofs) {
        return outcome.key()
                .map(proofs::get)
                .map(proven -> OutcomeJson.brief(proven.answer()))
                .orElseGet(() -> KeyJson.brief(outcome));
    }

    private static ObjectNode withProof(KeyOutcome outcome, Map<TransactionKey, Receipts.Proven> proofs) {
        if (outcome instanceof KeyOutcome.Unknown(var attempt) && attempt.isPresent()) {
            return OutcomeJson.proven(new Answer.Unknown(attempt.get().key()), attempt);
        }
        return outcome.key()
                .map(proofs::get)
                .map(proven -> OutcomeJson.proven(proven.answer(), proven.transaction()))
                .orElseGet(() -> KeyJson.brief(outcome));
    }

    private static Receipts.Proven proofOf(KeyOutcome outcome, Map<TransactionKey, Receipts.Proven> proofs) {
        return Objects.requireNonNull(proofs.get(outcome.key().orElseThrow()));
    }
}
