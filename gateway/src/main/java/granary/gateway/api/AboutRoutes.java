package granary.gateway.api;

import granary.client.Reading;
import granary.gateway.http.Call;
import granary.gateway.http.Door;
import granary.gateway.http.ErrorCatalogue;
import granary.gateway.http.Json;
import granary.gateway.http.Lane;
import granary.gateway.http.Routes;
import granary.protocol.state.Seal;
import granary.runtime.metrics.Exposition;
import granary.runtime.metrics.ProcessMetrics;
import io.javalin.config.RoutesConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.SortedMap;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** What the gateway says of itself. */
public record AboutRoutes(Services services, Path genesisFile) implements Routes {
    private static final Duration HEALTH_PATIENCE = Duration.ofSeconds(5);

    @Override
    public void addTo(RoutesConfig routes, Door door) {
        routes.get("/openapi.json", door.admit(Lane.READING, AboutRoutes::description));
        routes.get("/health", door.admit(Lane.READING, this::health));
        routes.get("/metrics", door.admit(Lane.READING, call -> metrics(call, door)));
        routes.get("/v1/genesis", door.admit(Lane.READING, this::genesis));
        routes.get("/v1/errors", door.admit(Lane.READING, AboutRoutes::errors));
    }

    private static void description(Call call) throws IOException {
        try (var file = AboutRoutes.class.getResourceAsStream("/granary/gateway/openapi.json")) {
            call.context().contentType("application/json").result(file.readAllBytes());
        }
    }

    private void health(Call call) throws InterruptedException {
        Seal seal = services.reads()
                .fresh(call, _ -> services.client().read(0, HEALTH_PATIENCE), Reading::height)
                .seal();
        call.answer(Json.object()
                .put("network", services.genesis().network().toString())
                .put("height", seal.height())
                .put("time", Json.time(seal.timeMillis())));
    }

    private void metrics(Call call, Door door) {
        var page = new Exposition()
                .gauge("granary_gateway_free_places", "How many more requests of a kind it would serve at once.");
        door.freePlaces()
                .forEach((lane, free) -> page.sample(free, "lane", lane.name().toLowerCase(Locale.ROOT)));
        page.counter(
                "granary_gateway_client_events_total", "Resends, fail-overs and checks by its client of the ledger.");
        SortedMap<String, Long> figures = services.client().figures();
        figures.subMap("client.", "client/")
                .forEach((name, count) -> page.sample(count, "event", name.substring("client.".length())));
        page.gauge("granary_gateway_links", "Its client's links to nodes that are up.")
                .sample(figures.getOrDefault("links", 0L));
        ProcessMetrics.addTo(page);
        call.context().contentType(Exposition.CONTENT_TYPE).result(page.toString());
    }

    private void genesis(Call call) throws IOException {
        call.context().contentType("application/json").result(Files.readAllBytes(genesisFile));
    }

    private static void errors(Call call) {
        ObjectNode json = Json.object();
        ArrayNode errors = json.putArray("errors");
        ErrorCatalogue.all().forEach(type -> errors.add(type.toJson()));
        call.answer(json);
    }
}
