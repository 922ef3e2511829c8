package granary.cli;

import static granary.cli.BankMessage.paying;
import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.BankMessage.Payment;
import granary.cli.GatewayCaller.Reply;
import granary.cli.terminal.ExitCode;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** ISO 20022 files, through the gateway and the command line of one small network. Each test has two accounts of its own. */
class BankFilesIT extends GatewayFixture {
    private static final String USD = "USD@40";
    private static final String WAIT = "?wait=120";

    private Terminal terminal;
    private long payer;
    private long payee;

    @BeforeAll
    void defineDollars() {
        terminal = new Terminal(network.dir());
        issue(USD, 2, 40, "1.00");
    }

    @BeforeEach
    void openAccounts() {
        payer = open(USD, 3);
        payee = open(USD, 4);
        gateway.operate("{'type': 'issue', 'asset': '%s', 'to': %d, 'amount': '1000.00'}".formatted(USD, payer))
                .ok();
    }

    @Test
    void aFileSentAgainChangedOrUnderAnotherNamePaysNothingTwice() throws IOException {
        var first = new Payment("A", payee, "10.00");
        var second = new Payment("B", payee, "0.25");
        String file = paying("again", payer, List.of(first, second));

        BankMessage report = pay(file);

        assertThat(report.statuses()).isEqualTo("ACSC ACSC ACSC");
        String same = "//GrpHdr/MsgId | //TxSts | //AcctSvcrRef | //AccptncDtTm";
        assertThat(pay(file).all(same)).isEqualTo(report.all(same));
        assertThat(payByCommand(file, ExitCode.DONE).all(same)).isEqualTo(report.all(same));
        assertThat(pay(paying("again", payer, List.of(first, second, new Payment("C", payee, "1"))))
                        .statuses())
                .isEqualTo("RJCT DU01");
        String other =
                paying("other", payer, List.of(new Payment("C", payee, "1"), first, new Payment("B", payee, "0.26")));
        assertThat(payByCommand(other, ExitCode.REFUSED).statuses()).isEqualTo("PART ACSC RJCT AM05 RJCT DU04");
        assertThat(pay(paying("twins", payer, List.of(new Payment("D", payee, "1"), new Payment("D", payee, "2"))))
                        .statuses())
                .isEqualTo("RJCT DU04");
        assertThat(gateway.balance(payee)).isEqualTo("11.25");
    }

    @Test
    void filesThatRaceWithTheSamePaymentsPayEachOnce() throws IOException, InterruptedException {
        List<Payment> payments = cents(2000);
        write(paying("race-by-command", payer, payments));
        var commands = Stream.generate(() -> terminal.start("pay ~/file.xml --timeout 150"))
                .limit(2)
                .toList();

        for (int round = 0; commands.stream().anyMatch(Process::isAlive); round++) {
            // These are new in each round, and the first share the commands' payments.
            var more = Stream.concat(
                            payments.stream().skip(round * 100L).limit(100), Stream.of(new Payment("own", payee, "1")))
                    .toList();
            Stream.of("a", "b")
                    .map((round + "-race-")::concat)
                    .map(name -> gateway.payFile(WAIT, paying(name, payer, more)))
                    .toList()
                    .forEach(reply -> assertThat(reply.join().status()).isEqualTo(200));
        }

        for (Process command : commands) {
            assertThat(command.waitFor()).isIn(ExitCode.DONE, ExitCode.REFUSED);
        }
        assertThat(gateway.balance(payee)).isEqualTo("21.00");
    }

    @Test
    void aGatewayKilledWithAFileInFlightPaysTheRestOnce() {
        String file = paying("killed", payer, cents(10_000));
        CompletableFuture<Reply> cut = gateway.payFile(WAIT, file);
        awaitABalanceOtherThan(0, payee);

        killAndStartAgain();

        assertThat(cut.handle((_, _) -> true).join()).isTrue();
        assertThat(pay(file).all("//TxSts")).hasSize(10_000).containsOnly("ACSC");
        assertThat(gateway.balance(payee)).isEqualTo("100.00");
    }

