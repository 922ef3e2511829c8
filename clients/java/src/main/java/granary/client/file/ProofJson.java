package granary.client.file;

import granary.protocol.codec.JsonErrors;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.MalformedException;
import granary.protocol.genesis.Epoch;
import granary.protocol.verify.MissingHandoverException;
import granary.protocol.verify.Verifier;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.function.BiFunction;
import java.util.function.Function;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Writes and verifies the JSON files that carry a proof. Only the field {@code proof} is trusted, once it is verified.
 * The other fields are for people: they are written again from the proof and must come out the same, so none can
 * mislead.
 */
final class ProofJson {
    /** A statement's proof is one string, as long as the statement. */
    private static final StreamReadConstraints ANY_LENGTH =
            StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build();

    private static final JsonMapper JSON = JsonMapper.builder(
                    JsonFactory.builder().streamReadConstraints(ANY_LENGTH).build())
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    private ProofJson() {}

    static ObjectNode begin(String format, Epoch epoch) {
        return JSON.createObjectNode()
                .put("format", format)
                .put("network", epoch.network().toString());
    }

    /** Returns the object's own field {@code format}, or an empty text. It reads no further than that field. */
    static String formatOf(String json) {
        try (JsonParser parser = JSON.createParser(json)) {
            if (parser.nextToken() == JsonToken.START_OBJECT) {
                for (String name = parser.nextName(); name != null; name = parser.nextName()) {
                    if (parser.nextToken() == JsonToken.VALUE_STRING && name.equals("format")) {
                        return parser.getString();
                    }
                    parser.skipChildren();
                }
            }
            return "";
        } catch (JacksonException _) {
            return "";
        }
    }

    /** @param verify reads and checks the proof, and throws {@link MalformedException} unless it holds */
    static <T extends ProofFile> FileVerdict<T> check(
            String json, String format, Verifier known, BiFunction<JsonNode, Verifier, T> verify) {
        JsonNode shown = parse(json);
        try {
            requireKind(shown, format, known.epoch());
            Verifier verifier = HandoverFile.follow(shown.path("proof").path(HandoverFile.FIELD), known);
            T file = verify.apply(shown.path("proof"), verifier);
            compare("", withoutHandovers(shown), withoutHandovers(parse(file.toJson(verifier.epoch()))));
            return new FileVerdict.Genuine<>(file);
        } catch (MissingHandoverException _) {
            return new FileVerdict.LacksHandover<>();
        } catch (MalformedException e) {
            return new FileVerdict.NotGenuine<>(String.valueOf(e.getMessage()));
        }
    }

    static void requireKind(JsonNode file, String format, Epoch epoch) {
        MalformedException.require(format.equals(text(file, "format")), "the format is not " + format);
        MalformedException.require(
                epoch.network().toString().equals(text(file, "network")), "it names another network");
    }

    /** The reader's own handover of an epoch may have other signers than the file's. */
    private static JsonNode withoutHandovers(JsonNode file) {
        if (file.path("proof") instanceof ObjectNode proof) {
            proof.remove(HandoverFile.FIELD);
        }
        return file;
    }

    private static void compare(String prefix, JsonNode shown, JsonNode proven) {
        var names = new LinkedHashSet<>(proven.propertyNames());
        names.addAll(shown.propertyNames());
        for (String name : names) {
            String field = "\"" + prefix + name + "\"";
            MalformedException.require(shown.has(name), field + " is missing");
            MalformedException.require(proven.has(name), field + " is not something that the proof shows");
            compareValues(prefix + name, shown.get(name), proven.get(name));
        }
    }

    private static void compareValues(String name, JsonNode shown, JsonNode proven) {
        if (proven.isObject() && shown.isObject()) {
            compare(name + ".", shown, proven);
        } else if (proven.isArray() && shown.isArray()) {
            MalformedException.require(
                    shown.size() == proven.size(),
                    "\"%s\" has %d items, but the proof shows %d".formatted(name, shown.size(), proven.size()));
            for (int item = 0; item < proven.size(); item++) {
                compareValues(name + "[" + item + "]", shown.get(item), proven.get(item));
            }
        } else if (!shown.equals(proven)) {
            throw new MalformedException("\"%s\" is %.200s, but the proof shows %.200s".formatted(name, shown, proven));
        }
    }

    static JsonNode parse(String json) {
        try {
            JsonNode parsed = JSON.readTree(json);
            MalformedException.require(parsed.isObject(), "it is not a JSON object");
            return parsed;
        } catch (JacksonException e) {
            throw new MalformedException("it is not JSON: " + JsonErrors.describe(e));
        }
    }

    static <T> T decode(JsonNode proof, String name, Function<LayoutReader, T> read) {
        byte[] bytes = bytes(proof, name);
        return MalformedException.naming("proof." + name, () -> LayoutReader.decode(bytes, read));
    }

    static byte[] bytes(JsonNode proof, String name) {
        try {
            return HexFormat.of().parseHex(text(proof, name));
        } catch (IllegalArgumentException e) {
            throw new MalformedException("\"proof." + name + "\" is not hexadecimal");
        }
    }

    private static String text(JsonNode parent, String name) {
        MalformedException.require(parent.path(name).isString(), "\"" + name + "\" is missing, or is not a string");
        return parent.path(name).stringValue();
    }
}
