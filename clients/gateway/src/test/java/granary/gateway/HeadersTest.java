package granary.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the HTTP server would do to a request's head, if it were left to its defaults. */
class HeadersTest extends SilentLedgerFixture {
    @Test
    void aTokenInAnotherCaseIsNotTakenForTheLastOneOnItsConnection() {
        String wrong = "Bearer " + token().toUpperCase(Locale.ROOT);
        for (int round = 0; round < 4; round++) {
            assertThat(code(send(signed("/v1/transfers", "{")))).isEqualTo("bad-json");
        }
        for (int round = 0; round < 4; round++) {
            assertThat(code(send(signed("/v1/transfers", "{").setHeader("Authorization", wrong))))
                    .isEqualTo("no-token");
            assertThat(code(send(signed("/v1/transfers", "{")))).isEqualTo("bad-json");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Authorization: Bearer a\r\nAuthorization: Bearer b",
                "Origin: " + FRIEND + "\r\nOrigin: https://other.example",
                "Last-Event-ID: 1\r\nLast-Event-ID: 2",
                "Host: 127.0.0.1",
                "Idempotency-Key: a\r\n b",
                "X-HTTP-Method-Override: POST"
            })
    void aHeadThatCouldBeReadInTwoWaysIsRefused(String headers) throws IOException {
        assertThat(statusFor("GET /v1/errors HTTP/1.1\r\nHost: localhost\r\n" + headers))
                .contains("400");
    }

    @Test
    void aRepeatedKeyIsRefused() {
        assertThat(code(send(signed("/v1/transfers", TRANSFER).header("Idempotency-Key", "key"))))
                .isEqualTo("bad-idempotency-key");
    }

    /** A floor that was dropped would give a stale answer. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "?floor=%zz HTTP/1.1",
                "?flor=1 HTTP/1.1\r\nContent-Type: text/plain; charset=unheard-of",
                "?floor=x HTTP/1.1\r\nContent-Type: text/plain; charset=unheard-of"
            })
    void aParameterThatCannotBeReadIsNotDropped(String rest) throws IOException {
        assertThat(statusFor("GET /v1/accounts/0" + rest + "\r\nHost: localhost"))
                .contains("400");
    }

    @Test
    void theBodysCharsetDoesNotChangeTheQuery() {
        var request = signed("/v1/transfers?wait=%31", TRANSFER).header("Content-Type", "text/plain; charset=UTF-16");

        assertThat(code(send(request))).isEqualTo("unanswered");
    }
}
