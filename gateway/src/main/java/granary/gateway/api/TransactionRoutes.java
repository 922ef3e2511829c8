package granary.gateway.api;

import granary.client.Answer;
import granary.gateway.http.Call;
import granary.gateway.http.Door;
import granary.gateway.http.Lane;
import granary.gateway.http.Problem;
import granary.gateway.http.Routes;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.MalformedException;
import granary.protocol.transaction.Transaction;
import io.javalin.config.RoutesConfig;
import java.util.Base64;
import java.util.List;

/** Transactions that somebody else has signed. They bring their own ids, so the journal need not hold them. */
public record TransactionRoutes(Services services) implements Routes {
    @Override
    public void addTo(RoutesConfig routes, Door door) {
        routes.post("/v1/transactions", door.admit(Lane.CARRYING, this::submit, "wait"));
    }

    private void submit(Call call) {
        Transaction transaction = verified(call.body(List.of("transaction")).text("transaction"));
        Answer answer = services.journal()
                .answer(transaction.key())
                .orElseGet(() ->
                        services.client().submit(transaction, call.timeLeft()).join());
        if (answer instanceof Answer.Saved saved) {
            services.reads().shown(saved.receipt().seal().height());
        }
        OutcomeJson.report(call, answer, transaction, services.genesis());
    }

    /** A forgery is stopped here, since dispersers hold it against the member whose gateway sent it. */
    private Transaction verified(String base64) {
        try {
            Bytes bytes = Bytes.wrap(Base64.getDecoder().decode(base64));
            return services.verifier()
                    .batches()
                    .transactions(List.of(bytes))
                    .getFirst()
                    .orThrow()
                    .value();
        } catch (MalformedException | IllegalArgumentException e) {
            throw Problem.BAD_TRANSACTION.because(String.valueOf(e.getMessage()));
        }
    }
}