    @Test
    void aPaymentWhoseOutcomeIsUnknownIsPaidByOnlyOneOfItsFiles() throws IOException {
        var payment = new Payment("A", payee, "5.00");
        String unknown = paying("unknown", payer, List.of(payment));
        String regenerated = paying("regenerated", payer, List.of(payment, new Payment("B", payee, "0.50")));
        List<String> stopped = List.of("storage:0", "storage:1");
        stopped.forEach(node -> granary(network.dir(), "node", "stop", node));
        try {
            Reply pending = gateway.payFile("?wait=5", unknown).join();
            assertThat(pending.status()).isEqualTo(202);
            assertThat(BankMessage.of(pending.text()).statuses()).isEqualTo("PDNG PDNG");

            write(regenerated);
            assertThat(terminal.offline("pay ~/file.xml --timeout 3")
                            .json(ExitCode.UNKNOWN)
                            .get("pending")
                            .asInt())
                    .isEqualTo(2);
        } finally {
            stopped.forEach(node -> granary(network.dir(), "node", "start", node));
        }
        killAndStartAgain();

        assertThat(pay(regenerated).statuses()).isEqualTo("ACSC ACSC ACSC");
        assertThat(pay(unknown).statuses()).isEqualTo("RJCT RJCT AM05");
        assertThat(gateway.balance(payee)).isEqualTo("5.50");
    }

    @Test
    void whatWasRefusedStaysRejectedInItsFileAndMayBePaidByAnother() {
        var dear = List.of(new Payment("dear", payee, "1500.00"));
        assertThat(pay(paying("dear", payer, dear)).statuses()).isEqualTo("RJCT RJCT AM04");
        gateway.operate("{'type': 'issue', 'asset': '%s', 'to': %d, 'amount': '5000'}".formatted(USD, payer))
                .ok();

        for (int attempt = 2; attempt <= 3; attempt++) {
            String expected = attempt == 2 ? "ACSC ACSC" : "RJCT RJCT AM05";
            assertThat(pay(paying("dear", payer, dear)).statuses()).isEqualTo("RJCT RJCT AM04");
            assertThat(pay(paying("dear-" + attempt, payer, dear)).statuses()).isEqualTo(expected);
        }
        assertThat(gateway.balance(payee)).isEqualTo("1500.00");
    }

    @Test
    void eachPaymentThatCannotBeMadeHasItsReasonAndCheckingPaysNothing() throws IOException {
        long frozen = open(USD, 4);
        gateway.operate("{'type': 'set-status', 'account': %d, 'status': 'frozen'}".formatted(frozen))
                .ok();
        String file = paying(
                        "reasons",
                        payer,
                        List.of(
                                new Payment("NOTPROVIDED", payee, "1"),
                                new Payment("fraction", payee, "1.005"),
                                new Payment("zero", payee, "0"),
                                new Payment("euros", payee, "2.22"),
                                new Payment("nobody", 999_999, "1"),
                                new Payment("frozen", frozen, "1"),
                                new Payment("sound", payee, "3.000")))
                .replace("\"USD\">2.22", "\"EUR\">2.22")
                .replace("pain.001.001.09", "pain.001.001.03")
                .replaceAll("</?Dt>", "");
        write(file);

        assertThat(terminal.run("pay ~/file.xml --check --report ~/forecast.xml")
                        .json(ExitCode.UNKNOWN)
                        .get("rejected"))
                .hasSize(4);
        assertThat(BankMessage.of(Files.readString(terminal.dir().resolve("forecast.xml")))
                        .statuses())
                .isEqualTo("PDNG PDNG FF08 PDNG AM12 PDNG AM12 PDNG AM03 ACTC ACTC ACTC");
        assertThat(gateway.balance(payee)).isEqualTo("0.00");
        BankMessage report = pay(file);
        assertThat(report.name()).isEqualTo("pain.002.001.03");
        assertThat(report.all("//Rsn/Cd")).containsExactly("FF08", "AM12", "AM12", "AM03", "AC03", "AC06");
        String one = paying("future", payer, List.of(new Payment("future", payee, "1")));
        assertThat(pay(one.replace("<Dt>2020", "<Dt>2999")).statuses()).isEqualTo("RJCT RJCT CH03");
        assertThat(pay(one.replace("future", "cheque").replace("TRF", "CHK")).statuses())
                .isEqualTo("RJCT RJCT AG03");
        assertThat(pay(one.replace("future", "short").replace("<NbOfTxs>1", "<NbOfTxs>2"))
                        .statuses())
                .isEqualTo("RJCT AM18");
        gateway.payFile("", "<!DOCTYPE d>" + one).join().problem("bad-request");
        assertThat(gateway.balance(payee)).isEqualTo("3.00");
    }

