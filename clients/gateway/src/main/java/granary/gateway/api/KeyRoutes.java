package granary.gateway.api;

import granary.gateway.http.ApiCall;
import granary.gateway.http.IdempotencyKey;
import granary.gateway.http.MemoryCosts;
import granary.gateway.http.Problem;
import granary.gateway.http.RequestAdmission;
import granary.gateway.http.RequestClass;
import granary.gateway.http.RouteGroup;
import granary.gateway.keys.BulkOpening;
import granary.gateway.keys.RequestKeys;
import granary.gateway.keys.RequestState;
import granary.protocol.transaction.Transaction;
import io.javalin.config.RoutesConfig;
import java.util.List;
import java.util.concurrent.TimeoutException;
import tools.jackson.databind.node.ObjectNode;

/** The HTTP routes that ask what became of an idempotency key, and cancel one. Neither ever pays. */
public record KeyRoutes(GatewayServices services) implements RouteGroup {
    private record TokenCanceller(ApiCall call) implements RequestKeys.Canceller {
        @Override
        public void requireMayCancel(BulkOpening bulk) {
            if (bulk.payers().isEmpty()) {
                call.grant().requireEveryAccount();
            }
            bulk.payers().forEach(call.grant()::requireAccount);
            call.share().hold(MemoryCosts.ofPayments(bulk.count(), 0));
        }

        @Override
        public void signed(List<Transaction> notes) {
            call.logSignatures(notes.stream().map(Transaction::key).toList());
        }
    }

    @Override
    public void addTo(RoutesConfig routes, RequestAdmission admission) {
        routes.get("/v1/keys/<key>", admission.admit(RequestClass.READING, this::status, "wait", ApiCall.HANDOVERS));
        routes.delete("/v1/keys/<key>", admission.admit(RequestClass.SIGNING, this::cancel, "wait", ApiCall.HANDOVERS));
    }

    private void status(ApiCall call) throws InterruptedException, TimeoutException {
        IdempotencyKey key = IdempotencyKey.of(call.nameInPath("key"));
        services.reads().awaitOwnFloor(call::timeLeft);
        call.answer(
                new KeyReport(services, call).describe(services.requestKeys().status(key, call::timeLeft)));
    }

    private void cancel(ApiCall call) throws InterruptedException, TimeoutException {
        RequestState state = services.requestKeys()
                .cancel(IdempotencyKey.of(call.nameInPath("key")), call::timeLeft, new TokenCanceller(call));
        ObjectNode json = new KeyReport(services, call).describe(state);
        if (!state.isSpentUnrun()) {
            throw Problem.KEY_USED
                    .because("something had run under this key. 'result' says what, and nothing more will")
                    .with("result", json);
        }
        call.answer(json);
    }
}
