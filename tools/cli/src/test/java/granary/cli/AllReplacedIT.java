package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.GranaryClient;
import granary.client.answer.Answer;
import granary.client.file.FileVerdict;
import granary.client.file.ReceiptFile;
import granary.files.settings.HostAndPort;
import granary.localnet.LocalNetwork;
import granary.protocol.crypto.Ed25519;
import granary.protocol.genesis.Layer;
import granary.protocol.membership.Address;
import granary.protocol.state.Receipt;
import granary.protocol.verify.Verifier;
import granary.runtime.ClientRuntime;
import granary.runtime.DirectorySource;
import granary.testkit.Slow;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Every founding node is replaced at once, and its data and key are deleted. */
@Slow(seconds = 90)
@Timeout(900)
class AllReplacedIT {
    @Test
    void aClientWithOnlyGenesisAndOneAddressProvesATransferOfTheFirstEpoch(@TempDir Path dir) throws Exception {
        try (var ledger = new OldLedger(dir);
                var runtime = new ClientRuntime(1)) {
            Terminal granary = ledger.granary;
            JsonNode founded = ledger.up();
            granary.run("transfer --from 190 --to 191 --amount 7 --receipt ~/first.json")
                    .done();
            granary.offline("amend --replace ordering:0-3,storage:0-3,execution:0-3")
                    .done();
            assertThat(founded.get("nodes"))
                    .hasSize(12)
                    .noneMatch(node -> Files.exists(Path.of(node.get("data_dir").asString())));
            HostAndPort contact = HostAndPort.parse(granary.offline("status")
                    .done()
                    .get("nodes")
                    .get(0)
                    .get("address")
                    .asString());

            try (LocalNetwork network = LocalNetwork.open(granary.dir());
                    GranaryClient reader = GranaryClient.connect(
                            runtime,
                            DirectorySource.of(network.genesis()),
                            0,
                            network.keys().memberClient(0),
                            node -> node.layer() == Layer.EXECUTION);
                    GranaryClient client = GranaryClient.connect(
                            runtime,
                            DirectorySource.of(network.genesis())
                                    .withContacts(List.of(new Address(contact.host(), contact.port()))),
                            0,
                            network.keys().memberClient(0))) {
                var kept = (FileVerdict.Genuine<ReceiptFile>) ReceiptFile.check(
                        Files.readString(granary.dir().resolve("first.json")),
                        new Verifier(network.genesis(), Ed25519.SCHEME));
                Receipt first = kept.file().receipt();

                Answer answer =
                        client.outcome(first.key(), Duration.ofMinutes(2)).join();

                assertThat(answer).isInstanceOfSatisfying(Answer.Settled.class, settled -> {
                    assertThat(settled.receipt().height()).isEqualTo(first.height());
                    assertThat(settled.receipt().seal().epoch()).isOne();
                });
                assertThat(reader.account(190, Duration.ofMinutes(1)).join().height())
                        .as("a read by a client of the same runtime that can reach no node by itself (B942)")
                        .isGreaterThan(first.height());
            }
        }
    }
}
