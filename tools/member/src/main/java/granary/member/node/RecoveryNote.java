package granary.member.node;

import granary.protocol.genesis.NodeId;
import granary.runtime.NodeFiles;
import granary.runtime.SetupException;
import granary.runtime.disk.DataFolder;
import granary.runtime.disk.DiskFailedException;
import granary.runtime.disk.Folders;
import granary.runtime.disk.VoteMarkFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.UUID;

/**
 * Keeps an orderer from starting on data from before a joint recovery that needed a survey. Such data may hold a final block
 * that the recovery gave up, and serving it could split the executors and so halt the ledger.
 *
 * <p>The note is a random name, which is written both into the data folder and beside the vote mark, where no backup reaches.
 * A second file there, the guard, keeps the orderer from carrying out a recovery that may have been cancelled.
 */
public record RecoveryNote(NodeFiles files, NodeId orderer) {
    /** The data gains the new name first and keeps the present one, so it fits the note wherever this is cut short. */
    public void write() {
        String name = UUID.randomUUID() + "\n";
        writeDurably(inData(), textOf(inData()) + name);
        writeDurably(besideMark(), name);
    }

    void requireFitToStart(VoteMarkFile mark) {
        requireInData();
        requireRecoveryRemembered(mark);
    }

    /**
     * A folder that is mounted or emptied under the running orderer must pass the same checks. It halts until one does.
     *
     * @param holdsData whether the open database has anything in it, since opening has made one by now
     */
    void requireFitToResume(VoteMarkFile mark, boolean holdsData) {
        try {
            requireInData(holdsData);
            requireRecoveryRemembered(mark);
        } catch (SetupException e) {
            throw new DiskFailedException(String.valueOf(e.getMessage()), e);
        }
    }

    /** Refuses data that lacks the note. A folder without a database is given the note, since it will be filled anew. */
    public void requireInData() {
        requireInData(DataFolder.holdsData(files.dataDir()));
    }

    private void requireInData(boolean holdsData) {
        if (Files.notExists(besideMark())) {
            return;
        }
        String name = textOf(besideMark());
        if (textOf(inData()).lines().anyMatch(name.strip()::equals)) {
            return;
        }
        if (holdsData) {
            throw new SetupException(
                    files.dataDir()
                            + " is from before the last 'node recover', and may hold blocks that were given up then. Use later data."
                            + " Only if that recovery was abandoned before any orderer started, keep this data and delete "
                            + besideMark()
                            + ". If there is no later data and ordering has gone on, move this data aside and start on an empty folder");
        }
        writeDurably(inData(), name);
    }

    /** Call this before the mark gets a recovery's stamp. */
    public void writeGuard() {
        writeDurably(guard(), "While this file is here, only the machine that ran 'node recover' carries it out.\n");
    }

    /**
     * A report that finds neither the recovered data nor its mark cancels the recovery only in the machine's memory. Once
     * that is gone, only the operator knows whether there was one, and says that there was none by deleting the guard.
     */
    private void requireRecoveryRemembered(VoteMarkFile mark) {
        try {
            if (!Files.notExists(guard()) && mark.holdsForgottenRecovery()) {
                throw new SetupException(
                        ("this machine does not remember the 'node recover' of %s, as after a reboot, and"
                                        + " cannot tell whether it was cancelled. If you have run 'node report' since, on any copy, or the"
                                        + " operators have begun again, run 'node report' now. Only if that recovery still stands, delete %s")
                                .formatted(orderer, guard()));
            }
        } catch (DiskFailedException e) {
            throw new SetupException(String.valueOf(e.getMessage()), e);
        }
    }

    private static String textOf(Path file) {
        try {
            return Files.readString(file, StandardCharsets.ISO_8859_1);
        } catch (NoSuchFileException _) {
            return "";
        } catch (IOException e) {
            throw new SetupException("cannot read " + file + ": " + e, e);
        }
    }

    private static void writeDurably(Path file, String text) {
        Path partial = file.resolveSibling(file.getFileName() + ".partial");
        try {
            Files.createDirectories(file.resolveSibling(""));
            Folders.sync(Files.writeString(partial, text, StandardCharsets.ISO_8859_1));
            Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
            Folders.sync(file.resolveSibling("."));
        } catch (IOException e) {
            throw new SetupException("cannot write " + file + ": " + e, e);
        }
    }

    private Path besideMark() {
        Path mark = files.voteMarkFile(orderer);
        return mark.resolveSibling(mark.getFileName() + ".recovered");
    }

    private Path guard() {
        Path mark = files.voteMarkFile(orderer);
        return mark.resolveSibling(mark.getFileName() + ".guard");
    }

    private Path inData() {
        return files.dataDir().resolve("recovered");
    }
}
