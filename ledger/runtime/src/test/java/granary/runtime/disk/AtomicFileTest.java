package granary.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AtomicFileTest {
    @Test
    void aFileSystemWithNoHardLinksGivesANameOnce(@TempDir Path dir) throws IOException {
        try (FileSystem stick = FileSystems.newFileSystem(dir.resolve("stick.zip"), Map.of("create", true))) {
            Path file = stick.getPath("draft");
            Path second = Files.writeString(stick.getPath("second"), "second");

            AtomicFile.nameUnlessTaken(Files.writeString(stick.getPath("first"), "first"), file);

            assertThatThrownBy(() -> AtomicFile.nameUnlessTaken(second, file))
                    .isInstanceOf(FileAlreadyExistsException.class);
            assertThat(file).hasContent("first");
        }
    }
}
