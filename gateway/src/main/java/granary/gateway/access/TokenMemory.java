package granary.gateway.access;

import granary.client.journal.MachineMemory;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.runtime.SetupException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/**
 * What the running machine remembers of tokens, which a snapshot of the disk does not take back. Tokens are named by
 * their hashes.
 *
 * @param folder is that of the {@link TokenMarks}, and belongs to the user whose notes count
 */
record TokenMemory(MachineMemory machine, Path folder) {
    void noteRevoked(String sha256) {
        note(revocation(sha256), Hash.ZERO);
    }

    /** Only somebody who has the token can know this name first, so whoever has taken it has revoked the token. */
    boolean isRevoked(String sha256) {
        return machine.isTaken(revocation(sha256));
    }

    void noteOperators(String sha256) {
        note(operators(), hash(sha256));
    }

    /** Whether this is the last token that the operator has had in this place, if the machine knows of any. */
    Optional<Boolean> isOperators(String sha256) {
        return machine.recall(operators(), folder, Hash::read).map(hash(sha256)::equals);
    }

    private void note(String name, Hash value) {
        try {
            var _ = machine.note(name, folder, value);
        } catch (IOException e) {
            throw new SetupException("cannot write in " + machine.folder() + ": " + e, e);
        }
    }

    private String revocation(String sha256) {
        return "revoked-%016x".formatted(hash(sha256).word0());
    }

    private String operators() {
        return "operator-%016x"
                .formatted(hash(folder.toAbsolutePath().normalize().toString()).word0());
    }

    private Hash hash(String text) {
        return HashDomain.LEAF.hash(out -> out.text(text).i64(machine.boot()));
    }
}
