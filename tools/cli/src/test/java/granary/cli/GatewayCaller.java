package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.networknt.schema.Schema;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import granary.runtime.KeyFile;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Calls a gateway, and holds every answer, and every request that was accepted, against its description. */
final class GatewayCaller implements AutoCloseable {
    private static final JsonMapper JSON = JsonMapper.shared();

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final String url;
    private final String token;
    private final JsonNode description;
    private final Map<JsonNode, Schema> schemas = new ConcurrentHashMap<>();

    record Reply(int status, String text) {
        JsonNode json() {
            return JSON.readTree(text);
        }

        JsonNode ok() {
            assertThat(status).as(text).isEqualTo(200);
            return json();
        }

        JsonNode problem(String code) {
            assertThat(json().path("code").asString()).as(text).isEqualTo(code);
            assertThat(json().get("status").intValue()).isEqualTo(status);
            return json();
        }
    }

    GatewayCaller(String url, Path tokenFile) {
        this(url, HexFormat.of().formatHex(KeyFile.read(tokenFile)));
    }

    GatewayCaller(String url, String token) {
        this.url = url;
        this.token = token;
        description =
                JSON.readTree(http.sendAsync(request("/openapi.json").build(), HttpResponse.BodyHandlers.ofString())
                        .join()
                        .body());
    }

    /** Calls a local network's gateway as its operator. */
    static GatewayCaller of(Path dir) throws IOException {
        return new GatewayCaller(urlOf(dir), dir.resolve("gateway/token"));
    }

    static String urlOf(Path dir) throws IOException {
        return "http://127.0.0.1:"
                + Files.readString(dir.resolve("gateway/port")).strip();
    }

    Reply get(String path) {
        return send(request(path), "").join();
    }

    Reply getWithToken(String path) {
        return send(request(path).header("Authorization", "Bearer " + token), "")
                .join();
    }

    Reply delete(String path) {
        return send(request(path).header("Authorization", "Bearer " + token).DELETE(), "")
                .join();
    }

    /** With no token. In a body, single quotes stand for double ones. */
    Reply post(String path, Object body) {
        return send(request(path), body).join();
    }

    Reply signed(String path, Object body) {
        return signed(path, UUID.randomUUID().toString(), body).join();
    }

    CompletableFuture<Reply> signed(String path, String key, Object body) {
        return send(request(path).header("Authorization", "Bearer " + token).header("Idempotency-Key", key), body);
    }

    CompletableFuture<Reply> payFile(String query, String xml) {
        return send(request("/v1/payment-files" + query).header("Authorization", "Bearer " + token), xml);
    }

    Reply operate(String... operations) {
        return signed("/v1/operations", "{'operations': [" + String.join(", ", operations) + "]}");
    }

    String balance(long account) {
        return get("/v1/accounts/" + account).ok().get("balance").stringValue();
    }

    /** The pages of a stream of events, which stays open until it is closed. */
    Stream<JsonNode> follow(String path, String... headers) {
        var answer = http.sendAsync(request(path).headers(headers).build(), HttpResponse.BodyHandlers.ofLines())
                .join();
        assertThat(answer.headers().firstValue("Content-Type").orElseThrow()).startsWith("text/event-stream");
        return answer.body()
                .filter(line -> line.matches("(id|data): .*"))
                .gather(Gatherers.windowSliding(2))
                .filter(lines -> lines.getLast().startsWith("data: "))
                .map(event -> {
                    JsonNode page = JSON.readTree(event.getLast().substring("data: ".length()));
                    assertThat(event.getFirst())
                            .isEqualTo("id: " + page.get("next_cursor").asString());
                    String schema = path.startsWith("/v1/assets/") ? "AssetPage" : "Page";
                    conforms(page, JSON.createObjectNode().put("$ref", "#/components/schemas/" + schema));
                    return page;
                });
    }

    /** On a busy machine a short wait can end before anything was sent. The answer then says to repeat the request. */
    CompletableFuture<Reply> signedUntilSent(String path, String key, Object body) {
        CompletableFuture<Reply> reply = signed(path, key, body);
        for (int repeat = 0; repeat < 4; repeat++) {
            reply = reply.thenCompose(
                    last -> last.json().path("code").asString().equals("unanswered")
                            ? signed(path, key, body)
                            : CompletableFuture.completedFuture(last));
        }
        return reply;
    }

    /** Returns the page at that path, and all that the Link headers lead to. */
    List<JsonNode> pages(String first) {
        return texts(first).stream().map(JSON::readTree).toList();
    }

    List<String> texts(String first) {
        var pages = new ArrayList<String>();
        for (Optional<String> path = Optional.of(first); path.isPresent(); ) {
            var answer = http.sendAsync(request(path.get()).build(), HttpResponse.BodyHandlers.ofString())
                    .join();
            assertThat(answer.statusCode()).isEqualTo(200);
            pages.add(answer.body());
            path = answer.headers().firstValue("Link").map(link -> link.replaceAll("<(.*)>; rel=\"next\"", "$1"));
        }
        return pages;
    }

    @Override
    public void close() {
        http.shutdownNow();
    }

    private HttpRequest.Builder request(String path) {
        return HttpRequest.newBuilder(URI.create(url + path));
    }

    private CompletableFuture<Reply> send(HttpRequest.Builder request, Object body) {
        String text = body instanceof String quoted ? quoted.replace('\'', '"') : JSON.writeValueAsString(body);
        if (!text.isEmpty()) {
            request.POST(HttpRequest.BodyPublishers.ofString(text));
        }
        return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                .thenApply(answer -> checked(text, answer));
    }

    private Reply checked(String sent, HttpResponse<String> answer) {
        JsonNode operation = operationOf(answer.request());
        JsonNode responses = operation.get("responses");
        JsonNode response =
                responses.get(answer.statusCode() < 300 ? Integer.toString(answer.statusCode()) : "default");
        if (response.has("$ref")) {
            response = description.at(response.get("$ref").stringValue().substring(1));
        }
        String type = answer.headers().firstValue("Content-Type").orElseThrow().replaceFirst(";.*", "");
        assertThat(response.get("content").propertyNames()).contains(type);
        if (type.endsWith("json")) {
            conforms(
                    JSON.readTree(answer.body()),
                    response.get("content").get(type).get("schema"));
        }
        if (answer.statusCode() < 300 && !sent.isEmpty() && type.endsWith("json")) {
            conforms(JSON.readTree(sent), operation.at("/requestBody/content/application~1json/schema"));
        }
        return new Reply(answer.statusCode(), answer.body());
    }

    private JsonNode operationOf(HttpRequest request) {
        return description
                .get("paths")
                .propertyStream()
                .filter(path -> request.uri().getRawPath().matches(path.getKey().replaceAll("\\{\\w+}", "[^/]+")))
                .map(path -> path.getValue().get(request.method().toLowerCase(Locale.ROOT)))
                .findFirst()
                .orElseThrow();
    }

    private void conforms(JsonNode value, JsonNode schema) {
        Schema compiled = schemas.computeIfAbsent(schema, _ -> {
            ObjectNode whole = (ObjectNode) schema.deepCopy();
            whole.set("$defs", description.at("/components/schemas"));
            return SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12)
                    .getSchema(whole.toString().replace("#/components/schemas/", "#/$defs/"));
        });
        assertThat(compiled.validate(value)).isEmpty();
    }
}
