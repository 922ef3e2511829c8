package granary.gateway;

import granary.gateway.access.OldTokenMarks;
import granary.gateway.access.OperatorToken;
import granary.gateway.access.TokenStore;
import granary.runtime.SetupException;
import granary.runtime.disk.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** Prepares the gateway's data folder. It has the tokens, the access log and caches, so any copy of it is a safe start. */
public final class GatewayData {
    private GatewayData() {}

    /** Returns the tokens, with the revocations of release 0.2 among them. */
    public static TokenStore tokens(GatewayConfig config) {
        makePrivateFolder(config.data());
        new OldTokenMarks(config.oldTokenMarks()).moveInto(config.tokens(), config.tokenFile());
        return config.tokens();
    }

    /** Makes the operator's token if there is none. */
    public static OperatorToken operatorToken(GatewayConfig config) {
        return new OperatorToken(config.tokenFile(), tokens(config));
    }

    private static void makePrivateFolder(Path folder) {
        try {
            if (Files.notExists(folder)) {
                Files.createDirectory(
                        folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
                Folders.sync(folder.resolve(".."));
            }
        } catch (IOException e) {
            throw new SetupException("cannot make the folder " + folder + ": " + e, e);
        }
    }
}
