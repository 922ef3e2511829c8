package granary.cli.settle;

import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.terminal.UserFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EditLockTest {
    private static final int EDITORS = 3;
    private static final int EDITS = 50;

    /** Counts up the number in a file, once its input has ended. */
    static final class Editor {
        private Editor() {}

        static void main(String[] args) throws IOException {
            Path file = Path.of(args[0]);
            System.out.println("ready");
            var _ = System.in.readAllBytes();
            for (int edit = 0; edit < EDITS; edit++) {
                EditLock.holding(file, () -> {
                    int next = Integer.parseInt(UserFiles.read(file)) + 1;
                    UserFiles.writeOrFail(file, String.valueOf(next));
                    return next;
                });
            }
        }
    }

    @Test
    void processesThatEditOneReadOnlyFileLoseNoEditAndLeaveNoLock(@TempDir Path dir)
            throws IOException, InterruptedException {
        Path file = Files.setPosixFilePermissions(
                Files.writeString(dir.resolve("count"), "0"), PosixFilePermissions.fromString("r--r--r--"));
        var editors = new ArrayList<Process>();
        try {
            while (editors.size() < EDITORS) {
                editors.add(new ProcessBuilder(
                                Path.of(System.getProperty("java.home"), "bin/java")
                                        .toString(),
                                "-cp",
                                System.getProperty("java.class.path"),
                                Editor.class.getName(),
                                file.toString())
                        .redirectError(ProcessBuilder.Redirect.INHERIT)
                        .start());
                assertThat(editors.getLast().inputReader().lines().anyMatch("ready"::equals))
                        .isTrue();
            }
            for (Process editor : editors) {
                editor.getOutputStream().close();
            }
            for (Process editor : editors) {
                assertThat(editor.waitFor()).isZero();
            }
        } finally {
            editors.forEach(Process::destroyForcibly);
        }

        assertThat(file).hasContent(String.valueOf(EDITORS * EDITS));
        assertThat(dir).isDirectoryNotContaining("glob:**.lock");
    }
}
