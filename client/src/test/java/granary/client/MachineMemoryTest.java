package granary.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import granary.client.journal.MachineMemory;
import granary.protocol.codec.LayoutReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MachineMemoryTest {
    @Test
    void whatRootNotesForAnotherUsersFolderCountsForThatUser(@TempDir Path memory, @TempDir Path dir)
            throws IOException {
        assumeTrue(Files.getAttribute(dir, "unix:uid").equals(0), "only root can give a folder away");
        Files.setAttribute(dir, "unix:uid", 4711);
        var machine = new MachineMemory(1, memory);

        assertThat(machine.note("floor", dir, out -> out.i64(5))).isTrue();

        assertThat(machine.recall("floor", dir, LayoutReader::i64)).contains(5L);
    }
}
