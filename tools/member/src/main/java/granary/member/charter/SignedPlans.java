package granary.member.charter;

import granary.member.ceremony.PublicFiles;
import granary.protocol.crypto.Hash;
import java.nio.file.Files;
import java.nio.file.Path;

/** The notes beside a governance key of the plans that it has signed. Two plans in one round could split the executors for good. */
public record SignedPlans(Path keyFile) {
    record Document(String block) {}

    /** Notes the plan, and returns true, unless the key has signed another in that round. */
    public boolean claim(long epoch, int round, Hash block) {
        Path note = keyFile.resolveSibling("%s.plan-%d-%d".formatted(keyFile.getFileName(), epoch, round));
        var signed = new Document(block.toString());
        if (Files.exists(note)) {
            return PublicFiles.readJson(note, "note of a signed plan", Document.class, signed::equals);
        }
        PublicFiles.writeJson(note, signed);
        return true;
    }
}
