package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.terminal.ExitCode;
import granary.runtime.NativeLibraries;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The options that {@code scripts/launch} gives a command's JVM. */
class LaunchTest {
    @TempDir
    Path jvmFiles;

    /** A release comes unpacked, so its gateway and its commands run even if the temporary folder is full or noexec. */
    @Test
    void aCommandUsesTheNativeCodeThatIsUnpacked() throws IOException {
        assertThat(optionsOf("gateway")).noneMatch(option -> option.contains("java.library.path"));

        List<String> options = NativeLibraries.unpack(jvmFiles);

        assertThat(optionsOf("gateway")).containsAll(options);
    }

    @Test
    void aCommandUsesTheClassCacheOnceItHasBeenMade() throws IOException {
        Path cache = Files.createFile(jvmFiles.resolve("commands.aot"));
        assertThat(optionsOf("balance")).noneMatch(option -> option.contains("AOTCache"));

        Files.writeString(cache, "classes");

        assertThat(optionsOf("balance")).contains("-XX:AOTCache=" + cache);
    }

    /** An unknown command is printed back. The bytes are made by the shell, since this JVM's own locale may lack them. */
    @ParameterizedTest
    @CsvSource({
        "M\\303\\274ller, '', Müller",
        "M\\303\\274ller, C.UTF-8, Müller",
        "status --dir M\\374ller, '', not in this locale's encoding"
    })
    void withALocaleThatIsNotInstalledAnArgumentIsReadAsUtf8OrRefused(String octal, String lang, String printed)
            throws Exception {
        var launch = new ProcessBuilder(
                "bash",
                "-c",
                "exec bash ../../scripts/launch \"$1\" \"$2\" \"$3\" $(printf \"$0\")",
                octal,
                Path.of(System.getProperty("java.home"), "bin/java").toString(),
                System.getProperty("java.class.path"),
                jvmFiles.toString());
        launch.environment().keySet().removeIf(name -> name.startsWith("LANG") || name.startsWith("LC_"));
        if (!lang.isEmpty()) {
            launch.environment().putAll(Map.of("LANG", lang, "LC_PAPER", "xx_XX.UTF-8"));
        }
        Process command = launch.redirectErrorStream(true).start();

        assertThat(command.getInputStream()).asString(StandardCharsets.UTF_8).contains(printed);
        assertThat(command.waitFor()).isEqualTo(ExitCode.BAD_INPUT);
    }

    /** B2708. With this value the C library translates nothing, whatever the locale. */
    @Test
    void theSystemsErrorsAreNotTranslated() throws IOException {
        Path java = Files.writeString(jvmFiles.resolve("java"), "#!/bin/sh\necho \"$LANGUAGE\"\n");
        assertThat(java.toFile().setExecutable(true)).isTrue();
        var launch =
                new ProcessBuilder("bash", "../../scripts/launch", java.toString(), "", jvmFiles.toString(), "node");
        launch.environment().put("LANGUAGE", "de");

        assertThat(launch.start().getInputStream()).hasContent("C");
    }

    /** By itself such a JVM ends with 1, which says of a payment that it was refused (B127). */
    @Test
    @EnabledOnOs(OS.LINUX)
    void aJvmThatTheSystemRefusesMemoryAborts() throws Exception {
        var line = new ArrayList<>(List.of("bash", "-c", "ulimit -c 0 -d 400000 && exec \"$0\" \"$@\""));
        line.add(Path.of(System.getProperty("java.home"), "bin/java").toString());
        optionsOf("transfer").stream()
                .filter(option -> option.startsWith("-XX:"))
                .forEach(line::add);
        line.addAll(
                List.of("-Xms16m", "-Xmx1g", "-cp", System.getProperty("java.class.path"), Hoarder.class.getName()));
        Process jvm = new ProcessBuilder(line)
                .directory(jvmFiles.toFile())
                .redirectErrorStream(true)
                .start();

        assertThat(jvm.getInputStream()).asString(StandardCharsets.UTF_8).contains("hoarding");
        assertThat(jvm.waitFor()).as("128 and SIGABRT").isEqualTo(134);
    }

    static final class Hoarder {
        private Hoarder() {}

        static void main() {
            System.out.println("hoarding");
            System.out.println(new byte[600][1 << 20].length);
        }
    }

    private List<String> optionsOf(String command) throws IOException {
        Process echo = new ProcessBuilder("bash", "../../scripts/launch", "echo", "a.jar", jvmFiles.toString(), command)
                .start();
        return List.of(echo.inputReader().readAllAsString().split(" ", -1));
    }
}
