package granary.runtime;

import granary.runtime.disk.AtomicFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;

/** Reads and writes a secret key of 32 bytes, as hexadecimal text in a file that only its owner can read. */
public final class KeyFile {
    public static final int BYTES = 32;

    private static final int SETGID = 1 << 10;

    private KeyFile() {}

    public static byte[] newSecret() {
        byte[] secret = new byte[BYTES];
        new SecureRandom().nextBytes(secret);
        return secret;
    }

    /** Creates the file, and fails if it already exists. */
    public static void create(Path file, byte[] secret) throws IOException {
        AtomicFile.create(file, HexFormat.of().formatHex(secret) + "\n");
    }

    public static byte[] read(Path file) {
        String text = privateText(file);
        if (!text.matches("\\p{XDigit}{" + 2 * BYTES + "}")) {
            throw new SetupException("the key file " + file + " must hold " + 2 * BYTES + " hexadecimal digits");
        }
        return HexFormat.of().parseHex(text);
    }

    /**
     * Refuses a file that is open to anybody but its owner. Its group may read one that nobody may write, which is how
     * Kubernetes mounts a secret for a process that is not root. So may the group of a {@linkplain #isVolumeOfGroup volume}.
     */
    public static String privateText(Path file) {
        try {
            String text = new String(Files.readAllBytes(file), StandardCharsets.UTF_8).strip();
            requirePrivate(file);
            return text;
        } catch (NoSuchFileException e) {
            throw new SetupException("there is no key file " + file + ". Correct the path, or restore the key", e);
        } catch (IOException e) {
            throw new SetupException("cannot read the key file " + file + ": " + e, e);
        }
    }

    /**
     * Whether the file or folder is closed to all but its owner and the group for which its volume is mounted. At each mount,
     * Kubernetes' {@code fsGroup} opens every file to that group, and gives every folder the setgid bit.
     */
    public static boolean isVolumeOfGroup(Path path) throws IOException {
        Path real = path.toRealPath();
        Path folder = Files.isDirectory(real) ? real : real.resolveSibling(".");
        return modeOf(real).endsWith("---")
                && ((int) Files.getAttribute(folder, "unix:mode") & SETGID) != 0
                && Files.getAttribute(real, "unix:gid").equals(Files.getAttribute(folder, "unix:gid"));
    }

    private static String modeOf(Path path) throws IOException {
        return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
    }

    private static void requirePrivate(Path file) throws IOException {
        String mode = modeOf(file);
        if (!mode.endsWith("------") && !mode.equals("r--r-----") && !isVolumeOfGroup(file)) {
            throw new SetupException(
                    "the key file %s is open to others than its owner (%s). Run: chmod 600 %s, or mount it with mode 0440"
                            .formatted(file, mode, file));
        }
    }
}
