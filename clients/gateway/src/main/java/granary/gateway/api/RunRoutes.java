package granary.gateway.api;

import granary.backoffice.runs.PaymentRuns;
import granary.backoffice.runs.RunStatus;
import granary.gateway.http.ApiCall;
import granary.gateway.http.MemoryCosts;
import granary.gateway.http.Problem;
import granary.gateway.http.RequestAdmission;
import granary.gateway.http.RequestClass;
import granary.gateway.http.RouteGroup;
import granary.protocol.keys.KeyLog;
import granary.protocol.transaction.Transaction;
import io.javalin.config.RoutesConfig;
import java.time.Duration;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The HTTP routes that ask about a run of {@code pay}, and cancel one. A run may have any payers, so they need a token for all accounts. */
public final class RunRoutes implements RouteGroup {
    private static final String RUN = "/v1/runs/{name}";

    private final PaymentRuns runs;

    public RunRoutes(GatewayServices services) {
        runs = new PaymentRuns(services.keys().of(KeyLog.RUNS), Duration.ZERO);
    }

    /** Each request looks up every row of its run, so only a few may run at once. */
    @Override
    public void addTo(RoutesConfig routes, RequestAdmission admission) {
        routes.get(RUN, admission.admit(RequestClass.STATEMENTS, this::status, "wait"));
        routes.delete(RUN, admission.admit(RequestClass.BULK, this::cancel, "wait"));
    }

    private void status(ApiCall call) {
        call.grant().requireEveryAccount();
        RunStatus status = runs.within(call.timeLeft()).status(call.path("name", PaymentRuns::requireName));
        JsonNode json = toJson(status);
        if (status.state() == RunStatus.State.UNUSED) {
            throw Problem.NOT_FOUND.because("no run has this name").with("height", json.get("height"));
        }
        call.answer(json);
    }

    private void cancel(ApiCall call) {
        call.grant().requireEveryAccount();
        call.share().hold(MemoryCosts.ofPayments(PaymentRuns.CANCELLED_AT_ONCE, 0));
        RunStatus status = runs.within(call.timeLeft()).cancel(call.path("name", PaymentRuns::requireName), notes -> {
            call.logSignatures(notes.stream().map(Transaction::key).toList());
        });
        JsonNode json = toJson(status);
        if (status.hadFinished()) {
            throw Problem.KEY_USED.because("the run had nothing left to pay").with("run", json);
        }
        call.answer(json);
    }

    private static JsonNode toJson(RunStatus status) {
        return JsonMapper.shared().valueToTree(status.fields());
    }
}
