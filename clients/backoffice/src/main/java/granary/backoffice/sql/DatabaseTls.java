package granary.backoffice.sql;

import granary.runtime.SetupException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGProperty;
import org.postgresql.ssl.DefaultJavaSSLFactory;

/**
 * Gives the TLS settings the meaning that they have for PostgreSQL's own clients. The driver's default falls back to plain
 * text, and its {@code require} believes any certificate.
 *
 * @param environment the process's variables
 */
record DatabaseTls(Map<String, String> environment, Path home) {
    private static final String FULL = "verify-full";
    private static final String PUBLIC_AUTHORITIES = "system";

    static DatabaseTls ofThisProcess() {
        return new DatabaseTls(System.getenv(), Path.of(System.getProperty("user.home")));
    }

    /** Throws a {@link SetupException} if the settings contradict each other. */
    void applyTo(Properties settings, boolean isLoopback) {
        Optional<String> authorities = given(PGProperty.SSL_ROOT_CERT.getOrNull(settings))
                .or(() -> given(environment.get("PGSSLROOTCERT")))
                .or(this::usualFile);
        boolean arePublic = authorities.equals(Optional.of(PUBLIC_AUTHORITIES));
        String mode = given(PGProperty.SSL_MODE.getOrNull(settings))
                .orElseGet(() -> modeIfUnset(settings, isLoopback && !arePublic))
                .toLowerCase(Locale.ROOT);
        if (mode.equals("require") && authorities.isPresent()) {
            mode = arePublic ? FULL : "verify-ca";
        }
        if (arePublic && !mode.equals(FULL)) {
            throw new SetupException(
                    "anybody can get a certificate from a public authority, so sslrootcert=system needs"
                            + " sslmode=verify-full, and not " + mode);
        }
        PGProperty.SSL_MODE.set(settings, mode);
        PGProperty.SSL_ROOT_CERT.set(settings, authorities.orElse(null));
        if (arePublic) {
            PGProperty.SSL_FACTORY.set(settings, DefaultJavaSSLFactory.class.getName());
        }
    }

    /** Only the URL's {@code sslmode} can waive the verification, so {@code PGSSLMODE} counts only where none is the default. */
    private String modeIfUnset(Properties settings, boolean mayBePlain) {
        String ssl = PGProperty.SSL.getOrNull(settings);
        boolean isDeclined = "false".equalsIgnoreCase(ssl);
        if (isDeclined && !mayBePlain) {
            throw new SetupException("this database must be verified unless its URL sets sslmode. For plain text, write"
                    + " sslmode=disable in place of ssl=false");
        }
        if (!mayBePlain || (ssl != null && !isDeclined)) {
            return FULL;
        }
        return given(environment.get("PGSSLMODE"))
                .filter(mode -> mode.matches("require|verify-ca|verify-full"))
                .orElse("prefer");
    }

    private Optional<String> usualFile() {
        return Stream.concat(Stream.of(home), given(environment.get("HOME")).map(Path::of).stream())
                .map(folder -> folder.resolve(".postgresql/root.crt"))
                .filter(Files::exists)
                .map(Path::toString)
                .findFirst();
    }

    private static Optional<String> given(@Nullable String value) {
        return Optional.ofNullable(value).filter(text -> !text.isEmpty());
    }
}
