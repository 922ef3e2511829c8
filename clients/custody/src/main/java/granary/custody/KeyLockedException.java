package granary.custody;

import granary.protocol.crypto.SignerUnavailableException;

/** Thrown when a key's PIN or passphrase is missing or wrong. Retrying cannot help until a person corrects it. */
public final class KeyLockedException extends SignerUnavailableException {
    private static final long serialVersionUID = 1L;

    KeyLockedException(String problem) {
        super(problem);
    }
}
