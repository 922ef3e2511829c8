package granary.member.charter;

import granary.member.ceremony.PublicFiles;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.PublicKey;
import granary.runtime.SetupException;
import granary.runtime.disk.AtomicFile;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/**
 * The notes of the plans that a governance key has signed. Two plans in one round could split the executors for good.
 * One note is beside the key's file. Another is beside the signer's genesis, where every copy of the key finds it.
 */
public record SignedPlans(Path keyFile, PublicKey key, Path genesisFile) {
    record Document(String block) {}

    /** Notes the plan, and returns true, unless the key has signed another in that round. */
    public boolean claim(long epoch, int round, Hash block) {
        var signed = new Document(block.toString());
        String suffix = ".plan-" + epoch + "-" + round;
        // Earlier releases put the note beside a link to the key.
        Path asTyped = Path.of(keyFile + suffix);
        Path besideKey = Path.of(realKeyFile() + suffix);
        Path besideGenesis = genesisFile.resolveSibling(key + suffix);
        // A plan that is refused must leave no note.
        return Stream.of(asTyped, besideKey, besideGenesis)
                        .allMatch(note -> Files.notExists(note) || claim(note, signed))
                && (!Files.isWritable(genesisFile.toAbsolutePath().resolveSibling(".")) || claim(besideGenesis, signed))
                && claim(besideKey, signed);
    }

    private Path realKeyFile() {
        try {
            return Files.isSymbolicLink(keyFile) ? keyFile.toRealPath() : keyFile;
        } catch (IOException e) {
            throw SetupException.unreadable(keyFile, e);
        }
    }

    private static boolean claim(Path note, Document signed) {
        try {
            AtomicFile.create(note, JsonMapper.shared().writeValueAsString(signed) + "\n");
            return true;
        } catch (FileAlreadyExistsException _) {
            return PublicFiles.readJson(note, "note of a signed plan", Document.class, signed::equals);
        } catch (IOException e) {
            throw SetupException.unwritable(note, e);
        }
    }
}
