package granary.localnet;

import granary.protocol.genesis.Pruning;
import granary.protocol.genesis.Volumes;
import granary.runtime.SetupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Reads and writes a local network's {@link NetworkPlan} as {@code plan.json}. */
public final class PlanFile {
    private static final JsonMapper JSON = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(
                    DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES,
                    DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
            .build();

    private PlanFile() {}

    public static void write(NetworkPlan plan, Path file) throws IOException {
        Files.writeString(file, JSON.writeValueAsString(plan) + "\n");
    }

    static NetworkPlan read(Path file) {
        try {
            ObjectNode plan = JSON.readValue(Files.readAllBytes(file), ObjectNode.class);
            // The plans of release 0.2 lack this field.
            if (plan.path("terms") instanceof ObjectNode terms && !terms.has("volume_blocks")) {
                terms.put("volume_blocks", Volumes.STANDARD.blocks());
            }
            // Those of releases before 0.5 lack this one.
            if (plan.path("terms") instanceof ObjectNode terms && !terms.has("pruning")) {
                terms.set("pruning", JSON.valueToTree(Pruning.NONE));
            }
            return JSON.treeToValue(plan, NetworkPlan.class);
        } catch (IOException e) {
            throw new SetupException("cannot read " + file + ": " + e, e);
        } catch (JacksonException e) {
            throw new SetupException(file + " is broken: " + e.getOriginalMessage(), e);
        }
    }
}
