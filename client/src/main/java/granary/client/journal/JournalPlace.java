package granary.client.journal;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;

/**
 * What a journal serves as, wherever its files lie. While one journal is away another may stand in for it, and nothing
 * in the first would show that. So the {@link MachineMemory} notes which journal was last opened in each place.
 *
 * @param dir the member's folder
 * @param purpose tells that folder's journals apart
 */
public record JournalPlace(Path dir, String purpose) {
    /**
     * Ends the count of any other journal that has served here, so that it recovers if it comes back. Returns whether
     * the next one will find this one in the same way.
     */
    boolean takeFor(long journal, Hash network, MachineMemory machine, Path ownedFile) throws IOException {
        String real = dir.toRealPath().toString();
        String prefix = "place-%016x-"
                .formatted(HashDomain.LEAF
                        .hash(out -> out.put(network).text(real).text(purpose))
                        .word0());
        boolean noted = false;
        for (String name : machine.namesWith(prefix, ownedFile)) {
            long last = machine.recall(name, ownedFile, LayoutReader::i64).orElse(0L);
            if (last == journal) {
                noted = true;
            } else {
                JournalCount.end(machine, last, ownedFile);
                machine.forgetAll(name, ownedFile);
            }
        }
        // Every user can read the prefix, so the name's end is random.
        Encodable note = out -> out.i64(journal);
        return noted || machine.note(prefix + "%016x".formatted(new SecureRandom().nextLong()), ownedFile, note);
    }
}
