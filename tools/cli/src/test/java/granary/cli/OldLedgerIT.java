package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.testkit.Cores;
import granary.testkit.Slow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** This release's nodes go on with a ledger that 0.2.0 stored. */
@Slow(seconds = 300)
@Timeout(600)
@Cores(2)
class OldLedgerIT {
    @Test
    void itOpensWholeAndGoesOnAlsoBesideAnotherCopyOfItself(@TempDir Path dir) throws Exception {
        try (var first = new OldLedger(dir.resolve("first"));
                var second = new OldLedger(dir.resolve("second"))) {
            JsonNode nodes = first.up().get("nodes");
            assertThat(nodes.valueStream().map(node -> node.get("version").stringValue()))
                    .hasSize(12)
                    .containsOnly(first.granary.offline("--version").out().strip());
            first.assertNothingHasMoved();
            first.assertProofsVerify(4);
            first.assertOldEntriesAreStillProven();
            first.granary.run("transfer --from 190 --to 191 --amount 7").done();
            assertThat(first.granary.run("balance 191").done().get("balance").asLong())
                    .isEqualTo(1_000_007);
            assertAuditPassesFromTheFirstBlock(first);

            // The first copy has the ports, and this machine remembers later votes of all the orderers' keys.
            assertThat(second.up().at("/nodes/0/address")).isNotEqualTo(nodes.at("/0/address"));
            second.assertNothingHasMoved();
            second.assertProofsVerify(4);
            assertAnyMemberCanImportAccounts(second);

            first.granary.offline("down").done();
            first.up();
            assertThat(first.granary.run("balance 191").done().get("balance").asLong())
                    .isEqualTo(1_000_007);
        }
    }

    private static void assertAnyMemberCanImportAccounts(OldLedger ledger) throws IOException {
        Files.writeString(ledger.granary.dir().resolve("new.csv"), "serial,asset,balance\n1000,UNIT@0,0\n");

        assertThat(ledger.granary
                        .run("account import ~/new.csv --member 3")
                        .done()
                        .get("imported")
                        .asInt())
                .isOne();
    }

    /** The void batch holds a transfer with a claim, which must stay void under a release that knows claims. */
    private static void assertAuditPassesFromTheFirstBlock(OldLedger ledger) {
        JsonNode before = JsonMapper.shared().readTree(ledger.recorded("audit.json"));
        JsonNode audit = ledger.granary.run("audit").done();

        assertThat(audit.get("ok").booleanValue()).isTrue();
        assertThat(audit.get("void_batches").intValue()).isEqualTo(1);
        assertThat(audit.get("height").longValue())
                .isGreaterThan(before.get("height").longValue());
    }
}
