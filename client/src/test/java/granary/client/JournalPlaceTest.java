package granary.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.journal.JournalPlace;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JournalPlaceTest {
    @Test
    void aFolderThatWasEnteredByALinkIsKnownByThatLinkToo(@TempDir Path home) throws IOException {
        Path disk = Files.createDirectory(home.toRealPath().resolve("disk"));
        Path link = Files.createSymbolicLink(disk.resolveSibling("bank"), disk);

        assertThat(JournalPlace.pathsTo(Path.of("."), disk, link)).containsExactly(disk, link);
        assertThat(JournalPlace.pathsTo(Path.of("."), disk, home))
                .as("with a stale PWD")
                .containsExactly(disk);
    }

    /** A command has made its folder absolute by then. */
    @Test
    void aFolderAboveTheWorkingOneIsKnownByTheLinkToo(@TempDir Path home) throws IOException {
        Path working = Files.createDirectories(home.toRealPath().resolve("disk/sub"));
        Path disk = working.getParent();
        Path link = Files.createSymbolicLink(disk.resolveSibling("bank"), disk);
        Path inner = Files.createSymbolicLink(disk.resolveSibling("outbox"), working);

        assertThat(JournalPlace.pathsTo(disk, working, link.resolve("sub")))
                .containsExactly(disk, link, link.resolve("sub/.."));
        assertThat(JournalPlace.pathsTo(disk, working, inner))
                .as("by a link to the working folder itself")
                .containsExactly(disk, inner.resolve(".."));
        assertThat(JournalPlace.pathsTo(disk, working, working)).containsExactly(disk);
    }

    @Test
    void aStandInSharesANameThoughOnlyTheFirstTargetLiesBesideTheLink(@TempDir Path home) throws IOException {
        Path link = home.toRealPath().resolve("current");

        Set<Path> first = namesFrom(link, link.resolveSibling("in"));

        assertThat(namesFrom(link, link.resolveSibling("spare/in"))).containsAnyElementsOf(first);
    }

    /** Switches the link, and returns the names of {@code ../folder} for a shell that has entered it. */
    private static Set<Path> namesFrom(Path link, Path target) throws IOException {
        Files.deleteIfExists(link);
        Files.createSymbolicLink(link, Files.createDirectories(target));
        return JournalPlace.pathsTo(Files.createDirectory(target.resolveSibling("folder")), target, link);
    }
}
