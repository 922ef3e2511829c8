package granary.localnet;

import granary.runtime.SetupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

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
            return JSON.readValue(Files.readAllBytes(file), NetworkPlan.class);
        } catch (IOException e) {
            throw new SetupException("cannot read " + file + ": " + e, e);
        } catch (JacksonException e) {
            throw new SetupException(file + " is broken: " + e.getOriginalMessage(), e);
        }
    }
}
