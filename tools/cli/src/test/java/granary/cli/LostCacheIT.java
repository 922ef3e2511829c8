package granary.cli;

import static granary.cli.BankMessage.paying;
import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.BankMessage.Payment;
import granary.cli.GatewayCaller.Reply;
import granary.cli.terminal.ExitCode;
import granary.gateway.GatewayConfig;
import granary.runtime.disk.Folders;
import granary.testkit.Slow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A payer that has lost its cache gives the first answers, though the same requests would now end differently. */
@Slow
class LostCacheIT extends GatewayFixture {
    @Test
    void whatHasPaidKeepsItsOutcomeThoughItsRouteIsSpentOrFrozen() throws IOException {
        long payer = issue("USD@43", 2, 43, "100.00");
        long out = issue("USD@44", 2, 44, "10.00");
        long payee = open("USD@44", 6);
        long in = gateway.operate("{'type': 'open-account', 'member': 2, 'asset': 'USD@43', 'keys': ['%s']}"
                        .formatted(keyOf(out)))
                .ok()
                .at("/accounts/0")
                .longValue();
        new Terminal(network.dir()).run("route add --in %d --out %d", in, out).done();
        String single = transfer(payer, payee, "3.00");
        String bulk = bulk(2, _ -> transfer(payer, payee, "1.50"));
        var payment = new Payment("S", payee, "4.00");
        String paid = gist(gateway.signed(TRANSFERS, "single", single).join().ok());
        String bulked = gateway.signed(BULK, "bulk", bulk).join().text();
        assertThat(statusesOf("spent", payer, payment)).isEqualTo("ACSC ACSC");

        for (String status : List.of("open", "frozen")) {
            gateway.operate("{'type': 'set-status', 'account': %d, 'status': '%s'}".formatted(in, status))
                    .ok();
            restartWithoutTheCache();

            assertThat(gist(gateway.signed(TRANSFERS, "single", single).join().ok()))
                    .isEqualTo(paid);
            assertThat(gateway.signed(BULK, "bulk", bulk).join().text()).isEqualTo(bulked);
            assertThat(statusesOf("spent", payer, payment)).isEqualTo("ACSC ACSC");
            assertThat(statusesOf("repeat-" + status, payer, payment)).isEqualTo("RJCT RJCT AM05");
            gateway.signed(TRANSFERS, "anew", single).join().problem("no-route");
        }
        assertThat(gateway.balance(payee)).isEqualTo("10.00");
    }

    @Test
    void aFileKeepsItsMessageIdAgainstItsOwnPartsAndItsRefusalsAgainstLaterFunds() throws IOException {
        long payer = issue("USD@40", 2, 40, "5.00");
        long payee = open("USD@40", 6);
        var one = new Payment("one", payee, "1");
        var other = new Payment("other", payee, "2");
        var dear = new Payment("dear", payee, "50");
        assertThat(statusesOf("taken", payer, one, dear)).isEqualTo("PART ACSC RJCT AM04");
        gateway.operate("{'type': 'issue', 'asset': 'USD@40', 'to': %d, 'amount': '100'}".formatted(payer))
                .ok();
        assertThat(statusesOf("funded", payer, dear)).isEqualTo("ACSC ACSC");

        restartWithoutTheCache();

        assertThat(List.of(
                        statusesOf("taken", payer, one),
                        statusesOf("taken", payer, one, other),
                        statusesOf("taken", payer, one, dear, other),
                        statusesOf("taken", payer, new Payment("one", payee, "8"), dear)))
                .containsOnly("RJCT DU01");
        assertThat(statusesOf("taken", payer, one, dear)).isEqualTo("PART ACSC RJCT AM04");
        Files.writeString(network.dir().resolve("taken.xml"), paying("taken", payer, List.of(one, dear)));
        new Terminal(network.dir())
                .run("pay ~/taken.xml --check --report ~/checked.xml")
                .json(ExitCode.UNKNOWN);
        assertThat(BankMessage.of(Files.readString(network.dir().resolve("checked.xml")))
                        .statuses())
                .isEqualTo("PART ACSC RJCT AM04");
        assertThat(gateway.balance(payee)).isEqualTo("51.00");
    }

    @Test
    void aCacheThatIsDeletedUnderARunningGatewayLetsNothingPayAgain() throws IOException {
        long payer = issue("USD@41", 2, 41, "5.00");
        long payee = open("USD@41", 6);
        var payment = new Payment("A", payee, "1");
        String order = transfer(payer, payee, "1");
        String paid = gist(gateway.signed(TRANSFERS, "kept", order).join().ok());
        assertThat(statusesOf("kept", payer, payment)).isEqualTo("ACSC ACSC");

        Folders.delete(cache());

        assertThat(gist(gateway.signed(TRANSFERS, "kept", order).join().ok())).isEqualTo(paid);
        assertThat(statusesOf("kept", payer, payment)).isEqualTo("ACSC ACSC");
        assertThat(statusesOf("again", payer, payment)).isEqualTo("RJCT RJCT AM05");
        gateway.signed(TRANSFERS, "new", order).join().ok();
        assertThat(gateway.balance(payee)).isEqualTo("3.00");
    }

    private void restartWithoutTheCache() throws IOException {
        process.kill();
        Folders.delete(cache());
        killAndStartAgain();
    }

    private Path cache() {
        return GatewayConfig.of(network.dir()).keyCache();
    }

    private String statusesOf(String messageId, long payer, Payment... payments) {
        Reply reply = gateway.payFile("?wait=120", paying(messageId, payer, List.of(payments)))
                .join();
        assertThat(reply.status()).as(reply.text()).isEqualTo(200);
        return BankMessage.of(reply.text()).statuses();
    }
}
