package granary.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class IdempotencyKeyTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            invoice 1   | invoice 1
            "invoice 1" | invoice 1
            a\\b        | a\\b
            "a\\\\b"    | a\\b
            "a\\"b"     | a"b
            a"b         | a"b
            1,1         | 1,1
            a;b=2       | a;b=2
            """)
    void aQuotedKeyIsTheSameAsItsBareSpelling(String header, String key) {
        assertThat(IdempotencyKey.ofHeader(header).text()).isEqualTo(key);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"", "\"\"", "\"a\";try=2", "\"a\", \"a\"", "a, a", "\"a", "\"a\\b\"", "\"a\\\"", "é", "a\tb"})
    void anythingElseIsRefused(String header) {
        assertThatThrownBy(() -> IdempotencyKey.ofHeader(header).text()).hasMessageContaining("give one");
    }

    @Test
    void aHeaderThatAProxyHasJoinedWithNoSpaceIsRefusedToo() {
        assertThat(IdempotencyKey.ofHeader("invoice-1042,invoice-1042").parsed())
                .isEmpty();
        assertThat(IdempotencyKey.ofHeader("\"invoice-1042,invoice-1042\"").parsed())
                .isPresent();
    }

    @Test
    void theLengthIsThatOfTheKeyAndNotOfItsEscapes() {
        assertThat(IdempotencyKey.ofHeader("\"" + "\\\\".repeat(255) + "\"").text())
                .hasSize(255);
        assertThatThrownBy(() -> IdempotencyKey.ofHeader("k".repeat(256))).hasMessageContaining("give one");
    }

    @Test
    void eitherSpellingFindsWhatTheLastReleaseFiledUnderTheOther() {
        assertThat(IdempotencyKey.ofHeader("a\\b").oldSpellings()).containsExactly("a\\b", "a\\\\b");
        assertThat(IdempotencyKey.ofHeader("\"a\\\\b\"").oldSpellings()).containsExactly("a\\\\b", "a\\b");
        assertThat(IdempotencyKey.ofHeader("\"a\";try=2").oldSpellings()).containsExactly("\"a\";try=2");
    }
}
