package granary.backoffice.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.Properties;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SqlFailuresTest {
    /** B2268. */
    @ParameterizedTest
    @CsvSource({"SASL authentication failed, false", "no such user, false", "query_wait_timeout, true"})
    void aPoolersRefusalIsToldFromItsOutage(String words, boolean passes) {
        assertThat(SqlFailures.passes(new SQLException("FATAL: " + words, "08P01")))
                .isEqualTo(passes);
    }

    /** B2642. PostgreSQL answers a request for TLS with N if it has none, and with an error if it cannot fork. */
    @ParameterizedTest
    @CsvSource({"N, false", "Ecould not fork new process for connection, true"})
    void aServerWithoutTlsIsToldFromOneThatCannotFork(String answer, boolean passes) throws IOException {
        try (var server = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
            Thread.startVirtualThread(() -> {
                try (Socket client = server.accept()) {
                    client.getInputStream().skipNBytes(8);
                    client.getOutputStream().write(answer.getBytes(StandardCharsets.US_ASCII));
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
            var url = new DatabaseUrl(
                    "postgresql://ann:secret@127.0.0.1:%d/ledger?sslmode=require&sslResponseTimeout=120000"
                            .formatted(server.getLocalPort()));

            assertThatExceptionOfType(SQLException.class)
                    .isThrownBy(() -> url.connect(new Properties()))
                    .matches(failure -> SqlFailures.passes(failure) == passes);
        }
    }

    @Test
    void anOutageIsToldInWordsAndNamesNoClass() {
        assertThat(SqlFailures.inWords(new SQLException("It failed.", new EOFException())))
                .isEqualTo("It failed.");
        assertThat(SqlFailures.inWords(new SQLException("It failed.", new SocketException("Connection reset"))))
                .isEqualTo("It failed. (Connection reset)");
    }
}
