package granary.backoffice.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.runtime.SetupException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.Driver;

class DatabaseUrlTest {
    private static final Path NOWHERE = Path.of("/nonexistent");

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        postgresql://db:6432/ledger?user=ann&password=a%26b        | db 6432 ledger ann a&b
        jdbc:postgresql://db/ledger?user=ann&password=a+b          | db 5432 ledger ann a b
        postgresql://ann:a+b%2F@db:6432/ledger                     | db 6432 ledger ann a+b/
        postgres://ann:a@b@db/ledger?sslmode=verify-full           | db 5432 ledger ann a@b
        postgresql://db:6432?user=ann&password=p                   | db 6432 ann ann p
        postgresql://ann:p@[::1]:6432,db/my%20ledger               | [::1],db 6432,5432 my ledger ann p
        postgresql:///ledger?host=db&port=6432&user=ann&password=p | db 6432 ledger ann p
        """)
    void bothFormsAreRead(String url, String meant) {
        Properties settings = new DatabaseUrl(url).settings(new Properties());

        assertThat(String.join(
                        " ",
                        Stream.of("PGHOST", "PGPORT", "PGDBNAME", "user", "password")
                                .map(settings::getProperty)
                                .toList()))
                .isEqualTo(meant);
    }

    /** B2265. The first message is too large for the sockets' buffers, as a page of entries can be. */
    @Test
    @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aServerThatReadsNothingIsAnOutage() throws IOException {
        try (var deaf = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            var url = new DatabaseUrl("postgresql://granary@localhost:%d/db?sslmode=disable&socketTimeout=1"
                    .formatted(deaf.getLocalPort()));
            var large = new Properties();
            large.setProperty("options", "x".repeat(16 << 20));

            assertThatThrownBy(() -> url.connect(large))
                    .isInstanceOfSatisfying(
                            SQLException.class,
                            failure -> assertThat(SqlFailures.passes(failure)).isTrue());
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        postgresql://db.example/ledger                             | verify-full
        postgresql://localhost,[::1],127.0.0.2,192.0.2.1/ledger    | prefer prefer prefer verify-full
        postgresql://localhost/ledger?host=db.example              | verify-full
        postgresql://127.0.0.1.example/ledger                      | verify-full
        postgresql://db.example/ledger?sslmode=disable             | disable
        postgresql://db.example/ledger?sslmode=require&sslrootcert=ca | verify-ca
        postgresql://db.example/ledger?sslmode=require             | require
        postgresql://localhost/ledger?sslrootcert=system           | verify-full
        postgresql://localhost/ledger?ssl=true                     | verify-full
        """)
    void aHostBeyondLoopbackIsVerifiedUnlessTheUrlSaysOtherwise(String url, String modes) {
        assertThat(ofEachAttempt(url, "sslmode")).isEqualTo(modes);
    }

    /** B3222. */
    @Test
    void requireVerifiesByTheAuthorityThatPsqlWouldFind(@TempDir Path home) throws IOException {
        String url = "postgresql://db.example/ledger?sslmode=require";
        Path usual = Files.createFile(
                Files.createDirectory(home.resolve(".postgresql")).resolve("root.crt"));

        for (DatabaseTls tls : List.of(
                new DatabaseTls(Map.of(), home),
                new DatabaseTls(Map.of("HOME", home.toString()), NOWHERE),
                new DatabaseTls(Map.of("PGSSLROOTCERT", usual.toString()), NOWHERE))) {
            assertThat(ofEachAttempt(url, "sslmode", tls)).isEqualTo("verify-ca");
            assertThat(ofEachAttempt(url, "sslrootcert", tls)).isEqualTo(usual.toString());
        }
    }

    @ParameterizedTest
    @CsvSource({"verify-ca, verify-ca verify-full", "disable, prefer verify-full"})
    void theEnvironmentsModeCanOnlyAddToTheChecks(String mode, String modes) {
        var tls = new DatabaseTls(Map.of("PGSSLMODE", mode), NOWHERE);

        assertThat(ofEachAttempt("postgresql://localhost,db/ledger", "sslmode", tls))
                .isEqualTo(modes);
    }

    /** B3222 and B3273. */
    @ParameterizedTest
    @CsvSource({
        "sslrootcert=system&sslmode=verify-ca, needs sslmode=verify-full",
        "sslrootcert=system&sslmode=prefer, needs sslmode=verify-full",
        "ssl=false, sslmode=disable",
        "ssl=require, ssl must be one of",
        "sslmode=, sslmode must be one of",
        "gssencmode=on, gssEncMode must be one of",
        "targetServerType=PRIMARY, targetServerType must be one of",
        "tcpKeepAlive=1, tcpKeepAlive must be one of",
        "protocolVersion=2, protocolVersion must be one of",
        "connectTimeout=-1, connectTimeout must be a number",
        "connect_timeout=5s, connectTimeout must be a number"
    })
    void aParameterThatCannotMeanWhatItSaysIsRefused(String query, String complaint) {
        assertThatThrownBy(() -> ofEachAttempt("postgresql://db.example/ledger?" + query, "sslmode"))
                .isInstanceOf(SetupException.class)
                .hasMessageContaining(complaint);
    }

    /** B2710. */
    @Test
    void eachHostHasItsOwnLineOfThePasswordFile(@TempDir Path dir) throws IOException {
        Path file =
                Files.writeString(dir.resolve("pgpass"), "one:5432:ledger:ann:a\n\\:\\:1:6432:*:ann:b\n*:*:*:*:c\n");
        System.setProperty("org.postgresql.pgpassfile", file.toString());
        try {
            assertThat(ofEachAttempt("postgresql://ann@one,[::1]:6432,other/ledger", "password"))
                    .isEqualTo("a b c");
        } finally {
            System.clearProperty("org.postgresql.pgpassfile");
        }
    }

    private static String ofEachAttempt(String url, String setting) {
        return ofEachAttempt(url, setting, new DatabaseTls(Map.of(), NOWHERE));
    }

    private static String ofEachAttempt(String url, String setting, DatabaseTls tls) {
        return new DatabaseHosts(new DatabaseUrl(url), tls)
                .attempts(new Properties()).stream()
                        .map(settings -> String.valueOf(settings.getProperty(setting)))
                        .collect(Collectors.joining(" "));
    }

    @Test
    void postgresqlsOwnParametersAreHeeded() {
        var defaults = new Properties();
        defaults.setProperty("ApplicationName", "ours");

        assertThat(new DatabaseUrl("postgresql://db/ledger?connect_timeout=3&application_name=theirs"
                                + "&target_session_attrs=read-write")
                        .settings(defaults))
                .containsEntry("connectTimeout", "3")
                .containsEntry("ApplicationName", "theirs")
                .containsEntry("targetServerType", "primary");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "postgresql://db/ledger/more?password=hidden",
                "postgresql://db/ledger&password=hidden",
                "postgresql://db/ledger?user=ann?password=hidden",
                "postgresql://db/ledger?user=ann;password=hidden",
                "postgresql://db/ledger?password=hidden%",
                "postgresql://db:99999/ledger?password=hidden",
                "postgresql://db/ledger?sslmode=strict&password=hidden",
                "postgresql:///ledger?host=/run/postgresql&password=hidden",
                "postgresql://db/ledger?password=half&hidden",
                "postgresql://db/ledger?sslcrl=revoked.pem&password=hidden",
                "postgresql://db/ledger?hostaddr=127.0.0.2&password=hidden",
                "postgresql://ann:hidden/ledger",
                "postgresql://ann:12/hidden@db/ledger",
                "postgresql://ann:12?hidden@db/ledger",
                "postgresql:/ann:hidden@db/ledger",
                "mysql://ann:hidden@db/ledger",
                "host=db password=hidden"
            })
    void aMalformedOneIsRefusedAndItsPasswordIsShownNowhere(String url) {
        Logger driver = Logger.getLogger(Driver.class.getName());
        List<String> logged = new ArrayList<>();
        driver.setLevel(Level.ALL);
        driver.setFilter(line -> !logged.add(line.getMessage() + Arrays.toString(line.getParameters())));
        try {
            assertThatThrownBy(() -> new DatabaseUrl(url))
                    .isInstanceOf(SetupException.class)
                    .hasMessageNotContaining("hidden")
                    .hasNoCause();
        } finally {
            driver.setFilter(null);
            driver.setLevel(null);
        }
        assertThat(logged).noneMatch(line -> line.contains("hidden"));
    }
}
