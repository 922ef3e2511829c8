package granary.backoffice.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.EOFException;
import java.net.SocketException;
import java.sql.SQLException;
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

    @Test
    void anOutageIsToldInWordsAndNamesNoClass() {
        assertThat(SqlFailures.inWords(new SQLException("It failed.", new EOFException())))
                .isEqualTo("It failed.");
        assertThat(SqlFailures.inWords(new SQLException("It failed.", new SocketException("Connection reset"))))
                .isEqualTo("It failed. (Connection reset)");
    }
}
