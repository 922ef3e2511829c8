package granary.member.ceremony;

import granary.custody.KeyFiles;
import granary.custody.KeyFiles.NewKey;
import granary.custody.KeyProtection;
import granary.protocol.crypto.PublicKey;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * A new member's governance key and observer's key, before they are written. Neither goes into the HSM that has its other keys. A
 * gateway knows that token's PIN and so could vote, and a follower that knew it could pay.
 *
 * @param madeHere the governance key, unless the member made it elsewhere
 */
record SeparateKeys(PublicKey governanceKey, Optional<NewKey> madeHere, NewKey observer) {
    static SeparateKeys generate(Path dir, Optional<PublicKey> governanceKey, KeyProtection protection) {
        NewKey observer = KeyFiles.generate(KeyProtection.NONE, "observer");
        if (governanceKey.isPresent()) {
            return new SeparateKeys(governanceKey.get(), Optional.empty(), observer);
        }
        if (Files.exists(governanceKeyFile(dir))) {
            throw SecretFiles.existsAlready(governanceKeyFile(dir));
        }
        NewKey made = KeyFiles.generate(
                protection instanceof KeyProtection.Hsm ? KeyProtection.NONE : protection, "governance");
        return new SeparateKeys(made.key().publicKey(), Optional.of(made), observer);
    }

    /** The file lies beside the folder, so that no copy of the folder can vote. */
    static Path governanceKeyFile(Path dir) {
        Path whole = dir.toAbsolutePath().normalize();
        return whole.resolveSibling(whole.getFileName() + ".governance.key");
    }

    PublicKey observerKey() {
        return observer.key().publicKey();
    }

    void writeFor(Path dir) {
        madeHere.ifPresent(key -> key.writeTo(governanceKeyFile(dir)));
        observer.writeTo(dir.resolve(MemberFolder.OBSERVER_KEY));
    }
}
