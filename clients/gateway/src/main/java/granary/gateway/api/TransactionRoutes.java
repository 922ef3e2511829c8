package granary.gateway.api;

import granary.client.answer.Answer;
import granary.gateway.http.ApiCall;
import granary.gateway.http.Problem;
import granary.gateway.http.RequestAdmission;
import granary.gateway.http.RequestClass;
import granary.gateway.http.RouteGroup;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionId;
import granary.protocol.transaction.TransactionKey;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verdict;
import io.javalin.config.RoutesConfig;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The HTTP routes that submit a transaction that somebody else has signed, and look up an outcome. Such a transaction
 * brings its own id, so it needs no idempotency key.
 */
public record TransactionRoutes(GatewayServices services) implements RouteGroup {
    @Override
    public void addTo(RoutesConfig routes, RequestAdmission admission) {
        routes.post(
                "/v1/transactions", admission.admit(RequestClass.CARRYING, this::submit, "wait", ApiCall.HANDOVERS));
        routes.get(
                "/v1/transactions/{origin}/{id}/{bodyHash}",
                admission.admit(RequestClass.READING, this::outcome, "floor", "wait"));
    }

    private void submit(ApiCall call) {
        Transaction transaction = verified(call.body(List.of("transaction")).text("transaction"));
        call.beginSending();
        Answer answer = shown(services.outcomes()
                .charge(
                        call,
                        transaction.key(),
                        call.timeLeft(),
                        () -> services.client().submit(transaction, call.timeLeft())));
        call.count(answer);
        OutcomeJson.report(call, answer, Optional.of(transaction), services.epoch());
    }

    /** An outcome is final, so it is as true at the caller's floor as at any other height. */
    private void outcome(ApiCall call) {
        TransactionKey key = keyIn(call);
        Answer answer = shown(services.outcomes().ask(call, key, call.timeLeft()));
        if (answer instanceof Answer.Unknown) {
            call.answerUnknown(OutcomeJson.brief(answer));
        } else {
            call.answer(OutcomeJson.proven(answer));
        }
    }

    private Answer shown(CompletableFuture<Answer> question) {
        Answer answer = question.join();
        if (answer instanceof Answer.Saved saved) {
            services.reads().shown(saved.receipt().seal());
        }
        return answer;
    }

    /** Reads a transaction's key from the path parameters {@code origin}, {@code id} and {@code bodyHash}. */
    public static TransactionKey keyIn(ApiCall call) {
        try {
            return new TransactionKey(
                    Long.parseLong(call.path("origin")),
                    call.path("id", TransactionId::parse),
                    Hash.at(ApiCall.hex32("bodyHash", call.path("bodyHash")), 0));
        } catch (NumberFormatException e) {
            throw Problem.BAD_REQUEST.because("'origin' must be a whole number");
        }
    }

    /** Verifies the signatures here, because a disperser blames a forgery on the member whose gateway sent it. */
    private Transaction verified(String base64) {
        try {
            Bytes bytes = Bytes.wrap(Base64.getDecoder().decode(base64));
            Verdict<Transaction> verdict =
                    services.verifier().batches().transactions(List.of(bytes)).getFirst();
            if (verdict instanceof Rejected<Transaction>(Fault fault) && fault == Fault.INACTIVE_VERSION) {
                throw Problem.INACTIVE_VERSION.because(fault.explanation());
            }
            return verdict.orThrow().value();
        } catch (MalformedException e) {
            throw Problem.BAD_TRANSACTION.because("'transaction' cannot be used: " + e.getMessage());
        } catch (IllegalArgumentException _) {
            throw Problem.BAD_TRANSACTION.because("'transaction' must be base64");
        }
    }
}
