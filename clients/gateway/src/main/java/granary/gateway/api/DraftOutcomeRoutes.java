package granary.gateway.api;

import granary.client.answer.Answer;
import granary.client.answer.RecordReading;
import granary.client.sign.Wallet;
import granary.client.trade.CallOff;
import granary.client.trade.Draft;
import granary.client.trade.DraftOutcome;
import granary.client.trade.DraftSettler;
import granary.client.trade.TradeException;
import granary.gateway.access.TokenGrant;
import granary.gateway.http.ApiCall;
import granary.gateway.http.ErrorMapper;
import granary.gateway.http.Json;
import granary.gateway.http.Problem;
import granary.gateway.http.RequestAdmission;
import granary.gateway.http.RequestClass;
import granary.gateway.http.RetryAdvice;
import granary.gateway.http.RouteGroup;
import granary.gateway.http.Unpaid;
import granary.protocol.crypto.Hash;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RecordProof;
import granary.protocol.register.RegisterRecord;
import granary.protocol.register.TicketUse;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.Origins;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionKey;
import io.javalin.config.RoutesConfig;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.node.ObjectNode;

/** The HTTP routes that submit a draft, look up what became of it, and call it off. Each may be repeated at any gateway. */
public record DraftOutcomeRoutes(GatewayServices services, Wallet wallet) implements RouteGroup {
    @Override
    public void addTo(RoutesConfig routes, RequestAdmission admission) {
        routes.post("/v1/drafts/submit", admission.admit(RequestClass.CARRYING_DRAFTS, this::submit, "wait"));
        routes.post("/v1/drafts/outcome", admission.admit(RequestClass.DRAFTING, this::outcome, "wait"));
        routes.post("/v1/drafts/cancel", admission.admit(RequestClass.SIGNING_DRAFTS, this::cancel, "wait"));
        routes.get("/v1/tickets/{name}", admission.admit(RequestClass.READING, this::ticket, "floor", "wait"));
    }

    private void submit(ApiCall call) {
        Draft draft = draftIn(call);
        var _ = draft.transaction(draft.key());
        DraftOutcome outcome = settlerFor(call).submit(draft, call.timeLeft());
        call.count(outcome.toString());
        ObjectNode json = shown(call, draft, outcome);
        switch (outcome) {
            case DraftOutcome.Ran(Answer.Saved answer) ->
                OutcomeJson.report(call, answer, signed(draft, answer), services.epoch());
            case DraftOutcome.CalledOff _ ->
                throw Problem.CANCELLED
                        .because("a party has called the draft off")
                        .provenBy(Unpaid.by(outcome))
                        .with("result", json);
            case DraftOutcome.Lapsed _ ->
                throw Problem.EXPIRED
                        .because("the draft did not run by its deadline")
                        .provenBy(Unpaid.by(outcome))
                        .with("result", json);
            case DraftOutcome.Open _, DraftOutcome.Unanswered _ -> call.answerUnknown(json);
        }
    }

    private void outcome(ApiCall call) throws InterruptedException {
        Draft draft = draftIn(call);
        services.reads().awaitOwnFloor(call::timeLeft);
        DraftOutcome outcome = settlerFor(call).outcome(draft, call.timeLeft());
        if (outcome instanceof DraftOutcome.Unanswered) {
            call.answerUnknown(shown(call, draft, outcome));
        } else {
            call.answer(shown(call, draft, outcome));
        }
    }

    private void cancel(ApiCall call) {
        Draft draft = draftIn(call);
        CallOff callOff = callOffOf(call, draft);
        CallOff logged = ledgerMillis -> {
            Transaction signed = callOff.signedAt(ledgerMillis);
            call.logSignatures(List.of(signed.key()));
            return signed;
        };
        DraftOutcome outcome = settlerFor(call).callOff(draft, logged, call.timeLeft());
        ObjectNode json = shown(call, draft, outcome);
        if (outcome.isVoid()) {
            call.answer(json);
        } else if (outcome instanceof DraftOutcome.Ran) {
            throw Problem.DRAFT_SETTLED
                    .because("it settled before it could be called off")
                    .with("result", json);
        } else {
            call.answerUnknown(json);
        }
    }

