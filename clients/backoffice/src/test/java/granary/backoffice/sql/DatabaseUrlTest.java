package granary.backoffice.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.runtime.SetupException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Properties;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.Driver;

class DatabaseUrlTest {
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
