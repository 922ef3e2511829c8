package granary.client.trade;

import granary.client.trade.TradeException.Reason;
import granary.protocol.codec.JsonErrors;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.PublicKey;
import granary.protocol.transaction.Origins;
import java.util.Base64;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Reads a JSON object strictly: nothing is coerced, and a field that nobody read is an error, as it may be a typo. */
final class StrictJsonObject {
    private static final JsonMapper JSON = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    private final JsonNode object;
    private final Set<String> unread;

    StrictJsonObject(JsonNode object) {
        if (!object.isObject()) {
            throw Reason.MALFORMED.because("it is not a JSON object");
        }
        this.object = object;
        unread = new LinkedHashSet<>(object.propertyNames());
    }

    static JsonNode parse(String json) {
        try {
            return JSON.readTree(json);
        } catch (JacksonException e) {
            throw Reason.MALFORMED.because("broken JSON " + SafeText.of(JsonErrors.describe(e)));
        }
    }

    boolean has(String name) {
        return object.has(name);
    }

    JsonNode get(String name) {
        if (!object.has(name)) {
            throw Reason.MALFORMED.because("\"" + name + "\" is missing");
        }
        unread.remove(name);
        return object.get(name);
    }

    String text(String name) {
        return text(get(name), name);
    }

    <T> T parsed(String name, Function<String, T> parse) {
        return MalformedException.naming(name, () -> parse.apply(text(name)));
    }

    long account(String name) {
        return number(name, Origins.ACCOUNT_LIMIT - 1);
    }

    int small(String name) {
        return Math.toIntExact(number(name, 0xffff));
    }

    boolean flag(String name) {
        JsonNode value = get(name);
        require(value.isBoolean(), name, "true or false");
        return value.booleanValue();
    }

    List<JsonNode> list(String name) {
        JsonNode value = get(name);
        require(value.isArray(), name, "a list");
        return value.valueStream().toList();
    }

    void requireAllRead() {
        if (!unread.isEmpty()) {
            throw Reason.MALFORMED.because(SafeText.quoted(unread.iterator().next()) + " does not belong here");
        }
    }

    static PublicKey key(JsonNode value, String name) {
        String text = text(value, name);
        require(text.matches("\\p{XDigit}{64}"), name, "64 hexadecimal digits for each key");
        return PublicKey.of(HexFormat.of().parseHex(text));
    }

    static byte[] bytes(JsonNode value, String name) {
        try {
            return Base64.getDecoder().decode(text(value, name));
        } catch (IllegalArgumentException _) {
            throw Reason.MALFORMED.because("\"" + name + "\" must be base64");
        }
    }

    static <T> T decoded(JsonNode value, String name, Function<LayoutReader, T> read) {
        return MalformedException.naming(name, () -> LayoutReader.decode(bytes(value, name), read));
    }

    private long number(String name, long highest) {
        JsonNode value = get(name);
        boolean whole = value.isIntegralNumber() && value.canConvertToLong();
        require(
                whole && value.longValue() >= 0 && value.longValue() <= highest,
                name,
                "a whole number, 0 to " + highest);
        return value.longValue();
    }

    private static String text(JsonNode value, String name) {
        require(value.isString(), name, "a string");
        return value.stringValue();
    }

    private static void require(boolean holds, String name, String kind) {
        if (!holds) {
            throw Reason.MALFORMED.because("\"" + name + "\" must be " + kind);
        }
    }
}
