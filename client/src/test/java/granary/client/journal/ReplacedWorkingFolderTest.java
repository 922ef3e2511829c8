package granary.client.journal;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.crypto.Hash;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each opening is that of {@code --dir ../folder}. A journal that is not trusted recovers before it signs. */
class ReplacedWorkingFolderTest {
    private static final long FIRST = 1;
    private static final long SPARE = 2;

    private final Map<Long, Long> generations = new HashMap<>();
    private MachineMemory machine;
    private Path current;
    private Path spare;

    @BeforeEach
    void makeFolders(@TempDir Path home) throws IOException {
        machine = new MachineMemory(1, Files.createDirectory(home.resolve("memory")));
        current = Files.createDirectory(home.toRealPath().resolve("current"));
        spare = Files.createDirectories(current.resolveSibling("spare/in"));
    }

    @Test
    void aJournalRecoversOnceAfterEachTimeThatASpareStoodInByALink() throws IOException {
        assertThat(isTrusted(FIRST, current)).isTrue();
        for (int time = 0; time < 2; time++) {
            linkToTheSpare();
            assertThat(isTrusted(SPARE, current)).as("the spare, if it is new").isEqualTo(time == 0);
            Files.delete(current);
            Files.createDirectory(current);

            assertThat(isTrusted(FIRST, current)).as("after a stand-in").isFalse();
            assertThat(isTrusted(FIRST, current)).isTrue();
        }
    }

    @Test
    void aUsedSpareRecoversOnceAndBothMayThenServeSideBySide() throws IOException {
        Path other = Files.createDirectory(current.resolveSibling("other"));
        assertThat(List.of(isTrusted(SPARE, spare), isTrusted(FIRST, current))).containsOnly(true);
        linkToTheSpare();

        assertThat(isTrusted(SPARE, current)).as("in another's place").isFalse();
        assertThat(List.of(isTrusted(FIRST, other), isTrusted(SPARE, current), isTrusted(FIRST, other)))
                .containsOnly(true);
    }

    @Test
    void aWorkingFolderThatWasNeverALinkLeavesNoNote() throws IOException {
        assertThat(isTrusted(FIRST, current)).isTrue();
        List<String> notes = machine.namesWith("", current);

        assertThat(isTrusted(FIRST, Files.createDirectory(current.resolveSibling("other"))))
                .isTrue();
        assertThat(machine.namesWith("", current)).hasSize(2).hasSameElementsAs(notes);
    }

    private void linkToTheSpare() throws IOException {
        Files.delete(current);
        Files.createSymbolicLink(current, spare);
    }

    private boolean isTrusted(long journal, Path entered) throws IOException {
        Path working = entered.toRealPath();
        Path dir = Files.createDirectories(working.resolveSibling("folder"));
        boolean placed = new JournalPlace(dir, "pay").takeFor(journal, Hash.ZERO, machine, dir, working, entered);
        Long stored = generations.get(journal);
        var count = new JournalCount(
                machine, journal, placed, dir, stored == null ? OptionalLong.empty() : OptionalLong.of(stored));
        generations.put(journal, count.generation());
        return count.matches();
    }
}
