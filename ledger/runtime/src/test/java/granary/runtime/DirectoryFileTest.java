package granary.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** B3354. Root writes this file for a node that runs as another user. */
class DirectoryFileTest {
    static void main(String[] args) {
        Path file = Path.of(args[0]);
        try (var network = new Loopback(file.getParent(), genesis -> genesis)) {
            DirectoryFile.write(file, DirectorySource.of(network.genesis).directory());
        }
    }

    @Test
    void anybodyCanReadItWhateverTheWritersUmask(@TempDir Path folder) throws Exception {
        Path file = folder.resolve("directory");
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();

        Process writer = new ProcessBuilder(
                        "sh",
                        "-c",
                        "umask 077 && exec \"$@\"",
                        "sh",
                        java,
                        "-cp",
                        System.getProperty("java.class.path"),
                        getClass().getName(),
                        file.toString())
                .redirectErrorStream(true)
                .start();
        String output = String.join("\n", writer.inputReader().readAllLines());

        assertThat(writer.waitFor()).as(output).isZero();
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                .isEqualTo("rw-r--r--");
    }
}
