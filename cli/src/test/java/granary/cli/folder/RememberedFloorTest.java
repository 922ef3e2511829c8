package granary.cli.folder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.client.journal.MachineMemory;
import granary.client.journal.NeverPaidFile;
import granary.runtime.SetupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RememberedFloorTest {
    @TempDir
    Path dir;

    @Test
    void keepsTheHighestOfManyAtOnce() {
        assertThat(new RememberedFloor(dir).height()).isZero();

        LongStream.rangeClosed(1, 40).parallel().forEach(i -> new RememberedFloor(dir).raise(41 - i));

        assertThat(new RememberedFloor(dir).height()).isEqualTo(40);
    }

    @Test
    void aRestoredFileDoesNotLowerTheFloor(@TempDir Path backup) throws IOException {
        new RememberedFloor(dir).raise(5);
        Files.copy(dir.resolve("floor"), backup.resolve("floor"));
        new RememberedFloor(dir).raise(9);

        Files.copy(backup.resolve("floor"), dir.resolve("floor"), StandardCopyOption.REPLACE_EXISTING);

        assertThat(new RememberedFloor(dir).height())
                .as("the floor after a restore")
                .isGreaterThanOrEqualTo(9);
    }

    @Test
    void aFileOfWhichTheMachineKnowsNothingIsInDoubtUntilALaterSealIsSeen(@TempDir Path memory) {
        var before = new RememberedFloor(dir, new MachineMemory(1, memory), true);
        before.raise(5);
        assertThat(before.doubtedMillis()).isEmpty();

        var rebooted = new RememberedFloor(dir, new MachineMemory(2, memory), true);
        OptionalLong since = rebooted.doubtedMillis();
        rebooted.raise(6);

        assertThat(rebooted.doubtedMillis()).isPresent().isEqualTo(since);
        rebooted.secure(9);
        assertThat(rebooted.doubtedMillis()).isEmpty();
        assertThat(rebooted.height()).isEqualTo(9);
    }

    /** A folder stands for another user's file, since a command can write neither. */
    @Test
    void whoeverTakesTheNotesPlaceCannotMakeARestoreToBeforeTheFirstFloorPass(@TempDir Path memory) throws IOException {
        var machine = new MachineMemory(1, memory);
        new RememberedFloor(dir, machine, false).raise(0);
        try (Stream<Path> notes = Files.list(memory)) {
            Path note = notes.findAny().orElseThrow();
            Files.delete(note);
            Files.createFile(Files.createDirectory(note).resolve("taken"));
        }
        var word = new NeverPaidFile(dir, machine);
        assertThat(word.declare(Instant.now())).isTrue();
        new RememberedFloor(dir, machine, word.vouchesFor(NeverPaidFile.Use.FLOOR)).raise(5);

        Files.delete(dir.resolve("floor"));

        assertThat(new RememberedFloor(dir, machine, word.vouchesFor(NeverPaidFile.Use.FLOOR)).doubtedMillis())
                .isPresent();
    }

    @Test
    void aMissingFileIsInDoubtUnlessTheFolderIsNew() {
        assertThat(new RememberedFloor(dir).doubtedMillis()).isPresent();
    }

    @Test
    void anotherNetworkInTheSamePlaceHasAFloorOfItsOwn() throws IOException {
        Files.writeString(dir.resolve("genesis.json"), "first");
        new RememberedFloor(dir).raise(9);

        Files.delete(dir.resolve("floor"));
        Files.writeString(dir.resolve("genesis.json"), "second");

        assertThat(new RememberedFloor(dir).height()).isZero();
    }

    @Test
    void damagedFileIsAnErrorAndNotZero() throws IOException {
        Files.writeString(dir.resolve("floor"), "");

        assertThatThrownBy(new RememberedFloor(dir)::height).isInstanceOf(SetupException.class);
    }
}
