package granary.gateway.api;

import granary.client.answer.Answer;
import granary.client.file.ReceiptFile;
import granary.client.file.RefusalFields;
import granary.gateway.http.ApiCall;
import granary.gateway.http.ErrorCatalogue;
import granary.gateway.http.Json;
import granary.gateway.http.Problem;
import granary.gateway.http.ProblemException;
import granary.gateway.http.Unpaid;
import granary.protocol.genesis.Epoch;
import granary.protocol.state.OutcomeProof;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionKey;
import java.util.List;
import java.util.Optional;
import tools.jackson.databind.node.ObjectNode;

/** Writes a transaction's outcome, with its proof, as the JSON that callers receive. */
final class OutcomeJson {
    private OutcomeJson() {}

    static ObjectNode brief(Answer answer) {
        ObjectNode json = Json.putKey(Json.object(), answer.key()).put("outcome", answer.toString());
        if (answer instanceof Answer.Saved saved) {
            json.put("height", saved.height()).put("position", saved.position());
            json.setAll(RefusalFields.of(saved.proof(), List.of()));
            if (!saved.proof().isOwn()) {
                json.put("displaced", true);
            }
        }
        return json;
    }

    static ObjectNode proven(Answer answer) {
        ObjectNode json = brief(answer);
        return switch (answer) {
            case Answer.Saved saved -> putProof(json, saved.proof());
            case Answer.Expired expired -> json.put("absence", Json.base64(expired.executors()));
            case Answer.Unknown _, Answer.Invalid _ -> json;
        };
    }

    /** A transaction that was never ordered may be kept nowhere. */
    static ObjectNode proven(Answer answer, Optional<Transaction> transaction) {
        ObjectNode json = proven(answer);
        transaction.ifPresent(
                known -> json.put("transaction", Json.base64(known.bytes().array())));
        if (answer instanceof Answer.Refused refused && transaction.isPresent()) {
            json.setAll(
                    RefusalFields.of(refused.proof(), transaction.get().body().operations()));
        }
        return json;
    }

    static ObjectNode withReceipt(ApiCall call, Answer answer, Optional<Transaction> transaction, Epoch epoch) {
        ObjectNode json = proven(answer, transaction);
        if (answer instanceof Answer.Saved saved && transaction.isPresent()) {
            json.set("receipt", new ReceiptFile(transaction.get(), saved.proof()).toTree(call.carriedUpTo(epoch)));
            if (answer instanceof Answer.Settled) {
                putOpenedAccounts(json, transaction.get());
            }
        }
        return json;
    }

    /** Answers a request that has sent this transaction. */
    static void report(ApiCall call, Answer answer, Optional<Transaction> transaction, Epoch epoch) {
        report(call, answer, withReceipt(call, answer, transaction, epoch));
    }

    static void report(ApiCall call, Answer answer, ObjectNode json) {
        switch (answer) {
            case Answer.Settled _ -> call.answer(json);
            case Answer.Unknown(TransactionKey key) -> {
                call.context()
                        .header("Location", "/v1/transactions/" + key.origin() + "/" + key.id() + "/" + key.bodyHash());
                call.answerUnknown(json);
            }
            case Answer.Refused refused -> {
                ProblemException problem = new ProblemException(
                                ErrorCatalogue.refusal(refused.outcome()), detailOf(refused))
                        .with("result", json);
                throw Unpaid.by(refused).map(problem::provenBy).orElse(problem);
            }
            case Answer.Expired expired ->
                throw Problem.EXPIRED
                        .because("the executors have signed that it never ran")
                        .provenBy(Unpaid.by(expired))
                        .with("result", json);
            case Answer.Invalid invalid ->
                throw Problem.BAD_TRANSACTION.because(invalid.fault().explanation());
        }
    }

    private static void putOpenedAccounts(ObjectNode json, Transaction transaction) {
        for (Operation operation : transaction.body().operations()) {
            if (operation instanceof Operation.OpenAccount opening) {
                json.withArrayProperty("accounts").add(opening.account());
            }
        }
    }

    private static ObjectNode putProof(ObjectNode json, OutcomeProof proof) {
        json.put("time", Json.time(proof.receipt().block().record().timeMillis()))
                .put("proof", Json.base64(proof.receipt()));
        proof.displacement().ifPresent(executors -> json.put("displacement", Json.base64(executors)));
        return json;
    }

    private static String detailOf(Answer.Refused refused) {
        return switch (refused.outcome()) {
            case CONFLICT ->
                "another transaction has used this id, and may have made this very payment: find out before you pay again";
            case WRONG_KEY, UNKNOWN_ORIGIN ->
                "this transaction moved nothing. If you chose its id, another may have used that id: find out before you pay again";
            case OVER_LIMIT -> "nothing moved. GET /v1/token says what is left today";
            case WRONG_ASSET ->
                "the accounts hold different assets, and nothing moved. To pay from one bank's money into another's, the gateway's operator adds a route: granary route --help";
            default -> "the ledger refused it, and nothing moved";
        };
    }
}
