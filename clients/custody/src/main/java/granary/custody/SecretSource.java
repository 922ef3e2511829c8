package granary.custody;

import granary.runtime.SetupException;
import java.io.File;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Obtains a PIN or a passphrase from the first line of a file, or else from a person at the terminal. The secret is
 * never an argument or an environment variable's value, which other processes can see. This class is thread-safe.
 */
public final class SecretSource {
    /** This source reads the file that {@code GRANARY_PASSPHRASE_FILE} names, if that is set. */
    public static final SecretSource PASSPHRASE = named("passphrase", "GRANARY_PASSPHRASE_FILE");

    private static final int LEAST_CHARACTERS = 12;

    // Unlike Java's console, this works while the command's output goes to a pipe.
    private static final String ASK_WITHOUT_ECHO = """
            exec 2>/dev/tty </dev/tty || exit
            IFS= read -rs -p "$1" typed && echo >&2 && printf %s "$typed"
            """;

    private final String kind;
    private final Optional<Path> file;
    private final String advice;

    /** The secrets that have worked are kept, so that nobody types one twice, and so that the file may be a pipe. */
    private final List<String> known = new ArrayList<>();

    private @Nullable String chosen;

    private SecretSource(String kind, Optional<Path> file, String advice) {
        this.kind = kind;
        this.file = file;
        this.advice = advice;
    }

    public static SecretSource passphraseIn(Path file) {
        return new SecretSource("passphrase", Optional.of(file), "");
    }

    static SecretSource pin(Optional<Path> file) {
        return file.isPresent() ? new SecretSource("PIN", file, "") : named("PIN", "GRANARY_PIN_FILE");
    }

    private static SecretSource named(String kind, String variable) {
        return new SecretSource(
                kind,
                Optional.ofNullable(System.getenv(variable)).map(Path::of),
                "Set " + variable + " to a file that holds it");
    }

    /** Tries the known secrets and then a newly obtained one, and returns what the attempt gives for the right one. */
    synchronized <T> T unlock(String subject, Function<String, Optional<T>> attempt) {
        for (String secret : known) {
            Optional<T> opened = attempt.apply(secret);
            if (opened.isPresent()) {
                return opened.get();
            }
        }
        String secret = obtain(subject);
        T opened = attempt.apply(secret).orElseThrow(() -> wrongFor(subject));
        known.add(secret);
        return opened;
    }

    /** Returns the one passphrase for all the keys that this process encrypts. A person types it twice. */
    synchronized String choose() {
        if (chosen == null) {
            String secret = obtain("the new key files");
            if (secret.length() < LEAST_CHARACTERS) {
                throw new SetupException("a " + kind + " needs at least " + LEAST_CHARACTERS + " characters");
            }
            if (file.isEmpty() && !secret.equals(obtain("them, again"))) {
                throw new SetupException("the two differ, so no key was written");
            }
            chosen = secret;
            known.add(secret);
        }
        return chosen;
    }

    /** Reads or asks anew each time. */
    String obtain(String subject) {
        return file.map(this::read).orElseGet(() -> ask(subject));
    }

    KeyLockedException wrongFor(String subject) {
        return new KeyLockedException("the %s%s is wrong for %s"
                .formatted(kind, file.map(path -> " in " + path).orElse(""), subject));
    }

    /** The file's group may read it, as it can a credential that systemd passes on. */
    private String read(Path path) {
        try {
            if (Files.getPosixFilePermissions(path).contains(PosixFilePermission.OTHERS_READ)) {
                throw new KeyLockedException(
                        "anybody can read the %s in %s. Run: chmod 600 %2$s".formatted(kind, path));
            }
            return Files.readString(path)
                    .lines()
                    .findFirst()
                    .filter(line -> !line.isEmpty())
                    .orElseThrow(() -> new KeyLockedException("there is no " + kind + " in " + path));
        } catch (CharacterCodingException _) {
            throw new KeyLockedException("the %s in %s is not UTF-8 text".formatted(kind, path));
        } catch (IOException e) {
            throw new KeyLockedException("cannot read the %s in %s: %s".formatted(kind, path, e));
        }
    }

    private String ask(String subject) {
        try {
            Process asking = new ProcessBuilder(
                            "bash", "-c", ASK_WITHOUT_ECHO, "ask", "The " + kind + " of " + subject + ": ")
                    .redirectInput(new File("/dev/null"))
                    .start();
            String typed = new String(asking.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            if (!typed.isEmpty()) {
                return typed;
            }
        } catch (IOException _) {
            // There is no way to ask, which comes to the same as having nobody to ask.
        }
        throw new KeyLockedException("nobody has given the %s of %s. %s".formatted(kind, subject, advice));
    }
}
