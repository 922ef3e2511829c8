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
    private static final String KEY = "key";

    private record TokenCanceller(ApiCall call, PaymentGate gate) implements RequestKeys.Canceller {
        @Override
        public void requireMayCancel(BulkOpening bulk) {
            gate.requireMayCancel(bulk);
            call.share().hold(MemoryCosts.ofPayments(bulk.count(), 0));
        }

        @Override
        public void signed(List<Transaction> notes) {
            call.logSignatures(notes.stream().map(Transaction::key).toList());
        }
    }

    @Override
    public void addTo(RoutesConfig routes, RequestAdmission admission) {
        for (String path : List.of("/v1/keys/<key>", "/v1/keys")) {
            routes.get(
                    path,
                    admission.admit(
                            RequestClass.READING, this::status, KEY, "wait", ApiCall.HANDOVERS, KeyVoucher.PARAMETER));
            routes.delete(
                    path, admission.admitAnySigner(RequestClass.SIGNING, this::cancel, KEY, "wait", ApiCall.HANDOVERS));
        }
    }

    /** Clients and proxies take "." and ".." in a path for folders, however they are encoded, so the query can have the key. */
    private static IdempotencyKey keyOf(ApiCall call) {
        if (call.query(KEY).isPresent() == call.context().pathParamMap().containsKey(KEY)) {
            throw Problem.BAD_REQUEST.because("give the key either in the path, or as the parameter 'key'");
        }
        return IdempotencyKey.of(call.query(KEY).orElseGet(() -> call.nameInPath(KEY)));
    }

    private void status(ApiCall call) throws InterruptedException, TimeoutException {
        IdempotencyKey key = keyOf(call);
        services.reads().awaitOwnFloor(call::timeLeft);
        call.answer(new KeyReport(services, call, () -> key)
                .describe(services.requestKeys().status(key, call::timeLeft)));
    }

    private void cancel(ApiCall call) throws InterruptedException, TimeoutException {
        IdempotencyKey key = keyOf(call);
        RequestState state = services.requestKeys()
                .cancel(key, call::timeLeft, new TokenCanceller(call, new PaymentGate(services, call)));
        ObjectNode json = new KeyReport(services, call, () -> key).describe(state);
        if (!state.isSpentUnrun()) {
            throw Problem.KEY_USED
                    .because("something had run under this key. 'result' says what, and nothing more will")
                    .with("result", json);
        }
        call.answer(json);
    }
}
