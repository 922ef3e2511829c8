package granary.custody;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.PublicKey;
import granary.runtime.SetupException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** OpenSSL is the other party, so that the format is the standard one and not merely our own. */
class KeyFilesTest {
    private static final byte[] MESSAGE = {1, 2, 3};

    @TempDir
    Path dir;

    private Path file;

    @BeforeEach
    void writePassphrase() throws IOException {
        file = dir.resolve("a.key");
        secret("passphrase", "Weizen für die Mühle\n");
    }

    @Test
    void opensslDecryptsWhatWeEncrypt() throws IOException {
        PublicKey key =
                KeyFiles.create(file, new KeyProtection.Passphrase(right())).publicKey();

        openssl("pkey -in a.key -passin file:passphrase -pubout -outform DER -out public.der");

        assertThat(Files.readAllBytes(dir.resolve("public.der"))).endsWith(key.bytes());
        assertThat(openssl("asn1parse -in a.key")).contains("scrypt", "aes-256-cbc");
    }

    @ParameterizedTest
    @ValueSource(strings = {"-scrypt", "-v2 aes-256-cbc -iter 1000", "-nocrypt"})
    void weReadWhatOpensslWrites(String options) throws IOException {
        openssl("genpkey -algorithm ed25519 -out plain.pem");
        openssl("pkcs8 -topk8 -in plain.pem -out a.key -passout file:passphrase " + options);
        openssl("pkey -in plain.pem -pubout -outform DER -out public.der");

        StoredKey key = KeyFiles.read(file, right());

        assertThat(Files.readAllBytes(dir.resolve("public.der")))
                .endsWith(key.publicKey().bytes());
        assertSigns(key);
    }

    @Test
    void encryptingKeepsTheKeyAndOnlySigningNeedsThePassphrase() throws IOException {
        PublicKey key = KeyFiles.create(file, KeyProtection.NONE).publicKey();
        String plain = Files.readString(file).strip();

        KeyFiles.encrypt(file, right());
        StoredKey locked = KeyFiles.read(file, secret("wrong", "not the passphrase"));

        assertThat(file).content().doesNotContain(plain);
        assertThat(dir).isDirectoryNotContaining("glob:**.writing*");
        assertThat(locked.publicKey()).isEqualTo(key);
        assertThatThrownBy(locked::check)
                .isInstanceOf(KeyLockedException.class)
                .hasMessageNotContaining("not the passphrase");
        assertSigns(KeyFiles.read(file, right()));
        assertThatThrownBy(() -> KeyFiles.encrypt(file, right())).hasMessageContaining("nothing to encrypt");
    }

    @Test
    void publicHalfOfAnotherKeyIsFoundOut() throws IOException {
        KeyFiles.create(file, new KeyProtection.Passphrase(right()));
        String other = openssl("pkey -pubout -in " + newPlainPem());
        Files.writeString(file, Files.readString(file).replaceFirst("(?s)-----BEGIN PUBLIC.*", other));

        assertThatThrownBy(KeyFiles.read(file, right())::check).hasMessageContaining("do not match");
    }

    @Test
    void shortOrExposedPassphraseWritesNoKey() throws IOException {
        var tooShort = new KeyProtection.Passphrase(secret("short", "wheat"));
        Files.setPosixFilePermissions(dir.resolve("passphrase"), PosixFilePermissions.fromString("rw-r--r--"));

        assertThatThrownBy(() -> KeyFiles.create(file, tooShort)).hasMessageContaining("at least 12");
        assertThatThrownBy(() -> KeyFiles.create(file, new KeyProtection.Passphrase(right())))
                .hasMessageContaining("chmod 600");
        assertThat(file).doesNotExist();
    }

    @Test
    void aLatin1PassphraseIsRefusedInPlainWords() throws IOException {
        var passphrase = new KeyProtection.Passphrase(secret("latin1", "to be replaced"));
        Files.writeString(dir.resolve("latin1"), "du blé et du maïs", StandardCharsets.ISO_8859_1);

        assertThatThrownBy(() -> KeyFiles.create(file, passphrase)).hasMessageContaining("is not UTF-8 text");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "-----BEGIN ENCRYPTED PRIVATE KEY-----\nAAAA\n-----END ENCRYPTED PRIVATE KEY-----",
                "-----BEGIN ENCRYPTED PRIVATE KEY-----\nMAA=\n-----END ENCRYPTED PRIVATE KEY-----",
                "-----BEGIN PRIVATE KEY-----\n!\n-----END PRIVATE KEY-----",
                "-----BEGIN PRIVATE KEY-----\nMAA=\n-----END PRIVATE KEY-----",
                "-----BEGIN PUBLIC KEY-----\n-----END PUBLIC KEY-----",
                "pkcs11:token=a;object=b?module-path=/lib.so",
                "pkcs11:token=a%zz?module-path=lib.so"
            })
    void damagedFileGetsASentence(String text) throws IOException {
        secret("a.key", text);

        assertThatThrownBy(() -> KeyFiles.read(file, right())).isInstanceOf(SetupException.class);
    }

    private String newPlainPem() throws IOException {
        openssl("genpkey -algorithm ed25519 -out other.pem");
        return "other.pem";
    }

    private SecretSource right() {
        return SecretSource.passphraseIn(dir.resolve("passphrase"));
    }

    private SecretSource secret(String name, String text) throws IOException {
        Path path = Files.writeString(dir.resolve(name), text);
        Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rw-------"));
        return SecretSource.passphraseIn(path);
    }

    private static void assertSigns(StoredKey key) {
        assertThat(Ed25519.SCHEME.verify(key.publicKey(), MESSAGE, key.sign(MESSAGE)))
                .isTrue();
    }

    private String openssl(String arguments) throws IOException {
        Process process = new ProcessBuilder(("openssl " + arguments).split(" "))
                .directory(dir.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.onExit().join().exitValue()).as(output).isZero();
        return output;
    }
}
