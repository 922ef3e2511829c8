package granary.cli.pay;

import granary.cli.terminal.ExitCode;
import granary.client.keys.PaymentKeys;
import granary.gateway.http.IdempotencyKey;
import granary.gateway.http.Json;
import granary.gateway.http.ProblemException;
import granary.gateway.keys.BulkOpening;
import granary.gateway.keys.KeyJson;
import granary.gateway.keys.KeyOutcome;
import granary.gateway.keys.RequestKeys;
import granary.gateway.keys.RequestState;
import granary.protocol.keys.KeyLog;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionKey;
import granary.runtime.SetupException;
import java.util.List;
import java.util.Optional;
import tools.jackson.databind.node.ObjectNode;

/** An {@code Idempotency-Key} of the member's gateways. */
final class RequestSubject implements PaymentSubject {
    private final IdempotencyKey key;

    /** Whoever has the member's key may cancel anything. */
    private record Operator(Context context) implements RequestKeys.Canceller {
        @Override
        public void requireMayCancel(BulkOpening bulk) {
            context.common().progress("Cancelling what is left of a bulk of %,d.".formatted(bulk.count()));
        }

        @Override
        public void signed(List<Transaction> notes) {}
    }

    RequestSubject(String text) {
        try {
            key = IdempotencyKey.of(text);
        } catch (ProblemException e) {
            throw new SetupException("--key takes 1 to 255 ASCII characters", e);
        }
    }

    @Override
    public int status(Context context) {
        RequestState state = keysOf(context).status(key, PaymentKeys.within(context.timeout()));
        print(state, context);
        return state instanceof RequestState.Unused ? ExitCode.REFUSED : ExitCode.DONE;
    }

    @Override
    public int cancel(Context context) {
        RequestState state = keysOf(context).cancel(key, PaymentKeys.within(context.timeout()), new Operator(context));
        print(state, context);
        return state.isSpentUnrun() ? ExitCode.DONE : ExitCode.REFUSED;
    }

    private static RequestKeys keysOf(Context context) {
        PaymentKeys log = context.keys(KeyLog.REQUESTS);
        return new RequestKeys(log, log.claimant().secret());
    }

    private static void print(RequestState state, Context context) {
        switch (state) {
            case RequestState.Unused(long height) ->
                context.common()
                        .print(
                                Json.object().put("outcome", "unused").put("height", height),
                                "unused at height %d. A request that is on its way may still use it."
                                        .formatted(height));
            case RequestState.Traced(Optional<TransactionKey> ran)
            when ran.isEmpty() ->
                context.common()
                        .print(
                                Json.object().put("outcome", "forgotten"),
                                "forgotten: the id that it names may have run in release 0.2. Look for it in the feed.");
            case RequestState.Traced(Optional<TransactionKey> ran) -> {
                TransactionKey transaction = ran.orElseThrow();
                context.common()
                        .print(
                                Json.putKey(Json.object(), transaction).put("outcome", "forgotten"),
                                "forgotten: transaction %s of account %d ran under it in release 0.2. Find that in the feed."
                                        .formatted(transaction.id(), transaction.origin()));
            }
            case RequestState.Single(KeyOutcome outcome) ->
                context.common()
                        .print(
                                KeyJson.brief(outcome),
                                KeyJson.wordFor(outcome)
                                        + outcome.key()
                                                .map(ran -> ": transaction " + ran.id())
                                                .orElse("")
                                        + (KeyJson.heightOf(outcome) > 0
                                                ? ", at height " + KeyJson.heightOf(outcome)
                                                : "")
                                        + ".");
            case RequestState.Bulk bulk -> {
                ObjectNode json = KeyJson.ofBulk(bulk.outcomes());
                context.common()
                        .print(
                                json,
                                "A bulk of %,d: %s settled, %s refused, %s expired, %d cancelled, %s unknown."
                                        .formatted(
                                                bulk.outcomes().size(),
                                                json.get("settled"),
                                                json.get("refused"),
                                                json.get("expired"),
                                                json.path("cancelled").asInt(0),
                                                json.get("unknown")));
            }
        }
    }
}
