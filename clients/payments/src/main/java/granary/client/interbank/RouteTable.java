package granary.client.interbank;

import granary.protocol.codec.MalformedException;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.TransactionBody;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The routes that a payer can use, of which there is at most one from any asset to any other. */
public record RouteTable(List<Route> all) {
    public RouteTable {
        all = List.copyOf(all);
    }

    static RouteTable parse(String json) {
        JsonNode list = JsonMapper.shared().readTree(json);
        MalformedException.require(list.isArray(), "it is not a list");
        return new RouteTable(list.valueStream().map(RouteTable::route).toList());
    }

    /** Returns what to tell a payer whose payee holds another bank's issue of its currency, when there is no route. */
    public static String advice(AssetId from, AssetId to) {
        return ("there is no route from %s to %s. Ask member %d or member %d for the accounts of one, and run:"
                        + " granary route add --in ACCOUNT --out ACCOUNT")
                .formatted(from, to, from.member(), to.member());
    }

    public Optional<Route> between(AssetId from, AssetId to) {
        return all.stream().filter(route -> joins(route, from, to)).findFirst();
    }

    public Optional<Route> carrying(TransactionBody body) {
        return all.stream().filter(route -> route.carries(body)).findFirst();
    }

    /** Adds the route, in place of any other between the same assets. */
    public RouteTable with(Route route) {
        return new RouteTable(Stream.concat(without(route.from(), route.to()).all().stream(), Stream.of(route))
                .toList());
    }

    public RouteTable without(AssetId from, AssetId to) {
        return new RouteTable(
                all.stream().filter(route -> !joins(route, from, to)).toList());
    }

    public ArrayNode toJson() {
        ArrayNode list = JsonNodeFactory.instance.arrayNode();
        for (Route route : all) {
            ObjectNode json = list.addObject()
                    .put("from", route.from().toString())
                    .put("to", route.to().toString())
                    .put("in", route.in())
                    .put("out", route.out());
            route.gateway().ifPresent(gateway -> {
                json.put("gateway", gateway.url().toString())
                        .put("token_file", gateway.tokenFile().toString());
                gateway.authorityFile().ifPresent(file -> json.put("ca_file", file.toString()));
            });
        }
        return list;
    }

    private static boolean joins(Route route, AssetId from, AssetId to) {
        return route.from().equals(from) && route.to().equals(to);
    }

    private static Route route(JsonNode json) {
        return new Route(
                json.required("in").longValue(),
                AssetId.parse(json.required("from").stringValue()),
                json.required("out").longValue(),
                AssetId.parse(json.required("to").stringValue()),
                json.optional("gateway")
                        .map(url -> new RouteGateway(
                                URI.create(url.stringValue()),
                                Path.of(json.required("token_file").stringValue()),
                                json.optional("ca_file").map(file -> Path.of(file.stringValue())))));
    }
}
