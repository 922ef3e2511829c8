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
import granary.runtime.disk.Folders;
import granary.runtime.disk.VoteMarkFile;
import granary.testkit.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VoteMarkFileTest {
    private static final NodeId ORDERER = NodeId.ordering(2);
    private static final Stamp STAMP = new Stamp(-77, 5);

    private static final Path SHARED_MEMORY = Path.of("/dev/shm");

    /** All that runs on this machine shares the notes of one network, so each test has its own. */
    private final Hash network = new Hash(new SecureRandom().nextLong(), 0, 0, 0);

    private final Hash elsewhere = new Hash(new SecureRandom().nextLong(), 1, 0, 0);
    private final byte[] seed = new byte[32];

    @TempDir
    Path home;

    @BeforeEach
    void createKey() throws IOException {
        KeyFile.create(files().keyFile(), seed);
    }

    @AfterEach
    void deleteNotes() throws IOException {
        for (Path note : notes()) {
            Files.delete(note);
        }
    }

    @Test
    void nextProcessFindsTheLastStamp() {
        assertThat(open(mark()).found()).isNull();

        open(mark()).write(STAMP, () -> {});

        assertThat(open(mark()).found()).isEqualTo(STAMP);
    }

    @Test
    void forgettingANetworkDeletesOnlyItsNotes() throws IOException {
        mark().write(STAMP);

        VoteMarkFile.forget(elsewhere);
        assertThat(notes()).isNotEmpty();

        VoteMarkFile.forget(network);
        assertThat(notes()).isEmpty();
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

    @Test
    void copyAtAnotherPathIsOldOnceTheOriginalHasVoted() throws IOException {
        mark().write(new Stamp(-77, 4));
        NodeFiles copy = copy();
        open(mark()).write(STAMP, () -> {});

        assertThat(VoteMarkFile.inspect(copy.voteMarkFile(ORDERER), network, ORDERER))
                .isNull();
        assertThat(open(copy.voteMark(network, ORDERER)).found()).isNull();
        assertThat(open(mark()).found()).as("the original").isEqualTo(STAMP);
    }

    @Test
    void restoredCopyIsOldAfterAReboot() throws IOException {
        mark().write(new Stamp(-77, 4));
        NodeFiles copy = copy();
        open(mark()).write(STAMP, () -> {});
        deleteNotes();

        assertThat(open(copy.voteMark(network, ORDERER)).found())
                .as("the restored mark")
                .isNull();

        VoteMark again = open(copy.voteMark(network, ORDERER));
        assertThat(again.found()).as("at a second start").isNull();
        again.write(STAMP, () -> {});
        deleteNotes();
        assertThat(copy.voteMark(network, ORDERER).read())
                .as("once the loss is recorded")
                .isEqualTo(STAMP);
    }

    /** B2210. Writing over a file keeps its inode and its time of birth. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void backupThatIsWrittenOverTheFolderIsOldAfterAReboot(boolean withOrigin) throws IOException {
        mark().write(new Stamp(-77, 4));
        Path backup = copy().voteMarkFile(ORDERER);
        open(mark()).write(STAMP, () -> {});
        deleteNotes();

        Files.write(file(), Files.readAllBytes(backup));
        if (withOrigin) {
            Files.write(originOf(file()), Files.readAllBytes(originOf(backup)));
        }

        assertThat(open(mark()).found()).isNull();
    }

    @Test
    void neitherARenameNorAnotherModeNorATornOriginMakesAMarkOldAfterAReboot() throws IOException {
        mark().write(STAMP);
        deleteNotes();
        Path renamed = Files.move(home.resolve("mark"), home.resolve("renamed")).resolve(file().getFileName());
        var mark = new VoteMarkFile(renamed, network, ORDERER, seed);

        Files.setAttribute(originOf(renamed), "unix:mode", 0600);
        assertThat(mark.read()).isEqualTo(STAMP);
        Files.write(originOf(renamed), new byte[0]);
        assertThat(mark.read()).isEqualTo(STAMP);
    }

    /** An earlier release wrote none, and an operator deletes it to vouch for a move. */
    @Test
    void copyWithoutAnOriginIsBelievedAndGetsOneAtItsStart() throws IOException {
        mark().write(STAMP);
        NodeFiles moved = copy();
        deleteNotes();
        Files.delete(originOf(moved.voteMarkFile(ORDERER)));

        assertThat(open(moved.voteMark(network, ORDERER)).found()).isEqualTo(STAMP);
        assertThat(originOf(moved.voteMarkFile(ORDERER))).exists();
    }

    /** B2245. */
    @Test
    void theMachineRemembersThatADeletedMarkWasInUse() throws IOException {
        assertThat(open(mark()).wasInUse()).isFalse();
        mark().write(STAMP);

        Files.delete(file());

        assertThat(open(mark()).wasInUse()).isTrue();
    }

    @Test
    @KnownBug(value = "B2210", failsWith = "the original that was left behind")
    void originalIsOldAfterARebootOnceItsCopyHasVoted() throws IOException {
        mark().write(STAMP);
        open(copy().voteMark(network, ORDERER)).write(new Stamp(5, 1), () -> {});
        deleteNotes();

        assertThat(open(mark()).found()).as("the original that was left behind").isNull();
    }

    @Test
    void originalIsOldOnceItsCopyHasVoted() throws IOException {
        mark().write(STAMP);
        VoteMark moved = open(copy().voteMark(network, ORDERER));
        assertThat(moved.found()).isEqualTo(STAMP);

        moved.write(new Stamp(5, 1), () -> {});

        assertThat(open(mark()).found()).isNull();
    }

    /** Only root can give a file away. For others, the note that cannot be opened stands for another user's. */
    @Test
    void noteOfAnotherUserWhoHasTheKeyCounts() throws IOException {
        mark().write(new Stamp(-77, 4));
        byte[] backup = Files.readAllBytes(file());
        mark().write(STAMP);
        Files.setAttribute(note(), "unix:mode", 0);
        if (Files.getAttribute(home, "unix:uid").equals(0)) {
            Files.setAttribute(note(), "unix:uid", 12_345);
        }

        Files.write(file(), backup);

        assertThat(mark().read()).isNull();
    }

    @Test
    void nobodyWithoutTheKeyCanMakeAMarkSeemOld() throws IOException {
        mark().write(STAMP);
        String raised = note().toString()
                .replaceFirst("-[0-9a-f]{16}-", "-" + HexFormat.of().toHexDigits(Long.MAX_VALUE) + "-");
        Files.createFile(Path.of(raised));
        byte[] otherKey = seed.clone();
        otherKey[0]++;
        new VoteMarkFile(home.resolve("forged"), network, ORDERER, otherKey).write(new Stamp(5, 1));

        assertThat(open(mark()).found()).isEqualTo(STAMP);
    }

    @Test
    void ordererThatIsCreatedAgainAfterItHasVotedIsOld() {
        VoteMarkFile.create(file(), network, ORDERER);
        VoteMark first = open(mark());
        assertThat(first.found()).isEqualTo(Stamp.FIRST);
        first.write(STAMP, () -> {});

        VoteMarkFile.create(file(), network, ORDERER);

        assertThat(open(mark()).found()).isNull();
    }

    @Test
    void noteThatAnEarlierBuildNamedAfterThePathStillCounts() throws IOException {
        VoteMarkFile.create(file(), network, ORDERER);
        Path earlier = noteOfAnEarlierBuild();
        try {
            Files.write(earlier, new LayoutWriter().i64(7).toArray());
            VoteMark restored = open(mark());
            assertThat(restored.found()).isNull();

            restored.write(STAMP, () -> {});

            assertThat(mark().read()).isEqualTo(STAMP);
        } finally {
            Files.delete(earlier);
        }
    }

    /** After a reboot, a folder stands for another user's file, since the node can neither write nor delete either. */
    @Test
    void nobodyWhoSawTheMachinesNoteInAnEarlierBootCanTakeItsPlace() throws IOException {
        mark().write(new Stamp(-77, 4));
        byte[] backup = Files.readAllBytes(file());
        Path taken = note();
        Files.delete(taken);
        Files.createDirectories(taken.resolve("filled"));
        try {
            open(mark()).write(STAMP, () -> {});

            Files.write(file(), backup);

            assertThat(open(mark()).found()).isNull();
        } finally {
            Folders.delete(taken);
        }
    }

    /** Another network's notes stand for another machine's, so this machine's note stays below the mark. */
    @Test
    void markThatMovedAwayAndCameBackNewerIsNoRestore() throws IOException {
        mark().write(new Stamp(5, 9));
        Path away = Files.createDirectory(home.resolve("away"));
        Files.move(home.resolve("mark"), away.resolve("mark"));
        open(new VoteMarkFile(NodeFiles.voteMarkIn(away, ORDERER), elsewhere, ORDERER, seed))
                .write(STAMP, () -> {});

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

        assertThat(notes()).hasSize(1);
    }

    @Test
    void markInsideTheDataFolderIsRefused() throws IOException {
        Path data = Files.createDirectory(home.resolve("data"));
        Files.createSymbolicLink(home.resolve("mark"), data);

        assertThatThrownBy(this::mark).isInstanceOf(SetupException.class).hasMessageContaining("inside the data");
    }

    /** Not even root may write to the key's folder here. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void missingFolderThatCannotBeMadeIsRefused() {
        var files = new NodeFiles(home.resolve("genesis.json"), Path.of("/proc/sys/node.key"), home.resolve("data"));

        assertThatThrownBy(() -> files.requireFolderForVoteMark(ORDERER))
                .isInstanceOf(SetupException.class)
                .hasMessageContaining("/proc/sys/mark/ordering-2 is missing");
    }

    /** Under the unit, a folder that is made while the node starts is read-only. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void folderInWhichNoMarkCanBeMadeIsRefused() throws IOException {
        Files.createSymbolicLink(home.resolve("mark"), Path.of("/proc/sys"));

        assertThatThrownBy(() -> files().requireFolderForVoteMark(ORDERER))
                .isInstanceOf(SetupException.class)
                .hasMessageContaining("may not write to " + home.resolve("mark"));
    }

    @Test
    void missingFolderThatCanBeMadeIsNoObstacle() {
        files().requireFolderForVoteMark(ORDERER);

        mark().write(STAMP);

        assertThat(mark().read()).isEqualTo(STAMP);
    }

    private List<Path> notes() throws IOException {
        try (Stream<Path> notes = Files.list(SHARED_MEMORY)) {
            return notes.filter(note -> note.toString().contains(network.toString())
                            || note.toString().contains(elsewhere.toString()))
                    .toList();
        }
    }

    private Path noteOfAnEarlierBuild() throws IOException {
        String place = Files.getAttribute(file(), "unix:uid") + ":" + file().toRealPath();
        Hash name =
                HashDomain.LEAF.hash(new LayoutWriter().put(network).text(place).toArray());
        return Files.createTempFile(SHARED_MEMORY, "granary-vote-mark-" + name, "");
    }

    private Path note() throws IOException {
        List<Path> notes = notes();
        assertThat(notes).hasSize(1);
        return notes.getFirst();
    }

    /** Copies the key and the mark, as they are now, to another folder. */
    private NodeFiles copy() throws IOException {
        NodeFiles copy =
                filesIn(Files.createDirectories(home.resolve("copy/mark")).resolveSibling(""));
        KeyFile.create(copy.keyFile(), seed);
        Files.copy(file(), copy.voteMarkFile(ORDERER));
        Path origin = originOf(copy.voteMarkFile(ORDERER));
        // A true copy is never made within the same tick of the kernel's clock.
        do {
            Files.copy(originOf(file()), origin, StandardCopyOption.REPLACE_EXISTING);
        } while (Files.getAttribute(origin, "creationTime")
                .equals(Files.getAttribute(originOf(file()), "creationTime")));
        return copy;
    }

    private static Path originOf(Path mark) {
        return mark.resolveSibling(mark.getFileName() + ".origin");
    }

    private static NodeFiles filesIn(Path folder) {
        return new NodeFiles(folder.resolve("genesis.json"), folder.resolve("node.key"), folder.resolve("data"));
    }

    private void assertDamaged(byte[] content) throws IOException {
        Files.write(file(), content);
        assertThat(mark().read()).isNull();
    }

    private NodeFiles files() {
        return filesIn(home);
    }

    private Path file() {
        return files().voteMarkFile(ORDERER);
    }

    private VoteMarkFile mark() {
        return files().voteMark(network, ORDERER);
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
