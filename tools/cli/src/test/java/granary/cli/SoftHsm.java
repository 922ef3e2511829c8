package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Locale;

/** A SoftHSM token of a test's own, behind a library that can be made to fail. See {@code faulty-hsm.c}. */
final class SoftHsm {
    static final String PIN = "pin-of-the-test-7431";
    static final Path LIBRARY = Path.of("/usr/lib/softhsm/libsofthsm2.so");
    private static final Path HEADERS = Path.of("/usr/include/p11-kit-1");

    enum Fault {
        STALLED,
        UNPLUGGED,
        RESTARTED,
        LOCKED,
        CORRUPTING
    }

    /** These show only when the library starts again. */
    enum Delay {
        SLOW_START,
        SLOW_LOGIN
    }

    private final Path dir;

    SoftHsm(Path dir) throws IOException {
        assumeTrue(
                System.getenv("CI") != null || (Files.exists(LIBRARY) && Files.exists(HEADERS)),
                "softhsm2, opensc or libp11-kit-dev is not installed");
        this.dir = dir;
        Files.createDirectories(dir.resolve("tokens"));
        Files.writeString(configuration(), "directories.tokendir = " + dir.resolve("tokens") + "\n");
        writePrivate(pinFile(), PIN + "\n");
        try (InputStream source = SoftHsm.class.getResourceAsStream("faulty-hsm.c")) {
            Files.copy(source, dir.resolve("faulty.c"));
        }
        // A copy of its own, since a library has one set of tokens in a process.
        Files.copy(LIBRARY, dir.resolve("real.so"));
        tool(
                "cc -shared -fPIC -Wl,-Bsymbolic -I%s -DFOLDER=\"%s\" -DSOFTHSM=\"%2$s/real.so\" -o faulty.so faulty.c",
                HEADERS, dir);
        tool("softhsm2-util --init-token --free --label bank --so-pin 00000000 --pin " + PIN);
    }

    Path configuration() {
        return dir.resolve("softhsm2.conf");
    }

    Path pinFile() {
        return dir.resolve("pin");
    }

    String uri() {
        return uri("");
    }

    /** @param key such as {@code ;object=NAME} */
    String uri(String key) {
        return "pkcs11:token=bank%s?module-path=%s&pin-source=file:%s"
                .formatted(key, dir.resolve("faulty.so"), pinFile());
    }

    void begin(Enum<?> fault) throws IOException {
        Files.writeString(fileOf(fault), "");
    }

    void end(Enum<?> fault) throws IOException {
        Files.deleteIfExists(fileOf(fault));
    }

    void stickAtNextSignature() throws IOException {
        Files.writeString(dir.resolve("stuck-sign"), "");
    }

    long starts() throws IOException {
        return Files.size(dir.resolve("starts"));
    }

    boolean has(Fault fault) {
        return Files.exists(fileOf(fault));
    }

    long logins() throws IOException {
        return Files.size(dir.resolve("logins"));
    }

    /** OpenSC's view of the token, which owes nothing to our code. */
    String pkcs11Tool(String arguments) {
        return tool("pkcs11-tool --module %s --token-label bank --login --pin %s %s", LIBRARY, PIN, arguments);
    }

    String tool(String format, Object... values) {
        var command = new ProcessBuilder(format.formatted(values).split(" "))
                .directory(dir.toFile())
                .redirectErrorStream(true);
        command.environment().put("SOFTHSM2_CONF", configuration().toString());
        try {
            Process process = command.start();
            String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            assertThat(process.onExit().join().exitValue()).as(output).isZero();
            return output;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static void writePrivate(Path file, String text) throws IOException {
        Files.writeString(file, text);
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
    }

    private Path fileOf(Enum<?> fault) {
        return dir.resolve(fault.name().toLowerCase(Locale.ROOT));
    }
}