    @Test
    void aPaymentBeyondADailyLimitIsRejectedAndMayBeSentInAnotherFile() {
        String options = "gateway token create daily --may pay --daily %s=25 --zone UTC".formatted(USD);
        String token = granary(network.dir(), options.split(" ")).get("token").stringValue();
        List<Payment> later = List.of(new Payment("B", payee, "15.01"), new Payment("C", payee, "15"));

        try (var limited = new GatewayCaller(process.url().orElseThrow().toString(), token)) {
            assertThat(Stream.of(
                                    paying("morning", payer, List.of(new Payment("A", payee, "10.0"))),
                                    paying("noon", payer, later))
                            .map(file -> BankMessage.of(
                                            limited.payFile(WAIT, file).join().text())
                                    .statuses()))
                    .containsExactly("ACSC ACSC", "PART RJCT AM14 ACSC");
        }

        assertThat(gateway.balance(payee)).isEqualTo("25.00");
        assertThat(pay(paying("evening", payer, later.subList(0, 1))).statuses())
                .isEqualTo("ACSC ACSC");
    }

    @Test
    void aTokensLimitsBindEveryPaymentOfAFileAndTheirSum() throws IOException {
        String options = "gateway token create files --may sign --accounts %d --ceiling %s=20".formatted(payer, USD);
        String token = granary(network.dir(), options.split(" ")).get("token").stringValue();
        var half = new Payment("A", payee, "10.00");
        String own = paying("limited", payer, List.of(half, new Payment("B", payee, "10.00")));
        String back = paying("back", payee, List.of(new Payment("A", payer, "1.00")));
        String mixed = paying("limited", payer, List.of(half))
                .replace("<NbOfTxs>1", "<NbOfTxs>2")
                .replace("</CstmrCdtTrfInitn></Document>", back.substring(back.indexOf("<PmtInf>")));

        try (var limited = new GatewayCaller(process.url().orElseThrow().toString(), token)) {
            Stream.of(paying("limited", payer, List.of(half, new Payment("B", payee, "10.01"))), mixed)
                    .forEach(file -> limited.payFile(WAIT, file).join().problem("not-granted"));
            assertThat(gateway.balance(payee)).isEqualTo("0.00");
            assertThat(BankMessage.of(limited.payFile(WAIT, own).join().text()).statuses())
                    .isEqualTo("ACSC ACSC ACSC");
            pay(back);
            limited.payFile(WAIT, back).join().problem("not-granted");
            limited.getWithToken("/v1/accounts/" + payee + "/statement?format=camt.053")
                    .problem("not-granted");
        }

        assertThat(gateway.balance(payee)).isEqualTo("19.00");
        try (Stream<Path> logs = Files.list(network.dir().resolve("gateway/access/signatures"))) {
            var lines = new StringBuilder();
            for (Path log : logs.toList()) {
                lines.append(Files.readString(log));
            }
            assertThat(lines.toString().lines().filter(line -> line.contains("\"caller\":\"files\"")))
                    .singleElement()
                    .matches(line -> line.split("\"" + payer + "/", -1).length == 3);
        }
    }

