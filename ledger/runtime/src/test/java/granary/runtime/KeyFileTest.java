package granary.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyFileTest {
    @TempDir
    Path dir;

    static void main(String[] arguments) throws IOException {
        KeyFile.create(Path.of(arguments[0]), KeyFile.newSecret());
    }

    /** B2356. A limit on the size of files stands for a full disk. */
    @Test
    void aWriteThatFailsLeavesNoFile() throws IOException, InterruptedException {
        Process writer = new ProcessBuilder(
                        "bash",
                        "-c",
                        "ulimit -f 0; exec \"$0\" \"$@\"",
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:-UsePerfData",
                        "-cp",
                        System.getProperty("java.class.path"),
                        KeyFileTest.class.getName(),
                        dir.resolve("node.key").toString())
                .redirectErrorStream(true)
                .start();

        assertThat(new String(writer.getInputStream().readAllBytes(), UTF_8)).contains("IOException", "KeyFile.create");
        assertThat(writer.waitFor()).isOne();
        assertThat(dir).isEmptyDirectory();
    }

    /** B2710. */
    @Test
    void onlyTheGroupOfAMountedVolumeMayShareAKey() throws IOException {
        Path file = dir.resolve("token");
        byte[] secret = KeyFile.newSecret();
        KeyFile.create(file, secret);
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-rw----"));
        assertThatThrownBy(() -> KeyFile.read(file)).hasMessageContaining("open to others");

        Files.setAttribute(dir, "unix:mode", Integer.parseInt("2775", 8));
        assertThat(KeyFile.read(file)).isEqualTo(secret);

        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-rw-r--"));
        assertThatThrownBy(() -> KeyFile.read(file)).hasMessageContaining("open to others");
    }

    @Test
    void aKeyIsNeverReplaced() throws IOException {
        Path file = dir.resolve("node.key");
        byte[] secret = KeyFile.newSecret();
        KeyFile.create(file, secret);

        assertThatThrownBy(() -> KeyFile.create(file, KeyFile.newSecret()))
                .isInstanceOf(FileAlreadyExistsException.class);

        assertThat(KeyFile.read(file)).isEqualTo(secret);
    }
}
