package granary.custody;

import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.PublicKey;
import granary.runtime.KeyFile;
import granary.runtime.SetupException;
import granary.runtime.disk.AtomicFile;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;
import org.bouncycastle.util.io.pem.PemWriter;

/**
 * Reads and writes the file of a member's or an account's key, which only its owner may read. It holds one of:
 *
 * <ul>
 *   <li>the key, as 64 hexadecimal digits or as PKCS#8 in PEM;
 *   <li>the key as encrypted PKCS#8 in PEM, and perhaps its public half after it;
 *   <li>the PKCS#11 URI of a key in an HSM, and its public half after it.
 * </ul>
 */
public final class KeyFiles {
    private static final String PLAIN = "PRIVATE KEY";
    private static final String ENCRYPTED = "ENCRYPTED PRIVATE KEY";
    private static final String PUBLIC = "PUBLIC KEY";

    /** A newly generated key, with the text of its file, which has not been written yet. */
    public static final class NewKey {
        private final StoredKey key;
        private final String text;

        private NewKey(StoredKey key, String text) {
            this.key = key;
            this.text = text;
        }

        public StoredKey key() {
            return key;
        }

        /** The file appears whole or not at all, and never overwrites another. */
        public StoredKey writeTo(Path file) {
            create(file, text);
            return key;
        }
    }

    private KeyFiles() {}

    public static StoredKey read(Path file) {
        return read(file, SecretSource.PASSPHRASE);
    }

    public static StoredKey read(Path file, SecretSource passphrases) {
        String text = KeyFile.privateText(file);
        try {
            Map<String, byte[]> blocks = blocksIn(text);
            byte[] publicHalf = blocks.get(PUBLIC);
            Optional<PublicKey> stated =
                    publicHalf == null ? Optional.empty() : Optional.of(Pkcs8.publicKeyIn(publicHalf));
            if (Pkcs11Uri.begins(text)) {
                return new HsmKey(
                        Pkcs11Uri.parse(text.lines().findFirst().orElseThrow()),
                        stated.orElseThrow(() -> new IOException("it has no public key. Use: granary key attach")));
            }
            byte[] encrypted = blocks.get(ENCRYPTED);
            return encrypted == null
                    ? plain(plainSeed(file, blocks))
                    : new EncryptedKey(file, Pkcs8.parse(encrypted), stated, passphrases);
        } catch (SetupException e) {
            throw e;
        } catch (IOException | RuntimeException e) {
            // The ASN.1 parser throws exceptions of many kinds for a damaged file.
            throw new SetupException("the key file " + file + " cannot be used: " + e.getMessage(), e);
        }
    }

    /** A key in an HSM is labelled after the file. */
    public static StoredKey create(Path file, KeyProtection protection) {
        requireAbsent(file);
        return generate(protection, String.valueOf(file.getFileName()).replaceFirst("\\.key$", ""))
                .writeTo(file);
    }

    /** Generates a key. The label is used only by an HSM. */
    public static NewKey generate(KeyProtection protection, String label) {
        try {
            byte[] seed = KeyFile.newSecret();
            return switch (protection) {
                case KeyProtection.None _ ->
                    new NewKey(plain(seed), HexFormat.of().formatHex(seed) + "\n");
                case KeyProtection.Passphrase(SecretSource source) -> new NewKey(plain(seed), encrypted(seed, source));
                case KeyProtection.Hsm(Pkcs11Uri token) -> named(HsmKey.generate(token, label));
            };
        } catch (IOException e) {
            throw new IllegalStateException("a key cannot be encoded", e);
        }
    }

    /** Writes the file for the key in an HSM that has the URI's id. */
    public static StoredKey attach(Path file, Pkcs11Uri key) {
        requireAbsent(file);
        return named(HsmKey.attach(key)).writeTo(file);
    }

    /** Writes the file for the token's key that has this public half. */
    public static StoredKey attach(Path file, Pkcs11Uri token, PublicKey key) {
        requireAbsent(file);
        return named(HsmKey.attach(token, key)).writeTo(file);
    }

    /** Atomically replaces a plain key file by an encrypted one. */
    public static void encrypt(Path file, SecretSource passphrase) {
        if (!(read(file) instanceof PlainKey)) {
            throw new SetupException(file + " does not hold a plain key, so there is nothing to encrypt");
        }
        try {
            Path real = file.toRealPath();
            AtomicFile.write(real, encrypted(plainSeed(file, blocksIn(KeyFile.privateText(file))), passphrase));
        } catch (IOException e) {
            throw new SetupException("cannot encrypt " + file + ": " + e, e);
        }
    }

    private static byte[] plainSeed(Path file, Map<String, byte[]> blocks) throws IOException {
        byte[] der = blocks.get(PLAIN);
        return der == null ? KeyFile.read(file) : Pkcs8.seedIn(der);
    }

    private static StoredKey plain(byte[] seed) {
        return new PlainKey(Ed25519.SCHEME.signer(seed));
    }

    private static NewKey named(HsmKey key) {
        try {
            return new NewKey(key, key.uri() + "\n" + pem(PUBLIC, Pkcs8.encode(key.publicKey())));
        } catch (IOException e) {
            throw new IllegalStateException("a key cannot be encoded", e);
        }
    }

    private static String encrypted(byte[] seed, SecretSource passphrase) throws IOException {
        return pem(ENCRYPTED, Pkcs8.encrypt(seed, passphrase.choose()))
                + pem(PUBLIC, Pkcs8.encode(plain(seed).publicKey()));
    }

    private static String pem(String type, byte[] der) throws IOException {
        var text = new StringWriter();
        try (var writer = new PemWriter(text)) {
            writer.writeObject(new PemObject(type, der));
        }
        return text.toString();
    }

    private static Map<String, byte[]> blocksIn(String text) throws IOException {
        var blocks = new HashMap<String, byte[]>();
        try (var reader = new PemReader(new StringReader(text))) {
            for (PemObject block = reader.readPemObject(); block != null; block = reader.readPemObject()) {
                blocks.put(block.getType(), block.getContent());
            }
        }
        return blocks;
    }

    /** This check comes first, so that no key is made in an HSM for a file that cannot be written. */
    private static void requireAbsent(Path file) {
        if (Files.exists(file)) {
            throw existsAlready(file);
        }
    }

    private static SetupException existsAlready(Path file) {
        return new SetupException(file + " exists already, and a key is never overwritten");
    }

    private static void create(Path file, String text) {
        try {
            AtomicFile.create(file, text);
        } catch (FileAlreadyExistsException _) {
            throw existsAlready(file);
        } catch (IOException e) {
            throw SetupException.unwritable(file, e);
        }
    }
}
