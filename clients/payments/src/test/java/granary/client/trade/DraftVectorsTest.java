package granary.client.trade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.protocol.crypto.Ed25519;
import granary.protocol.verify.Verifier;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/** Judges the drafts that {@code draft-vectors.test.ts} publishes. */
class DraftVectorsTest {
    @ParameterizedTest(name = "{0}")
    @CsvFileSource(files = "../../docs/vectors/drafts.csv", numLinesToSkip = 1, maxCharsPerColumn = 20_000)
    void aSignerIsToldWhoseIdADraftUsesAndRefusesABystanders(String name, String origin, String file) {
        if (origin.equals("refused")) {
            assertThatThrownBy(() -> summaryOf(file)).hasMessageContaining("its origin is not one of its parties");
        } else {
            assertThat(summaryOf(file).lines().findFirst().orElseThrow()).endsWith(" of " + origin);
        }
    }

    private static String summaryOf(String base64) {
        String json = new String(Base64.getDecoder().decode(base64), StandardCharsets.UTF_8);
        return DraftSummary.of(Draft.read(json, new Verifier(Market.GENESIS.atVersion(2), Ed25519.SCHEME)), Set.of())
                .text();
    }
}
