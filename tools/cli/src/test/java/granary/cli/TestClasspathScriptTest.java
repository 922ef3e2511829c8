package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TestClasspathScriptTest {
    /** B2440. The stand-in for Maven prints what it was given, and fails, so that nothing is built. */
    @Test
    void mavenIsGivenTheProjectsJdkThoughTheCallerNamesNone(@TempDir Path tools) throws IOException {
        Path maven = Files.writeString(tools.resolve("mvn"), "#!/bin/sh\ncat \"$JAVA_HOME/release\"\nexit 1\n");
        Files.setPosixFilePermissions(maven, PosixFilePermissions.fromString("rwx------"));
        var script = new ProcessBuilder("bash", "../../scripts/test-classpath");
        script.environment().remove("JAVA_HOME");
        script.environment()
                .put("PATH", tools + ":" + System.getProperty("java.home") + "/bin:" + System.getenv("PATH"));

        assertThat(script.start().errorReader().readAllAsString()).contains("JAVA_VERSION=\"25");
    }
}