    @Test
    void aStatementCarriesTheReferencesAndAddsUpWithHolds() throws IOException {
        Files.writeString(
                network.dir().resolve("ibans.csv"), "iban,account\nDE02 1001 0010 0006 8201 01," + payee + "\n");
        String file = paying("told", payer, List.of(new Payment("T-1", payee, "12.34", "Blé &amp; &lt;orge&gt;")))
                .replace("<Othr><Id>" + payee + "</Id></Othr>", "<IBAN>DE02100100100006820101</IBAN>");
        BankMessage report = pay(file);
        assertThat(pay(paying("long", payer, List.of(new Payment("T-2", payee, "1", "é".repeat(140)))))
                        .all("//AddtlInf"))
                .hasSize(1);
        gateway.signed(
                        TRANSFERS,
                        "{'from': %d, 'to': %d, 'amount': '1', 'reference': 'no \\uffff XML'}".formatted(payer, payee))
                .ok();
        JsonNode placed = gateway.operate(
                        "{'type': 'place-hold', 'from': %d, 'to': %d, 'amount': '100', 'asset': '%s', 'poster': 1, 'releaser': 1}"
                                .formatted(payer, payee, USD))
                .ok();
        gateway.operate("{'type': 'post-hold', 'hold': '%d.%s.0', 'amount': '30', 'asset': '%s'}"
                        .formatted(payer, placed.get("id").stringValue(), USD))
                .ok();

        BankMessage paid = BankMessage.of(gateway.get("/v1/accounts/" + payer + "/statement?format=camt.053")
                .text());
        terminal.run("statement %d --out ~/statement.xml", payee).done();
        BankMessage received = BankMessage.of(Files.readString(network.dir().resolve("statement.xml")));

        // The schema lets these be left out, but importers stop without them.
        assertThat(paid.all("//Stmt/CreDtTm | //Acct/Svcr/FinInstnId/Othr/Id | //Bal/Dt/Dt"))
                .hasSize(5);
        assertThat(paid.all("//Ntry[BookgDt/Dt]//RltdDts/AccptncDtTm")).hasSize(5);
        assertThat(report.all("//GrpHdr/InitgPty/Nm")).hasSize(1);
        assertThat(paid.all("//Bal/Amt")).containsExactly("0.00", "955.66", "885.66");
        assertThat(paid.all("//Ntry/Amt")).containsExactly("1000.00", "12.34", "1.00", "1.00", "30.00");
        assertThat(paid.sum("//Ntry[CdtDbtInd='DBIT']/Amt"))
                .isEqualTo(paid.sum("//TtlDbtNtries/Sum"))
                .isEqualTo("44.34");
        assertThat(paid.all("//Ntry[2]//Refs/AcctSvcrRef")).isEqualTo(report.all("//AcctSvcrRef"));
        assertThat(received.all("//Acct/Id/IBAN | //Acct/Ccy")).containsExactly("DE02100100100006820101", "USD");
        assertThat(received.all("//EndToEndId")).containsExactly("T-1", "T-2", "no ? XML", "NOTPROVIDED");
        assertThat(received.all("//AddtlNtryInf")).isEqualTo(received.all("//Ustrd"));
        assertThat(received.all("//Ustrd")).containsExactly("Blé & <orge>", "é".repeat(66) + "+", "no ? XML");
        assertThat(received.all("//DbtrAcct/Id/Othr/Id")).hasSize(4).containsOnly(Long.toString(payer));
    }

    /** B2730. At any moment, one of these two offsets has another date than UTC. */
    @Test
    void aStatementHasItsDaysInTheOffsetOfItsPeriod() throws IOException {
        pay(paying("zoned", payer, List.of(new Payment("Z-1", payee, "1"))));

        for (ZoneOffset offset : List.of(ZoneOffset.ofHours(-12), ZoneOffset.ofHours(12))) {
            String from = "2020-01-01T00:00:00" + offset;
            terminal.run("statement %d --from %s --out ~/zoned.xml", payee, from)
                    .done();
            String served = gateway.get("/v1/accounts/%d/statement?format=camt.053&from=%s"
                            .formatted(payee, from.replace("+", "%2B")))
                    .text();

            for (String xml : List.of(served, Files.readString(network.dir().resolve("zoned.xml")))) {
                BankMessage statement = BankMessage.of(xml);
                List<String> days = statement.all("//AccptncDtTm | //ToDtTm").stream()
                        .map(time -> OffsetDateTime.parse(time)
                                .withOffsetSameInstant(offset)
                                .toLocalDate()
                                .toString())
                        .toList();
                assertThat(statement.all("//Bal[.//Cd='CLBD']/Dt/Dt | //BookgDt/Dt"))
                        .hasSize(2)
                        .isEqualTo(days);
            }
        }
    }