    private CallOff callOffOf(ApiCall call, Draft draft) {
        TokenGrant grant = call.grant();
        try {
            return CallOff.of(
                    draft,
                    services.proofBundle(call),
                    wallet,
                    origin -> origin < Origins.ACCOUNT_LIMIT ? grant.covers(origin) : !grant.isLimited());
        } catch (TradeException e) {
            // Repeating the request will not bring the key, and the draft may still settle.
            throw e.reason() == TradeException.Reason.MISSING_SIGNER
                    ? ErrorMapper.foreseen(e).orElseThrow().advising(RetryAdvice.LOOK_UP)
                    : e;
        }
    }

    private void ticket(ApiCall call) throws InterruptedException {
        var key = new RecordKey.OfTicket(Hash.at(ApiCall.hex32("name", call.path("name")), 0));
        RecordReading<RegisterRecord> reading =
                services.reads().fresh(call, left -> services.client().record(key, left), RecordReading::height);
        TicketUse use = reading.proof()
                .record(TicketUse.class)
                .orElseThrow(() -> Problem.NOT_FOUND
                        .because("the ticket is unused, or its deadline has passed")
                        .withAbsence(reading.proof(), call.grant()));
        call.answer(StateRoutes.putProof(Json.putKey(Json.object(), use.user()), reading.seal(), reading.proof()));
    }

    /** What is sent or looked up keeps a watch at the executors, so it takes one of its caller's places. */
    private DraftSettler settlerFor(ApiCall call) {
        return new DraftSettler(new DraftSettler.Answers() {
            @Override
            public CompletableFuture<RecordProof> record(RecordKey key, Duration timeout) {
                return services.client().record(key, timeout).thenApply(RecordReading::proof);
            }

            @Override
            public CompletableFuture<Answer> submit(Transaction transaction, Duration timeout) {
                call.beginSending();
                return services.outcomes()
                        .charge(
                                call,
                                transaction.key(),
                                timeout,
                                () -> services.client().submit(transaction, timeout));
            }

            @Override
            public CompletableFuture<Answer> outcome(TransactionKey key, Duration timeout) {
                return services.outcomes().ask(call, key, timeout);
            }
        });
    }

    private Draft draftIn(ApiCall call) {
        return Draft.read(call.body(List.of("draft")).get("draft"), services.verifier());
    }

    private ObjectNode shown(ApiCall call, Draft draft, DraftOutcome outcome) {
        ObjectNode json = Json.putKey(Json.object(), draft.key()).put("outcome", outcome.toString());
        return switch (outcome) {
            case DraftOutcome.Ran(Answer.Saved answer) -> {
                services.reads().shown(answer.receipt().seal());
                yield OutcomeJson.withReceipt(call, answer, signed(draft, answer), services.epoch());
            }
            case DraftOutcome.CalledOff(TransactionKey by, RecordProof proof) ->
                StateRoutes.putProof(json.put("cancelled_by", Long.toString(by.origin())), proof.seal(), proof);
            case DraftOutcome.Open(RecordProof proof, Optional<Outcome> obstacle) -> {
                obstacle.ifPresent(refusal -> json.put("obstacle", refusal.toString()));
                // That the ticket is unused is proven by the record before it, which may be another customer's.
                StateRoutes.putProof(json, proof.seal(), proof);
                yield call.grant().mayRead(proof) ? json : json.without("proof");
            }
            case DraftOutcome.Lapsed _, DraftOutcome.Unanswered _ -> json;
        };
    }

    /** An early signer's copy lacks the later signatures, and so gives a proof but no receipt file. */
    private static Optional<Transaction> signed(Draft draft, Answer answer) {
        return draft.missing().isEmpty() ? Optional.of(draft.transaction(answer.key())) : Optional.empty();
    }
}
