package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.terminal.ExitCode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class SimCommandIT {
    private static final List<String> SIM = List.of("sim", "--seed", "7", "--runs", "10", "--size", "small", "--json");

    /** Identity hashes, and the order of {@code Set.of}, differ from one JVM to the next. A trace must not. */
    @Test
    void oneSeedGivesOneTraceInAnyJvm() throws IOException, InterruptedException {
        JsonNode here = JsonMapper.shared().readTree(runHere());

        assertThat(here.get("runs").asInt()).isEqualTo(10);
        assertThat(here.get("violations").asInt()).isZero();
        assertThat(here.get("trace_hash").asString()).hasSize(16);
        assertThat(JsonMapper.shared().readTree(runInAnotherJvm())).isEqualTo(here);
    }

    private static String runHere() {
        var out = new StringWriter();
        int exitCode = Granary.commandLine().setOut(new PrintWriter(out)).execute(SIM.toArray(String[]::new));
        assertThat(exitCode).isEqualTo(ExitCode.DONE);
        return out.toString();
    }

    private static byte[] runInAnotherJvm() throws IOException, InterruptedException {
        var command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Granary.class.getName()));
        command.addAll(SIM);
        Process process = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        byte[] out = process.getInputStream().readAllBytes();
        assertThat(process.waitFor()).isEqualTo(ExitCode.DONE);
        return out;
    }
}
