package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.terminal.ExitCode;
import granary.testkit.Slow;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The short campaign, on real processes. A failure leaves its record and the nodes' logs in the folder. */
@Timeout(1800)
@Slow(seconds = 200)
class CampaignIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    private final StringWriter output = new StringWriter();

    @Test
    void promisesHoldThroughTheShortCampaignAndItsRecordCanBeJudgedAgain() throws IOException {
        int exitCode = granary("campaign", "--short", "--out", folder.toString());

        assertThat(exitCode).as("%s%nin %s", output, folder).isEqualTo(ExitCode.DONE);
        assertThat(folder.resolve("campaign.md")).content().contains("together-wipe", "kill-everything");
        assertThat(folder.resolve("network")).doesNotExist();
        Path record = folder.resolve("short");
        String transfers = Files.readString(record.resolve("transfers.csv"));
        assertThat(transfers).contains("settled", "refused:insufficient-funds", "refused:conflict");
        assertThat(granary("check", record.toString())).isEqualTo(ExitCode.DONE);

        Files.writeString(
                record.resolve("transfers.csv"), transfers.replaceFirst("settled", "refused:insufficient-funds"));
        assertThat(granary("check", record.toString())).isEqualTo(ExitCode.REFUSED);
    }

    @Test
    void anUnknownScenarioIsRefusedBeforeAnythingStarts() {
        assertThat(granary("campaign", "--only", "flood", "--out", folder.toString()))
                .isEqualTo(ExitCode.BAD_INPUT);
        assertThat(output.toString()).contains("disperser-flood");
        assertThat(folder).isEmptyDirectory();
    }

    private int granary(String... args) {
        return Granary.commandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(output))
                .execute(args);
    }
}
