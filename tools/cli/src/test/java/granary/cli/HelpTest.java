package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.terminal.CommonOptions;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class HelpTest {
    @Test
    void everyCommandAndOptionSaysWhatItIsFor() {
        assertThat(all(Granary.commandLine())).allSatisfy(command -> {
            String name = command.getCommandSpec().qualifiedName();
            assertThat(command.getCommandSpec().usageMessage().description())
                    .as(name)
                    .isNotEmpty();
            assertThat(command.getCommandSpec().args())
                    .as(name)
                    .allMatch(arg -> arg.hidden() || arg.description().length > 0);
        });
    }

    @Test
    void everyCommandShowsItsHelpWithoutItsArguments(@TempDir Path dir) {
        assertThat(all(Granary.commandLine())
                        .filter(command ->
                                CommonOptions.of(command.getCommandSpec()).isPresent()))
                .allSatisfy(command -> {
                    String name = command.getCommandSpec().qualifiedName().replaceFirst("^granary", "");
                    Terminal.Ended ended = new Terminal(dir).offline((name + " --help").strip());
                    assertThat(ended.exitCode()).as(name + ended.err()).isZero();
                    assertThat(ended.out()).as(name).contains("Usage");
                });
    }

    @Test
    void bashCompletesCommandsAndTheirOptions(@TempDir Path dir) throws IOException {
        Files.writeString(
                dir.resolve("script"),
                new Terminal(dir).offline("completion").done().get("script").asString());

        assertThat(complete(dir, "granary trade su")).isEqualTo("submit");
        assertThat(complete(dir, "granary hold place --rel")).isEqualTo("--releaser");
    }

    private static String complete(Path dir, String line) throws IOException {
        String script =
                "source ./script; COMP_LINE='%1$s'; COMP_WORDS=(%1$s); COMP_CWORD=%2$d; _complete_granary; echo ${COMPREPLY[@]}"
                        .formatted(line, line.split(" ").length - 1);
        Process bash =
                new ProcessBuilder("bash", "-c", script).directory(dir.toFile()).start();
        return new String(bash.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
    }

    private static Stream<CommandLine> all(CommandLine command) {
        return Stream.concat(
                Stream.of(command), command.getSubcommands().values().stream().flatMap(HelpTest::all));
    }
}
