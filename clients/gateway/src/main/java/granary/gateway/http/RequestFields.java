package granary.gateway.http;

import granary.protocol.codec.MalformedException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;

/**
 * Reads the fields of a caller's JSON object strictly. No field is ignored and no type is converted, because a guess
 * about money is worse than an error.
 */
public final class RequestFields {
    private final JsonNode json;

    public RequestFields(JsonNode json, List<String> known) {
        if (!json.isObject()) {
            throw Problem.BAD_REQUEST.because("expected an object with the fields " + known);
        }
        for (String name : json.propertyNames()) {
            if (!known.contains(name)) {
                throw Problem.BAD_REQUEST.because("there is no field '%s'; the fields are %s".formatted(name, known));
            }
        }
        this.json = json;
    }

    public JsonNode json() {
        return json;
    }

    public boolean has(String name) {
        return json.has(name);
    }

    public JsonNode get(String name) {
        if (!has(name)) {
            throw Problem.BAD_REQUEST.because("the field '" + name + "' is missing");
        }
        return json.get(name);
    }

    public String text(String name) {
        return require(name, JsonNode::isString, "a string").stringValue();
    }

    public Optional<String> optionalText(String name) {
        return has(name) ? Optional.of(text(name)) : Optional.empty();
    }

    public <T> Optional<T> optional(String name, Function<String, T> parse) {
        return MalformedException.naming(name, () -> optionalText(name).map(parse));
    }

    public long number(String name, long limit) {
        Predicate<JsonNode> fits = value -> value.isIntegralNumber()
                && value.canConvertToLong()
                && value.longValue() >= 0
                && value.longValue() < limit;
        return require(name, fits, "a whole number below " + limit + ", without quotes")
                .longValue();
    }

    public JsonNode list(String name) {
        return require(name, value -> value.isArray() && !value.isEmpty(), "a list that is not empty");
    }

    /** Takes an empty list for an absent one, because generated clients send that for a field which was not set. */
    public List<JsonNode> optionalList(String name) {
        return has(name)
                ? require(name, JsonNode::isArray, "a list").valueStream().toList()
                : List.of();
    }

    private JsonNode require(String name, Predicate<JsonNode> test, String form) {
        JsonNode value = get(name);
        if (!test.test(value)) {
            throw Problem.BAD_REQUEST.because("'" + name + "' must be " + form);
        }
        return value;
    }
}
