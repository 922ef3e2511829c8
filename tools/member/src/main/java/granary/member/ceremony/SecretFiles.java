package granary.member.ceremony;

import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.Signer;
import granary.runtime.KeyFile;
import granary.runtime.SetupException;
import granary.runtime.disk.Folders;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Creates and checks the owner-only folders that hold private keys. */
final class SecretFiles {
    private static final Set<PosixFilePermission> OWNER_ONLY = Set.copyOf(PosixFilePermissions.fromString("rwx------"));

    private SecretFiles() {}

    static Signer signer(byte[] seed) {
        return Ed25519.SCHEME.signer(seed);
    }

    /** The folder must be new, so that nothing is overwritten and nobody else has ever had it open. */
    static void createFolder(Path folder) throws IOException {
        Path parent = Files.createDirectories(folder.toAbsolutePath().resolveSibling("."));
        try {
            Files.createDirectory(folder, PosixFilePermissions.asFileAttribute(OWNER_ONLY));
        } catch (FileAlreadyExistsException _) {
            throw existsAlready(folder);
        }
        Folders.sync(parent);
    }

    static SetupException existsAlready(Path folder) {
        return new SetupException(folder + " exists already, and may hold keys or data. Name a new folder");
    }

    /**
     * A read-only mount passes whatever its mode, which is 1777 for a Kubernetes secret. Nobody can put a file there, and
     * each key's own mode is checked when it is read.
     */
    static void requirePrivate(Path folder) {
        try {
            if (!OWNER_ONLY.containsAll(Files.getPosixFilePermissions(folder))
                    && !KeyFile.isVolumeOfGroup(folder)
                    && !Files.getFileStore(folder).isReadOnly()) {
                throw new SetupException(
                        "%s is open to others than its owner. Run: chmod 700 %s".formatted(folder, folder));
            }
        } catch (IOException e) {
            throw new SetupException("cannot read " + folder + ": " + e, e);
        }
    }
}