    /** B3220. */
    @Test
    void everyPageOfAStatementHasTheZoneOfItsPeriod() {
        pay(paying("page-1", payer, List.of(new Payment("P-1", payee, "1"))));
        pay(paying("page-2", payer, List.of(new Payment("P-2", payee, "1"))));

        // Only the Aleutian Islands have the third period's offsets.
        for (String period : List.of(
                "from=2020-01-01T00:00:00-11:00",
                "from=2020-01-01T00:00Z%5BPacific/Pago_Pago%5D",
                "from=2020-01-01T00:00:00-10:00&to=2100-07-01T00:00:00-09:00")) {
            Stream<String> times =
                    gateway
                            .texts("/v1/accounts/%d/statement?format=camt.053&limit=1&%s".formatted(payee, period))
                            .stream()
                            .flatMap(page -> BankMessage.of(page).all("//AccptncDtTm").stream());

            assertThat(times).hasSize(2).allMatch(time -> time.matches(".*-(11|10|09):00"));
        }
    }

    @Test
    void aPaymentThatWasMadeIsARepeatEvenIfItCouldNotBeMadeNow() throws IOException {
        var payment = List.of(new Payment("made", payee, "1"));
        String file = paying("before-rekey", payer, payment);
        pay(file);
        gateway.operate("{'type': 'rekey', 'account': %d, 'keys': ['%s']}".formatted(payer, keyOf(5001)))
                .ok();

        assertThat(pay(paying("after-rekey", payer, payment)).statuses()).isEqualTo("RJCT RJCT AM05");
        String keyless = paying("keyless", payer, List.of(new Payment("new", payee, "1")));
        assertThat(BankMessage.of(gateway.payFile("", keyless).join().text()).statuses())
                .isEqualTo("PDNG PDNG AG01");
        write(file);
        terminal.run("pay ~/file.xml --key ~/no.key").wasStoppedInDoubt("no.key");
    }

    @Test
    void aPaymentWithAUsedIdAndAnotherTextOrDateIsNeitherPaidNorSaidToBePaid() {
        var paid = new Payment("dated", payee, "1");
        assertThat(pay(paying("dated", payer, List.of(paid))).statuses()).isEqualTo("ACSC ACSC");

        String ahead = paying("ahead", payer, List.of(paid, new Payment("undue", payee, "1")))
                .replaceFirst("(<ReqdExctnDt>(<Dt>)?)\\d{4}", "$12999");

        assertThat(pay(ahead).statuses()).isEqualTo("RJCT RJCT DU04 RJCT CH03");
        BankMessage next = pay(paying("next-month", payer, List.of(new Payment("dated", payee, "1", "Barley"))));
        assertThat(next.statuses()).isEqualTo("RJCT RJCT DU04");
        assertThat(String.join(" ", next.all("//AddtlInf"))).startsWith("this or another payment");
        assertThat(gateway.balance(payee)).isEqualTo("1.00");
    }

    @Test
    void aPaymentIsARepeatThoughItsDebtorsIbanNowNamesAnotherAccountOrNone() throws IOException {
        long successor = open(USD, 3);
        gateway.operate("{'type': 'issue', 'asset': '%s', 'to': %d, 'amount': '10.00'}".formatted(USD, successor))
                .ok();
        String iban = "DE89370400440532013000";
        String file = paying("moved-%d", payer, List.of(new Payment("moved", payee, "1")))
                .replace("<Othr><Id>" + payer + "</Id></Othr>", "<IBAN>" + iban + "</IBAN>");
        Path table = network.dir().resolve("ibans.csv");
        Files.writeString(table, iban + "," + payer + "\n");
        assertThat(pay(file.formatted(1)).statuses()).isEqualTo("ACSC ACSC");

        Files.writeString(table, iban + "," + successor + "\n");
        assertThat(pay(file.formatted(2)).statuses()).isEqualTo("RJCT RJCT DU04");
        Files.delete(table);
        assertThat(pay(file.formatted(3)).statuses()).isEqualTo("RJCT RJCT DU04");

        assertThat(gateway.balance(payee)).isEqualTo("1.00");
    }

