package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.transaction.TransactionId;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.SecureRandom;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** One caller's questions about transactions that do not exist, and what they cost another caller. */
class OutcomeLookupsIT extends GatewayFixture {
    /** This is within the 512 reads that one caller may have in progress. */
    private static final int AT_ONCE = 480;

    @Test
    void aReaderThatHasStoppedAskingKeepsNobodyFromLearningAnOutcome() {
        // The command pays, so the outcome is not in the gateway's journal. A payee is always in that position.
        new Terminal(network.dir()).run("transfer --from 3 --to 4 --amount 1").done();
        JsonNode entry = gateway.get("/v1/members/4/entries?wait=60").ok().at("/entries/0");
        String outcome = pathOf(entry) + "?wait=30";
        assertThat(gateway.getWithToken(outcome).status()).as("before").isEqualTo(200);
        String token = granary(network.dir(), "gateway", "token", "create", "customer", "--accounts", "5")
                .get("token")
                .stringValue();

        try (var http = HttpClient.newBuilder()
                        .version(HttpClient.Version.HTTP_1_1)
                        .build();
                var callers = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int caller = 0; caller < AT_ONCE; caller++) {
                callers.execute(() -> {
                    for (int round = 0; round < 20; round++) {
                        askForNothing(http, token);
                    }
                });
            }
        }

        assertThat(gateway.getWithToken(outcome).json().get("outcome").asString())
                .as("after the other caller's last request has ended")
                .isEqualTo("settled");
    }

    private void askForNothing(HttpClient http, String token) {
        var id = TransactionId.at(System.currentTimeMillis(), new SecureRandom());
        URI url = process.url().orElseThrow().resolve("/v1/transactions/5/%s/%s?wait=1".formatted(id, "ab".repeat(32)));
        var request = HttpRequest.newBuilder(url).header("Authorization", "Bearer " + token);
        http.sendAsync(request.build(), HttpResponse.BodyHandlers.discarding()).join();
    }
}
