package granary.gateway.access;

import granary.protocol.codec.MalformedException;
import granary.protocol.transaction.AssetId;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * The stored record of an API token. It has the token's hash, and never the token itself.
 *
 * @param sha256 the hash of the token's text, in hexadecimal
 */
public record IssuedToken(
        String name,
        String sha256,
        TokenGrant grant,
        Instant made,
        Optional<Instant> expires,
        Optional<Instant> revoked) {
    private static final String UNLIMITED = "unlimited";
    private static final String LIMITED = "limited";

    public boolean isValidAt(Instant now) {
        return revoked.isEmpty() && expires.map(now::isBefore).orElse(true);
    }

    public ObjectNode toJson() {
        ObjectNode json =
                JsonNodeFactory.instance.objectNode().put("name", name).put("sha256", sha256);
        grant.rights().stream().sorted().map(Permission::toString).forEach(json.putArray("rights")::add);
        ArrayNode accounts = json.arrayNode();
        grant.accounts().stream().sorted().forEach(accounts::add);
        json.set("accounts", accounts.isEmpty() ? json.stringNode(UNLIMITED) : accounts);
        json.set("ceilings", toJson(grant.ceilings()));
        json.set("daily", toJson(grant.daily()));
        if (!grant.daily().isEmpty()) {
            json.put("zone", grant.zone().getId());
        }
        return json.put(LIMITED, grant.isLimited())
                .put("made", made.toString())
                .put("expires", expires.map(Instant::toString).orElse(null))
                .put("revoked", revoked.map(Instant::toString).orElse(null));
    }

    /** Every field must be there and of its type, so that damage to the file cannot lift a limit. */
    static IssuedToken read(String name, JsonNode json) {
        // Until release 0.5 a token had one of four levels.
        boolean isWithoutRights = json.has("may") && !json.has("rights");
        Map<AssetId, BigDecimal> daily = isWithoutRights ? Map.of() : amounts(json.required("daily"));
        var grant = new TokenGrant(
                (isWithoutRights
                                ? Stream.of(json.get("may"))
                                : json.required("rights").asArray().valueStream())
                        .map(right -> Permission.valueOf(right.stringValue().toUpperCase(Locale.ROOT)))
                        .collect(Collectors.toSet()),
                limit(json.required("accounts")).stream()
                        .flatMap(accounts -> accounts.asArray().valueStream())
                        .map(JsonNode::longValue)
                        .collect(Collectors.toSet()),
                amounts(json.required("ceilings")),
                daily,
                daily.isEmpty()
                        ? ZoneOffset.UTC
                        : ZoneId.of(json.required("zone").stringValue()),
                // Until release 0.6 an expiry made no token a limited one, and a file did not say.
                json.has(LIMITED) && json.get(LIMITED).booleanValue());
        return new IssuedToken(
                name,
                json.required("sha256").stringValue(),
                grant,
                Instant.parse(json.required("made").stringValue()),
                time(json.required("expires")),
                time(json.required("revoked")));
    }

    IssuedToken revokedAt(Instant now) {
        return new IssuedToken(name, sha256, grant, made, expires, revoked.or(() -> Optional.of(now)));
    }

    private static JsonNode toJson(Map<AssetId, BigDecimal> amounts) {
        ObjectNode json = JsonNodeFactory.instance.objectNode();
        new TreeMap<>(amounts).forEach((asset, most) -> json.put(asset.toString(), most.toPlainString()));
        return json.isEmpty() ? json.stringNode(UNLIMITED) : json;
    }

    private static Map<AssetId, BigDecimal> amounts(JsonNode value) {
        return limit(value).stream()
                .flatMap(amounts -> amounts.asObject().propertyStream())
                .collect(Collectors.toMap(
                        each -> AssetId.parse(each.getKey()),
                        each -> new BigDecimal(each.getValue().stringValue())));
    }

    /** The absence of a limit is written out, so that taking the last item from a list cannot lift it. */
    private static Optional<JsonNode> limit(JsonNode value) {
        if (value.isString() && value.stringValue().equals(UNLIMITED)) {
            return Optional.empty();
        }
        MalformedException.require(!value.isEmpty(), "a limit must list something");
        return Optional.of(value);
    }

    private static Optional<Instant> time(JsonNode value) {
        return value.isNull() ? Optional.empty() : Optional.of(Instant.parse(value.stringValue()));
    }
}
