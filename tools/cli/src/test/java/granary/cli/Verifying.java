package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.localnet.LocalNetwork;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** What {@code verify} says of true files that are meant to mislead. It runs on the network of {@link SettlementIT}. */
abstract class Verifying {
    private final Terminal granary;
    private final Path dir;

    Verifying(Terminal granary, Path dir) {
        this.granary = granary;
        this.dir = dir;
    }

    /** The payee knows the id and the reference from its own statement, and has none of the payer's keys. */
    @Test
    void aStrangersCopyOfASettledPaymentDoesNotPassForItsRefusal() throws IOException {
        String payment = "transfer --from 2901 --to 2902 --amount 5 --reference invoice-42";
        String id =
                granary.run(payment + " --receipt ~/real.json").done().get("id").asString();
        try (var network = LocalNetwork.open(dir)) {
            Terminal.ofMember(dir.resolve("payee"), network, 2)
                    .run(payment + " --id %s --receipt %s", id, dir.resolve("copy.json"))
                    .wasRefusedInDoubt("wrong-key");
        }

        JsonNode real = verify("real.json");
        JsonNode copy = verify("copy.json");

        assertThat(real.has("caution")).isFalse();
        assertThat(copy.path("caution").asString()).contains("not the outcome of the id", "may have gone through");
        assertThat(List.of("signers", "body_hash"))
                .noneMatch(field -> copy.path(field).equals(real.path(field)));
    }

    /** The payee chooses the reference, when it writes the invoice. */
    @Test
    void aReceiptVerifiesWhateverItsReference() {
        granary.run("transfer --from 2903 --to 2904 --amount 5 --reference granary-payment-2 --receipt ~/named.json")
                .done();

        assertThat(verify("named.json").get("reference").asString()).isEqualTo("granary-payment-2");
    }

    @Test
    void aPayeesReceiptHasTheDebitBesideTheCreditThoughOtherPaymentsSurroundThem() throws IOException {
        Files.writeString(dir.resolve("both-ways.json"), """
                [{"type": "transfer", "from": 2905, "to": 2906, "amount": "9", "asset": "UNIT@0"},
                 {"type": "transfer", "from": 2906, "to": 2905, "amount": "8", "asset": "UNIT@0"}]""");
        granary.run("transfer --from 2905 --to 2906 --amount 1").done();
        granary.run("trade draft ~/both-ways.json --out ~/both-ways.draft").done();
        granary.offline("trade sign ~/both-ways.draft --yes").done();
        String id =
                granary.run("trade submit ~/both-ways.draft").done().get("id").asString();
        granary.run("transfer --from 2905 --to 2906 --amount 2").done();

        granary.run("receipt --account 2906 --id %s --out ~/whole.json", id).done();

        assertThat(verify("whole.json").findValuesAsString("amount")).containsExactly("9", "-8");
    }

    private JsonNode verify(String file) {
        return granary.offline("verify ~/%s --genesis ~/genesis.json", file).done();
    }
}
