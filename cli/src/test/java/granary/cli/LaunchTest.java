package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.runtime.NativeLibraries;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

    private List<String> optionsOf(String command) throws IOException {
        Process echo =
                new ProcessBuilder("bash", "../scripts/launch", "echo", "a.jar", jvmFiles.toString(), command).start();
        return List.of(echo.inputReader().readAllAsString().split(" ", -1));
    }
}
