package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.GranaryClient;
import granary.localnet.LocalGateway;
import granary.localnet.LocalNetwork;
import granary.protocol.crypto.Ed25519;
import granary.protocol.genesis.NodeId;
import granary.protocol.list.Selection;
import granary.protocol.register.Account;
import granary.protocol.verify.Verifier;
import granary.runtime.ClientRuntime;
import granary.runtime.DirectorySource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** All executors but one repeat old answers, which are truly sealed. Only the reader's floor can tell against them. */
@Timeout(600)
class StaleExecutorsIT {
    private static final Duration TIMEOUT = Duration.ofSeconds(120);
    private static final String TRANSFER = "{'from': 1, 'to': %d, 'amount': '5'}";
    private static final long PAYEE = 2;

    @Test
    void aGatewayThatWasKilledStillReflectsThePaymentThatItReported(@TempDir Path dir) {
        var granary = new Terminal(dir);
        JsonNode status = granary.offline("up --liars --accounts 100").done();
        try (LocalNetwork network = LocalNetwork.open(dir)) {
            List<NodeId> liars = network.genesis().execution().nodes().subList(0, 3);
            liars.forEach(
                    liar -> granary.offline("node lie %s stale-read", liar).done());
            try (GatewayCaller gateway = callerFor(status)) {
                liars.forEach(liar -> awaitStaleAnswer(network, liar, gateway));
                gateway.signed("/v1/transfers", TRANSFER.formatted(PAYEE)).ok();
            }

            new LocalGateway(dir).kill();

            try (GatewayCaller gateway =
                    callerFor(granary.offline("gateway start").done())) {
                assertThat(gateway.balance(PAYEE)).isEqualTo("1000005");
            }
        } finally {
            granary.offline("down").done();
        }
    }

    @Test
    void everyReaderReflectsATransferThatARestoredFolderReported(@TempDir Path dir) throws IOException {
        var granary = new Terminal(dir);
        JsonNode status = granary.offline("up --liars --accounts 100").done();
        try (LocalNetwork network = LocalNetwork.open(dir);
                GatewayCaller gateway = callerFor(status)) {
            List<NodeId> liars = network.genesis().execution().nodes().subList(0, 3);
            granary.run("balance %d", PAYEE).done();
            byte[] copy = Files.readAllBytes(dir.resolve("floor"));
            liars.forEach(
                    liar -> granary.offline("node lie %s stale-read", liar).done());
            liars.forEach(liar -> awaitStaleAnswer(network, liar, gateway));
            granary.run("transfer --from 1 --to %d --amount 5", PAYEE).done();

            Files.write(dir.resolve("floor"), copy);

            try (var runtime = new ClientRuntime(1)) {
                var stranger = GranaryClient.connect(
                        runtime,
                        DirectorySource.of(network.genesis()),
                        0,
                        network.keys().memberClient(0));
                assertThat(stranger.account(PAYEE, TIMEOUT)
                                .join()
                                .account()
                                .orElseThrow()
                                .balance())
                        .isEqualTo(1_000_005);
                var lister = GranaryClient.connect(
                        runtime,
                        DirectorySource.of(network.genesis()),
                        0,
                        network.keys().memberClient(0));
                var accounts = new Selection.AccountsOf(network.genesis().memberOf(PAYEE));
                assertThat(lister.list(accounts, accounts.start(), 10, TIMEOUT)
                                .join()
                                .records())
                        .anyMatch(record -> record instanceof Account payee
                                && payee.number() == PAYEE
                                && payee.balance() == 1_000_005);
            }
            assertThat(gateway.balance(PAYEE)).isEqualTo("1000005");

            assertThat(granary.run("balance %d", PAYEE).done().get("balance").asLong())
                    .isEqualTo(1_000_005);
        } finally {
            granary.offline("down").done();
        }
    }

    /** Until its answer about the payee stands still while the ledger goes on. */
    private static void awaitStaleAnswer(LocalNetwork network, NodeId liar, GatewayCaller gateway) {
        var verifier = new Verifier(network.genesis(), Ed25519.SCHEME);
        try (var runtime = new ClientRuntime(1)) {
            var client = GranaryClient.connect(
                            runtime,
                            DirectorySource.unstored(verifier),
                            0,
                            network.keys().memberClient(0),
                            liar::equals)
                    .atFloor();
            long height;
            do {
                height = client.account(PAYEE, TIMEOUT).join().height();
                gateway.signed("/v1/transfers", TRANSFER.formatted(PAYEE + 1)).ok();
            } while (client.account(PAYEE, TIMEOUT).join().height() > height);
        }
    }

    private static GatewayCaller callerFor(JsonNode status) {
        return new GatewayCaller(
                status.get("gateway").stringValue(),
                Path.of(status.get("gateway_token_file").stringValue()));
    }
}
