package granary.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.genesis.NodeId;
import granary.protocol.port.VoteMark;
import granary.protocol.port.VoteMark.Stamp;
import granary.protocol.port.Workers;
import granary.runtime.disk.DiskFailedException;
import granary.runtime.disk.VoteMarkFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class VoteMarkFileTest {
    private static final NodeId ORDERER = NodeId.ordering(2);
    private static final Stamp STAMP = new Stamp(-77, 5);

    @TempDir
    Path home;

    @Test
    void nextProcessFindsTheLastStamp() {
        assertThat(open(mark()).found()).isNull();

        open(mark()).write(STAMP, () -> {});

        assertThat(open(mark()).found()).isEqualTo(STAMP);
    }

    @Test
    void markThatWasRestoredWhileTheMachineRanIsOld() throws IOException {
        mark().write(new Stamp(-77, 4));
        byte[] backup = Files.readAllBytes(file());
        open(mark()).write(STAMP, () -> {});
        byte[] current = Files.readAllBytes(file());

        Files.delete(file());
        Files.write(file(), backup);
        assertThat(open(mark()).found()).isNull();
        assertThat(open(mark()).found()).as("at a second start").isNull();

        Files.write(file(), current);
        assertThat(open(mark()).found()).as("with the right one put back").isEqualTo(STAMP);
    }

    /** After a reboot, a folder stands for another user's file, since the node can write neither. */
    @Test
    void nobodyWhoSawTheMachinesNoteInAnEarlierBootCanTakeItsPlace() throws IOException {
        mark().write(new Stamp(-77, 4));
        byte[] backup = Files.readAllBytes(file());
        Path taken = note();
        Files.delete(taken);
        Files.createDirectory(taken);
        try {
            open(mark()).write(STAMP, () -> {});

            Files.write(file(), backup);

            assertThat(open(mark()).found()).isNull();
        } finally {
            Files.delete(taken);
        }
    }

    /** The same holds for a node that runs on another machine for a while, or in a container. */
    @Test
    void markThatMovedAwayAndCameBackNewerIsNoRestore() throws IOException {
        mark().write(new Stamp(5, 9));
        Path away = Files.createDirectory(home.resolve("away"));
        Files.move(home.resolve("mark"), away.resolve("mark"));
        open(new VoteMarkFile(NodeFiles.voteMarkIn(away, ORDERER), Hash.ZERO)).write(STAMP, () -> {});

        Files.move(away.resolve("mark"), home.resolve("mark"));

        assertThat(open(mark()).found()).isEqualTo(STAMP);
    }

    @Test
    void markFromBeforeTheLossOfTheFileIsOld() throws IOException {
        for (int count = 0; count < 100; count++) {
            mark().write(new Stamp(5, count));
        }
        byte[] backup = Files.readAllBytes(file());
        Files.delete(file());
        mark().write(STAMP);

        Files.write(file(), backup);

        assertThat(mark().read()).isNull();
    }

    @Test
    void anotherNetworkInTheSameFolderIsNoRestore() throws IOException {
        mark().write(STAMP);
        byte[] others = Files.readAllBytes(file());
        mark().write(new Stamp(5, 1));

        Files.write(file(), others);

        assertThat(files().voteMark(new Hash(1, 2, 3, 4), ORDERER).read()).isEqualTo(STAMP);
    }

    @Test
    void everyFlippedBitAndEveryCutIsDamageThatTheNextWriteMends() throws IOException {
        mark().write(STAMP);
        byte[] whole = Files.readAllBytes(file());
        for (int bit = 0; bit < whole.length * 8; bit++) {
            byte[] flipped = whole.clone();
            flipped[bit / 8] ^= (byte) (1 << (bit % 8));
            assertDamaged(flipped);
        }
        for (int length = 0; length < whole.length; length++) {
            assertDamaged(Arrays.copyOf(whole, length));
        }
        // Zeros must not pass for the stamp of a node that has never run.
        assertDamaged(new byte[4096]);

        mark().write(STAMP);

        assertThat(mark().read()).isEqualTo(STAMP);
    }

    @Test
    void markThatCannotBeReadOrWrittenIsAFailingDiskAndNoLoss() throws IOException {
        VoteMark opened = open(mark());
        Files.createDirectories(file());

        assertThatThrownBy(() -> opened.write(STAMP, () -> {})).isInstanceOf(DiskFailedException.class);
        assertThatThrownBy(() -> open(mark())).isInstanceOf(DiskFailedException.class);
    }

    @Test
    void lateWriteOfAnEndedIncarnationChangesNothing() {
        VoteMarkFile mark = mark();
        VoteMark ended = open(mark);
        open(mark).write(STAMP, () -> {});

        ended.write(new Stamp(1, 1), () -> {
            throw new AssertionError("a write that was dropped was confirmed");
        });

        assertThat(mark.read()).isEqualTo(STAMP);
    }

    @Test
    @EnabledOnOs(value = OS.LINUX, architectures = "amd64")
    void theMachineRemembersTheMarkOfANodeThatMayNotChown() throws Exception {
        var written = new FutureTask<>(() -> {
            ChownFilter.install();
            assertThatThrownBy(() -> Files.setOwner(home, Files.getOwner(home))).isInstanceOf(IOException.class);
            open(mark()).write(STAMP, () -> {});
            return true;
        });
        Thread.ofPlatform().start(written);
        assertThat(written.get()).isTrue();

        assertThat(note()).isNotEmptyFile();
    }

    @Test
    void markInsideTheDataFolderIsRefused() throws IOException {
        Path data = Files.createDirectory(home.resolve("data"));
        Files.createSymbolicLink(home.resolve("mark"), data);

        assertThatThrownBy(this::mark).isInstanceOf(SetupException.class).hasMessageContaining("inside the data");
    }

    /** A note is named after its network, and its mark's owner and place. */
    private Path note() throws IOException {
        String place = Files.getAttribute(file(), "unix:uid") + ":" + file().toRealPath();
        Hash name = HashDomain.LEAF.hash(
                new LayoutWriter().put(Hash.ZERO).text(place).toArray());
        try (Stream<Path> notes = Files.list(Path.of("/dev/shm"))) {
            return notes.filter(note -> note.toString().contains(name.toString()))
                    .findAny()
                    .orElseThrow();
        }
    }

    private void assertDamaged(byte[] content) throws IOException {
        Files.write(file(), content);
        assertThat(mark().read()).isNull();
    }

    private NodeFiles files() {
        return new NodeFiles(home.resolve("genesis.json"), home.resolve("node.key"), home.resolve("data"));
    }

    private Path file() {
        return files().voteMarkFile(ORDERER);
    }

    private VoteMarkFile mark() {
        return files().voteMark(Hash.ZERO, ORDERER);
    }

    private static VoteMark open(VoteMarkFile mark) {
        return mark.open(new Workers() {
            @Override
            public <T> void run(Supplier<T> task, Consumer<T> done) {
                done.accept(task.get());
            }

            @Override
            public <T> void runInBackground(Supplier<T> task, Consumer<T> done) {
                run(task, done);
            }
        });
    }
}
