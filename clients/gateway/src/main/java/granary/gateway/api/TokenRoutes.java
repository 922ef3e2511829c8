package granary.gateway.api;

import granary.gateway.access.TokenGrant;
import granary.gateway.http.ApiCall;
import granary.gateway.http.Json;
import granary.gateway.http.RequestAdmission;
import granary.gateway.http.RequestClass;
import granary.gateway.http.RouteGroup;
import granary.protocol.register.RecordKey;
import io.javalin.config.RoutesConfig;
import java.util.TreeMap;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The HTTP route that tells a caller what its own token may do, and what is left of its daily limits. */
public record TokenRoutes(GatewayServices services) implements RouteGroup {
    @Override
    public void addTo(RoutesConfig routes, RequestAdmission admission) {
        routes.get("/v1/token", admission.admit(RequestClass.READING, this::token, "floor", "wait"));
    }

    private void token(ApiCall call) throws InterruptedException {
        // This read raises the client's floor to the caller's, for the counters that are read after it.
        var _ = services.reads()
                .fresh(
                        call,
                        left -> services.client().record(new RecordKey.OfBook(services.member()), left),
                        reading -> reading.proof().seal().height());
        TokenGrant grant = call.grant();
        ObjectNode json = Json.object().put("name", call.callerName()).put("member", services.member());
        grant.rights().stream().sorted().map(String::valueOf).forEach(json.putArray("rights")::add);
        grant.accounts().stream().sorted().forEach(json.putArray("accounts")::add);
        ArrayNode ceilings = json.putArray("ceilings");
        new TreeMap<>(grant.ceilings())
                .forEach((asset, most) ->
                        ceilings.addObject().put("asset", asset.toString()).put("limit", most.toPlainString()));
        ArrayNode daily =
                services.dailyLimits(call).standing(services.member(), services.proofBundle(call), grant::mayRead);
        call.answer(json.set("daily", daily));
    }
}
