package granary.gateway.access;

import granary.runtime.KeyFile;
import granary.runtime.SetupException;
import granary.runtime.disk.AtomicFile;
import granary.runtime.disk.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;

/**
 * The operator's own token, which has no limits. The hash of the last one is kept in the gateway's data, so that a token whose file
 * was deleted or replaced is revoked.
 */
public final class OperatorToken {
    private final Path file;
    private final TokenStore tokens;
    private volatile String sha256 = "";

    /** Reads the token, or makes one if there is none and it is not shared with other replicas. */
    public OperatorToken(Path file, TokenStore tokens) {
        this.file = file;
        this.tokens = tokens;
        if (Files.notExists(file)) {
            replace();
        } else {
            adopt();
        }
    }

    static String sha256Of(Path file) {
        return TokenStore.sha256(HexFormat.of().formatHex(KeyFile.read(file)));
    }

    String sha256() {
        return sha256;
    }

    void replace() {
        if (tokens.shared().isPresent()) {
            if (sha256Of(file).equals(sha256)) {
                throw new SetupException("the operator's token in " + file + " has been given up. Put a new one there");
            }
            adopt();
            return;
        }
        try {
            AtomicFile.write(file, HexFormat.of().formatHex(KeyFile.newSecret()) + "\n");
        } catch (IOException e) {
            throw SetupException.unwritable(file, e);
        }
        adopt();
    }

    @Override
    public String toString() {
        return file.toString();
    }

    private void adopt() {
        String present = sha256Of(file);
        Path record = tokens.folder().resolveSibling("token.sha256");
        try {
            String last = Files.exists(record) ? Files.readString(record).strip() : "";
            if (!last.equals(present)) {
                if (last.matches(TokenStore.SHA256)) {
                    tokens.retire(last);
                }
                Folders.sync(Files.writeString(record, present + "\n"));
            }
        } catch (IOException e) {
            throw new SetupException("cannot use " + record + ": " + e, e);
        }
        sha256 = present;
    }
}
