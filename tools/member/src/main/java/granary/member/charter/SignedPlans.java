package granary.member.charter;

import granary.member.ceremony.PublicFiles;
import granary.protocol.crypto.Hash;
import granary.runtime.SetupException;
import granary.runtime.disk.AtomicFile;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Path;
import tools.jackson.databind.json.JsonMapper;

/** The notes beside a governance key of the plans that it has signed. Two plans in one round could split the executors for good. */
public record SignedPlans(Path keyFile) {
    record Document(String block) {}

    /** Notes the plan, and returns true, unless the key has signed another in that round. */
    public boolean claim(long epoch, int round, Hash block) {
        var signed = new Document(block.toString());
        Path note = keyFile.resolveSibling(keyFile.getFileName() + ".plan-" + epoch + "-" + round);
        try {
            AtomicFile.create(note, JsonMapper.shared().writeValueAsString(signed) + "\n");
            return true;
        } catch (FileAlreadyExistsException _) {
            return PublicFiles.readJson(note, "note of a signed plan", Document.class, signed::equals);
        } catch (IOException e) {
            throw new SetupException("cannot write " + note + ": " + e, e);
        }
    }
}
