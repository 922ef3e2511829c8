package granary.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import granary.gateway.http.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Holds openapi.json to what client generators need. */
class DescriptionShapeTest {
    private static final Pattern WIDE = Pattern.compile(
            ".*/properties/(\\w+_)?(cursor|sequence|height|view|epoch|account|counterparty|amount|entries|bytes|ms)");

    private final JsonNode description;
    private final Map<String, JsonNode> objects = new LinkedHashMap<>();

    DescriptionShapeTest() throws IOException {
        description = Json.tree(Files.readString(Path.of("src/main/resources/granary/gateway/openapi.json")));
        collect("", description);
    }

    @Test
    void everyIntegerStatesItsWidth() {
        assertThat(where((_, node) -> isInteger(node) && !format(node).matches("int32|int64")))
                .as("integers without \"format\": \"int64\" or \"int32\", which generators read into 32 bits")
                .isEmpty();
    }

    @Test
    void numbersThatGrowWithTheLedgerHave64Bits() {
        assertThat(where((path, node) -> format(node).equals("int32")
                        && (WIDE.matcher(path).matches() || node.path("maximum").asLong(0) > Integer.MAX_VALUE)))
                .isEmpty();
    }

    @Test
    void onlyStringsAreConstantsOrEnumerations() {
        assertThat(where((_, node) -> (node.has("const") || node.has("enum"))
                        && !node.path("type").toString().contains("string")))
                .as("for any other type, the generated Java does not compile")
                .isEmpty();
    }

    @Test
    void noSchemaHasTheNameThatIsGeneratedForTheArgumentsOfAnOperation() {
        List<String> generated = description.findValues("operationId").stream()
                .map(id -> id.stringValue().toLowerCase(Locale.ROOT) + "request")
                .toList();

        assertThat(generated).doesNotHaveDuplicates();
        assertThat(description.at("/components/schemas").propertyNames())
                .noneMatch(name -> generated.contains(name.toLowerCase(Locale.ROOT)));
    }

    @Test
    void aListThatMayBeLeftOutMayBeEmpty() {
        assertThat(where((_, node) -> node.path("properties")
                        .propertyStream()
                        .filter(field -> field.getValue().path("minItems").asInt(0) > 0)
                        .anyMatch(field -> node.path("required")
                                .valueStream()
                                .noneMatch(name -> name.stringValue().equals(field.getKey())))))
                .as("generated clients send [] for a list that was not set, so read it with RequestFields.optionalList")
                .isEmpty();
    }

    private List<String> where(BiPredicate<String, JsonNode> test) {
        return objects.entrySet().stream()
                .filter(object -> test.test(object.getKey(), object.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }

    private static boolean isInteger(JsonNode node) {
        JsonNode type = node.path("type");
        return !type.isObject() && type.toString().contains("integer");
    }

    private static String format(JsonNode node) {
        return node.path("format").stringValue("");
    }

    private void collect(String path, JsonNode node) {
        if (node.isObject()) {
            objects.put(path, node);
            node.forEachEntry((name, value) -> collect(path + "/" + name, value));
        } else {
            for (int i = 0; i < node.size(); i++) {
                collect(path + "/" + i, node.get(i));
            }
        }
    }
}
