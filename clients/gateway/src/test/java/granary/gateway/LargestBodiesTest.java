package granary.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** B3265 and B3266. The ledger is silent, so a request that passes every limit ends as {@code unanswered}. */
class LargestBodiesTest extends SilentLedgerFixture {
    private static final int BULK_BYTES = 4 << 20;
    private static final String ASSET = "\"asset\":\"UNIT@0\"";
    private static final String LIEN =
            "{\"reference\":\"lien\",\"memo\":\"m\",\"operations\":[{\"type\":\"place-hold\",\"from\":0,\"to\":1,"
                    + ASSET + ",\"amount\":\"1\",\"poster\":1,\"releaser\":1,\"expires\":\"2100-01-01T00:00:00Z\"}]}";
    private static final String CLEARING = IntStream.rangeClosed(1, 1000)
            .mapToObj(account -> "{\"account\":" + account + ",\"amount\":\"1\"}")
            .collect(Collectors.joining(
                    ",", "{\"operations\":[{\"type\":\"clear\",\"house\":0," + ASSET + ",\"positions\":[", "]}]}"));

    @Test
    void theLargestBulksOfLiensAndOfClearingsAreRead() {
        assertThat(code(send(signed("/v1/operations/bulk?wait=3", bulkOf(10_000, LIEN)))))
                .isEqualTo("unanswered");
        String clearings = bulkOf(BULK_BYTES / (CLEARING.length() + 1) - 1, CLEARING);
        assertThat(code(send(signed("/v1/operations/bulk?wait=3", clearings)))).isEqualTo("unanswered");
    }

    @Test
    void denserJunkIsTooLargeAndIsToldTheLimit() {
        HttpResponse<String> answer = send(signed("/v1/operations/bulk", bulkOf(BULK_BYTES / 4, "{}")));

        assertThat(code(answer)).isEqualTo("too-large");
        assertThat(answer.body()).contains("1048576");
    }

    @Test
    void aBodyThatStatesNoLengthHasTheSameLimits() {
        assertThat(code(streamed("/v1/operations?wait=2", CLEARING + " ".repeat(200 << 10))))
                .isEqualTo("unanswered");
        assertThat(code(streamed("/v1/operations/bulk?wait=2", bulkOf(1000, LIEN))))
                .isEqualTo("unanswered");

        HttpResponse<String> beyond =
                streamed("/v1/operations", CLEARING + " ".repeat((256 << 10) + 1 - CLEARING.length()));
        assertThat(code(beyond)).isEqualTo("too-large");
        assertThat(beyond.body()).contains("262144");
    }

    private HttpResponse<String> streamed(String path, String body) {
        return send(signed(path, "")
                .POST(HttpRequest.BodyPublishers.ofInputStream(
                        () -> new ByteArrayInputStream(body.getBytes(StandardCharsets.UTF_8)))));
    }

    private static String bulkOf(int count, String transaction) {
        return "{\"transactions\":[" + String.join(",", Collections.nCopies(count, transaction)) + "]}";
    }
}
