package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.terminal.ExitCode;
import granary.protocol.genesis.Layer;
import granary.runtime.disk.DataFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class InspectTest {
    @TempDir
    Path dir;

    /** B2068. The data has moved to another disk, and its old folder is still there. */
    @Test
    void aNodesFolderStandsForTheDataThatItsConfigurationNames() throws IOException {
        Files.writeString(dir.resolve("node.toml"), "genesis = 'genesis.json'\nkey = 'node.key'\ndata = 'moved'\n");
        var terminal = new Terminal(dir);
        try (DataFolder left = DataFolder.hold(dir.resolve("data"), Layer.STORAGE)) {
            left.open().close();
        }
        try (DataFolder inUse = DataFolder.hold(dir.resolve("moved"), Layer.STORAGE)) {
            inUse.open().close();
            terminal.offline("inspect ~").wasBadInput("is running");
        }
        Files.writeString(dir.resolve("moved/db/CURRENT"), "damage");

        JsonNode found = terminal.offline("inspect ~").json(ExitCode.REFUSED);

        assertThat(found.get("database").asString()).endsWith("moved/db");
    }
}
