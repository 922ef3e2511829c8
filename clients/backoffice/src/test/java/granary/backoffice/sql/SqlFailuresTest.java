package granary.backoffice.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.EOFException;
import java.net.SocketException;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class SqlFailuresTest {
    @Test
    void anOutageIsToldInWordsAndNamesNoClass() {
        assertThat(SqlFailures.inWords(new SQLException("It failed.", new EOFException())))
                .isEqualTo("It failed.");
        assertThat(SqlFailures.inWords(new SQLException("It failed.", new SocketException("Connection reset"))))
                .isEqualTo("It failed. (Connection reset)");
    }
}
