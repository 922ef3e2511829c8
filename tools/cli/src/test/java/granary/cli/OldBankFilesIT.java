package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.terminal.ExitCode;
import granary.runtime.disk.Folders;
import granary.testkit.Cores;
import granary.testkit.Slow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The bank files that 0.2.0 paid, after an upgrade that has their journal, and after one that has only the ledger. */
@Slow(seconds = 200)
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Cores(2)
class OldBankFilesIT {
    private static final String ANSWER = "//GrpSts | //TxSts | //Cd | //AcctSvcrRef | //AccptncDtTm";

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOldFileKeepsItsStatusesAndNoneOfItsIdsPaysAgain(boolean journalIsLost, @TempDir Path dir)
            throws IOException, InterruptedException {
        try (var ledger = new OldLedger(dir)) {
            if (journalIsLost) {
                Folders.delete(ledger.granary.dir().resolve("gateway/files"));
            }
            ledger.up();

            for (String name : new String[] {"by-gateway", "by-command"}) {
                BankMessage first = BankMessage.of(Files.readString(ledger.recorded("files/" + name + ".report.xml")));
                String file = Files.readString(ledger.recorded("files/" + name + ".xml"));
                assertThat(pay(ledger, file).all(ANSWER)).isEqualTo(first.all(ANSWER));
                assertThat(pay(ledger, file.replace("TICKET", "OTHER")).statuses())
                        .isEqualTo("RJCT DU01");
                assertThat(pay(ledger, file.replace("<Dt>2027-01", "<Dt>2027-02"))
                                .statuses())
                        .isEqualTo("RJCT DU01");
            }
            String file = Files.readString(ledger.recorded("files/by-gateway.xml"));
            assertThat(pay(ledger, file.replace("BY-GATEWAY", "ANEW").replace("77.00", "78.00"))
                            .statuses())
                    .isEqualTo("RJCT RJCT AM05 RJCT DU04 RJCT AM04");
            ledger.granary.run("payment cancel --message BY-COMMAND").json(ExitCode.REFUSED);
            if (journalIsLost) {
                Files.writeString(ledger.granary.dir().resolve("ibans.csv"), "DE021001,220\n");
                String moved = BankMessage.paying(
                                "MOVED", 220, List.of(new BankMessage.Payment("TICKET-2", 221, "77.00")))
                        .replace("<Othr><Id>220</Id></Othr>", "<IBAN>DE021001</IBAN>");
                assertThat(pay(ledger, moved).statuses()).isEqualTo("RJCT RJCT DU04");
            }
            ledger.assertNothingHasMoved();
        }
    }

    private static BankMessage pay(OldLedger ledger, String file) throws IOException {
        Files.writeString(ledger.granary.dir().resolve("file.xml"), file);
        Terminal.Ended ended = ledger.granary.run("pay ~/file.xml --report ~/report.xml");
        assertThat(ended.exitCode()).as(ended.err()).isIn(ExitCode.DONE, ExitCode.REFUSED);
        return BankMessage.of(Files.readString(ledger.granary.dir().resolve("report.xml")));
    }
}
