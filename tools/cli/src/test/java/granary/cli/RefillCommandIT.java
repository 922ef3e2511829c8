package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.terminal.ExitCode;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Timeout(600)
class RefillCommandIT {
    private static final long BLOCKS = 9000;
    private static final long LEAST_BYTES_PER_BLOCK = 400;

    @Test
    void wipedOrdererWritesAGeneratedChainAgain(@TempDir Path folder) {
        var output = new StringWriter();

        int exitCode = Granary.commandLine()
                .setOut(new PrintWriter(output))
                .execute("bench-refill", "--hours", "0.25", "--dir", folder.toString(), "--json");

        assertThat(exitCode).as("%s", output).isEqualTo(ExitCode.DONE);
        JsonNode report = JsonMapper.shared().readTree(output.toString());
        assertThat(report.get("blocks").asLong()).isEqualTo(BLOCKS);
        assertThat(report.get("metrics").get("disk_losses").asLong()).isEqualTo(1);
        assertThat(report.get("metrics").get("disk.written_bytes").asLong())
                .isGreaterThan(BLOCKS * LEAST_BYTES_PER_BLOCK);
        assertThat(folder).isEmptyDirectory();
    }
}
