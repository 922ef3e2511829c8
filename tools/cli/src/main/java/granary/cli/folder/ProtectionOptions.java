package granary.cli.folder;

import granary.custody.KeyProtection;
import granary.custody.Pkcs11Uri;
import granary.custody.SecretSource;
import granary.runtime.SetupException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --hsm} and {@code --encrypt} options, which choose how a new key is protected. */
public final class ProtectionOptions {
    @Option(
            names = "--hsm",
            paramLabel = "URI",
            description = "Make the key in this token: 'pkcs11:token=LABEL?module-path=LIBRARY'."
                    + " The PIN is asked for, or read from the file that GRANARY_PIN_FILE names.")
    private @Nullable String token;

    // Makes a stolen file useless without the passphrase, at the work of scrypt with N = 131,072 for each guess. The
    // time was not measured. Off because every use of the key then needs the passphrase. Turn it on for a key that
    // moves money and is not in an HSM. See journal/key-custody.md.
    @Option(
            names = "--encrypt",
            description = "Encrypt the key's file."
                    + " The passphrase is asked for, or read from the file that GRANARY_PASSPHRASE_FILE names.")
    private boolean encrypt;

    public KeyProtection chosen() {
        if (token == null) {
            return encrypt ? new KeyProtection.Passphrase(SecretSource.PASSPHRASE) : KeyProtection.NONE;
        }
        if (encrypt) {
            throw new SetupException("give either --hsm or --encrypt. The file of a key in an HSM holds no secret");
        }
        return new KeyProtection.Hsm(Pkcs11Uri.parse(token));
    }

    public boolean inHsm() {
        return token != null;
    }
}
