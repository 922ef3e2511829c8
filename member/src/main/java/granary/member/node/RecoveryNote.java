package granary.member.node;

import granary.protocol.genesis.NodeId;
import granary.runtime.NodeFiles;
import granary.runtime.SetupException;
import granary.runtime.disk.DataFolder;
import granary.runtime.disk.Folders;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.UUID;

/**
 * Keeps an orderer from starting on data from before a joint recovery that needed a survey. Such data may hold a final block
 * that the recovery gave up, and the node would serve it to followers as soon as it started.
 *
 * <p>The note is a random name, which is written both into the data folder and beside the vote mark, where no backup reaches.
 */
public record RecoveryNote(NodeFiles files, NodeId orderer) {
    public void write() {
        byte[] name = (UUID.randomUUID() + "\n").getBytes(StandardCharsets.UTF_8);
        writeDurably(besideMark(), name);
        writeDurably(inData(), name);
    }

    /** Refuses data that lacks the note. A folder without a database is given the note, since it will be filled anew. */
    public void requireInData() {
        if (Files.notExists(besideMark())) {
            return;
        }
        try {
            byte[] name = Files.readAllBytes(besideMark());
            if (Files.exists(inData()) && Arrays.equals(name, Files.readAllBytes(inData()))) {
                return;
            }
            if (DataFolder.holdsData(files.dataDir())) {
                throw new SetupException(files.dataDir()
                        + " is from before the last 'node recover', and may hold blocks that were given up then."
                        + " Use later data, or an empty folder. Only if that recovery was abandoned before any orderer started, delete "
                        + besideMark());
            }
            Files.createDirectories(files.dataDir());
            writeDurably(inData(), name);
        } catch (IOException e) {
            throw new SetupException("cannot compare " + inData() + " with " + besideMark() + ": " + e, e);
        }
    }

    private static void writeDurably(Path file, byte[] name) {
        try {
            Folders.sync(Files.write(file, name));
            Folders.sync(file.resolveSibling("."));
        } catch (IOException e) {
            throw new SetupException("cannot write " + file + ": " + e, e);
        }
    }

    private Path besideMark() {
        Path mark = files.voteMarkFile(orderer);
        return mark.resolveSibling(mark.getFileName() + ".recovered");
    }

    private Path inData() {
        return files.dataDir().resolve("recovered");
    }
}
