package granary.custody;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.crypto.SignerUnavailableException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
@EnabledOnOs(OS.LINUX)
class Pkcs11LibraryTest {
    /** Has the wrapper try a vendor's library that is none, says what is loaded, and ends as a killed process does. */
    static final class Crasher {
        private Crasher() {}

        public static void main(String[] args) throws Exception {
            try {
                var _ = Pkcs11Library.at(Path.of(args[0])).run("the token", Duration.ofMinutes(2), start -> start);
            } catch (SignerUnavailableException _) {
                System.out.println(Files.readString(Path.of("/proc/self/maps")));
            }
            Runtime.getRuntime().halt(0);
        }
    }

    @Test
    void aKilledProcessLeavesNoCopyOfTheWrapper(@TempDir Path dir) throws Exception {
        Path temporary = Files.createDirectory(dir.resolve("tmp"));

        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Djava.io.tmpdir=" + temporary,
                        "-cp",
                        System.getProperty("java.class.path"),
                        Crasher.class.getName(),
                        Files.createFile(dir.resolve("vendor.so")).toString())
                .redirectErrorStream(true)
                .start();

        assertThat(process.inputReader().readAllLines()).anyMatch(line -> line.contains("libpkcs11wrapper"));
        assertThat(process.waitFor()).isZero();
        assertThat(temporary).isEmptyDirectory();
    }
}
