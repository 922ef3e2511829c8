package granary.gateway.keys;

import granary.gateway.http.Json;
import granary.protocol.state.Outcome;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Writes the outcomes of a key as JSON, from its log alone, and so without their receipts. */
public final class KeyJson {
    private KeyJson() {}

    public static String wordFor(KeyOutcome outcome) {
        return switch (outcome) {
            case KeyOutcome.Ran ran -> ran.outcome().toString();
            case KeyOutcome.Expired _ -> "expired";
            case KeyOutcome.Unknown _ -> "unknown";
            case KeyOutcome.Withheld withheld ->
                switch (withheld.reason()) {
                    case CANCELLED -> "cancelled";
                    case LAPSED -> "expired";
                    case NO_ROUTE -> "refused:no-route";
                    case MISSING_SIGNER -> Outcome.MISSING_SIGNER.toString();
                };
        };
    }

    public static long heightOf(KeyOutcome outcome) {
        return switch (outcome) {
            case KeyOutcome.Ran ran -> ran.height();
            case KeyOutcome.Withheld withheld -> withheld.height();
            case KeyOutcome.Expired _, KeyOutcome.Unknown _ -> 0;
        };
    }

    public static ObjectNode brief(KeyOutcome outcome) {
        ObjectNode json = Json.object();
        outcome.key().ifPresent(key -> Json.putKey(json, key));
        json.put("outcome", wordFor(outcome));
        if (heightOf(outcome) > 0) {
            json.put("height", heightOf(outcome));
        }
        if (outcome instanceof KeyOutcome.Ran ran) {
            json.put("position", ran.position());
        }
        return json;
    }

    /** Returns a bulk's totals, and under {@code results} each outcome as the function writes it. */
    public static ObjectNode bulk(List<KeyOutcome> outcomes, Function<KeyOutcome, ObjectNode> each) {
        ObjectNode json = Json.object();
        Stream.of("settled", "refused", "expired", "cancelled", "unknown")
                .forEach(kind -> json.put(
                        kind,
                        outcomes.stream()
                                .filter(outcome -> wordFor(outcome).startsWith(kind))
                                .count()));
        if (json.get("cancelled").longValue() == 0) {
            json.remove("cancelled");
        }
        json.put("height", outcomes.stream().mapToLong(KeyJson::heightOf).max().orElse(0));
        ArrayNode results = json.putArray("results");
        outcomes.forEach(outcome -> results.add(each.apply(outcome)));
        return json;
    }

    /** Returns the same, with one word for the whole bulk. */
    public static ObjectNode ofBulk(List<KeyOutcome> outcomes) {
        List<String> words = outcomes.stream().map(KeyJson::wordFor).distinct().toList();
        String word = words.size() == 1 ? words.getFirst() : "mixed";
        return Json.object()
                .put("outcome", words.contains("unknown") ? "unknown" : word)
                .setAll(bulk(outcomes, KeyJson::brief));
    }
}