    @Test
    void aPaymentByNumberIsARepeatByEachIbanThatNamedItsDebtorWhenItWasPaidOrRepeated() throws IOException {
        long successor = open(USD, 3);
        gateway.operate("{'type': 'issue', 'asset': '%s', 'to': %d, 'amount': '10.00'}".formatted(USD, successor))
                .ok();
        List<String> ibans = List.of("DE89370400440532013000", "DE02100100100006820101", "GB82WEST12345698765432");
        String number = "<Othr><Id>" + payer + "</Id></Othr>";
        String file = paying("numbered-%s", payer, List.of(new Payment("numbered", payee, "1")));
        Path table = network.dir().resolve("ibans.csv");
        Files.write(table, List.of(ibans.get(0) + "," + payer, ibans.get(1) + "," + payer));
        assertThat(pay(file.formatted("first")).statuses()).isEqualTo("ACSC ACSC");
        Files.writeString(table, ibans.get(2) + "," + payer + "\n");
        assertThat(pay(file.formatted("again").replace(number, "<IBAN>" + ibans.get(2) + "</IBAN>"))
                        .statuses())
                .isEqualTo("RJCT RJCT AM05");

        Files.write(table, ibans.stream().map(iban -> iban + "," + successor).toList());
        String bySuccessor = paying("numbered-successor", successor, List.of(new Payment("numbered", payee, "1")));
        assertThat(ibans.stream()
                        .map(iban -> pay(file.formatted(iban).replace(number, "<IBAN>" + iban + "</IBAN>"))
                                .statuses()))
                .containsOnly("RJCT RJCT DU04");
        assertThat(pay(bySuccessor).statuses()).isEqualTo("RJCT RJCT DU04");
        Files.delete(table);

        assertThat(gateway.balance(payee)).isEqualTo("1.00");
    }

    @Test
    void aFileThatWasPaidAndIsNowCutShortOrGoneIsInDoubt() throws IOException {
        String file = paying("cut-short", payer, List.of(new Payment("A", payee, "1")));
        payByCommand(file, ExitCode.DONE);

        write(file.substring(0, file.length() / 2));
        terminal.run("pay ~/file.xml").wasStoppedInDoubt("file.xml");
        Files.delete(network.dir().resolve("file.xml"));
        terminal.run("pay ~/file.xml").wasStoppedInDoubt("file.xml");
    }

    /** B2702. This failed only in the release, whose runtime lacked the charset. */
    @Test
    void aFileInEbcdicIsPaid() throws IOException {
        String file =
                paying("ebcdic", payer, List.of(new Payment("A", payee, "1"))).replaceFirst("^<\\?xml.*?>", "");
        Files.writeString(
                network.dir().resolve("file.xml"),
                "<?xml version='1.0' encoding='IBM500'?>" + file,
                Charset.forName("IBM500"));

        terminal.run("pay ~/file.xml").done();

        assertThat(gateway.balance(payee)).isEqualTo("1.00");
    }

    private List<Payment> cents(int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> new Payment("cent-" + index, payee, "0.01"))
                .toList();
    }

    private BankMessage pay(String file) {
        Reply reply = gateway.payFile(WAIT, file).join();
        assertThat(reply.status()).as(reply.text()).isEqualTo(200);
        return BankMessage.of(reply.text());
    }

    private BankMessage payByCommand(String file, int exitCode) throws IOException {
        write(file);
        terminal.run("pay ~/file.xml --report ~/report.xml").json(exitCode);
        return BankMessage.of(Files.readString(network.dir().resolve("report.xml")));
    }

    private void write(String file) throws IOException {
        Files.writeString(network.dir().resolve("file.xml"), file);
    }
}
