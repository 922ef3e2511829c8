package granary.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.Layer;
import granary.runtime.NativeLibraries;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A process that crashes again and again must not fill the temporary folder with copies of RocksDB's native code. */
@Timeout(180)
@EnabledOnOs(value = OS.LINUX, architectures = "amd64")
class RocksLibraryTest {
    private static final int OPENED = 42;

    @TempDir
    Path dir;

    /** Opens a store, and ends as a killed process does. */
    static final class Crasher {
        private Crasher() {}

        public static void main(String[] args) {
            var _ = DataFolder.hold(Path.of(args[0]), Layer.STORAGE).open();
            Runtime.getRuntime().halt(OPENED);
        }
    }

    @Test
    void aKilledProcessLeavesNoCopy() throws Exception {
        Path temporary = Files.createDirectory(dir.resolve("tmp"));

        crashWith(temporary, List.of());

        assertThat(temporary).isEmptyDirectory();
    }

    @Test
    void codeThatIsUnpackedNeedsNoTemporaryFolder() throws Exception {
        crashWith(dir.resolve("missing"), NativeLibraries.unpack(dir.resolve("jvm")));
    }

    private void crashWith(Path temporary, List<String> flags) throws Exception {
        var words = new ArrayList<>(
                List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()));
        words.addAll(flags);
        words.addAll(List.of("-Djava.io.tmpdir=" + temporary, "-cp", System.getProperty("java.class.path")));
        words.addAll(List.of(
                Crasher.class.getName(),
                Files.createDirectory(dir.resolve("data")).toString()));
        Process process = new ProcessBuilder(words).redirectErrorStream(true).start();
        String output = String.join("\n", process.inputReader().readAllLines());
        assertThat(process.waitFor()).as(output).isEqualTo(OPENED);
    }
}
