package granary.cli;

import static granary.cli.BankMessage.paying;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.backoffice.files.FileLog;
import granary.backoffice.files.FilePayer;
import granary.backoffice.files.Mandate;
import granary.backoffice.iso20022.IbanTable;
import granary.backoffice.iso20022.Pain001;
import granary.cli.BankMessage.Payment;
import granary.cli.GatewayCaller.Reply;
import granary.cli.folder.ClientSession;
import granary.cli.folder.LedgerAccess;
import granary.cli.terminal.ExitCode;
import granary.client.answer.Answer;
import granary.client.interbank.RouteTable;
import granary.client.keys.KeyAnswer;
import granary.client.keys.KeyedNote;
import granary.client.keys.Note;
import granary.client.keys.PaymentKeys;
import granary.gateway.GatewayConfig;
import granary.gateway.access.Permission;
import granary.gateway.access.TokenGrant;
import granary.gateway.access.TokenStore;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.keys.KeyLog;
import granary.protocol.transaction.TransactionKey;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Looking up and cancelling the ids of bank files, and files that their first payer left half done. */
class BankFileEnquiriesIT extends GatewayFixture {
    private static final String USD = "USD@40";
    private static final String FILES = "/v1/payment-files/";

    private long payer;
    private long payee;
    private String iban;
    private Path ibans;

    @BeforeAll
    void defineDollars() {
        issue(USD, 2, 40, "1.00");
        ibans = network.dir().resolve("ibans.csv");
    }

    @BeforeEach
    void openAccounts() {
        payer = funded();
        payee = open(USD, 4);
        // The check digits count DE00 as 131400.
        iban = "DE%02d%d".formatted(98 - Long.parseLong(payer + "131400") % 97, payer);
    }

    @AfterEach
    void forgetIbans() throws IOException {
        Files.deleteIfExists(ibans);
    }

    @Test
    void askingShowsWhatTheReportDidAndPaysNothing() {
        String path = FILES + "2027%2F01%20a%25+b";
        assertThat(gateway.get(path).problem("not-found").get("height").longValue())
                .isPositive();
        gateway.get(endToEnd(payer, "A")).problem("not-found");

        BankMessage report = pay(
                paying("2027/01 a%+b", payer, List.of(new Payment("A", payee, "1"), new Payment("B", payee, "5000"))));

        JsonNode file = gateway.get(path).ok();
        assertThat(statuses(file)).isEqualTo(report.statuses()).isEqualTo("PART ACSC RJCT AM04");
        JsonNode paid = gateway.get(endToEnd(payer, "A")).ok().get("payment");
        assertThat(paid).isEqualTo(file.get("payments").get(0));
        assertThat(gateway.get(pathOf(paid)).ok().get("outcome").asString()).isEqualTo("settled");
        gateway.get(endToEnd(payer, "B")).problem("not-found");
        gateway.get(endToEnd(payee, "A")).problem("not-found");
        gateway.get(FILES + "x".repeat(36)).problem("bad-request");
        assertThat(gateway.delete(path).problem("key-used").at("/file/payments"))
                .isEqualTo(file.get("payments"));
        assertThat(gateway.delete(endToEnd(payer, "A")).problem("key-used").at("/end_to_end/payment"))
                .isEqualTo(paid);
        assertThat(gateway.balance(payee)).isEqualTo("1.00");
    }

    @Test
    void aCancelledIdNeverPaysUnderAnyNameOfItsDebtor() throws IOException {
        var payments = List.of(new Payment("A", payee, "1"), new Payment("B", payee, "2"));
        Files.writeString(ibans, "iban,account\n" + iban + "," + payer + "\n");
        for (int round = 0; round < 2; round++) {
            assertThat(gateway.delete(FILES + "never").ok().get("state").asString())
                    .isEqualTo("cancelled");
            gateway.delete(endToEnd(payer, "A")).ok();
        }

        assertThat(pay(paying("never", payer, payments)).statuses()).isEqualTo("RJCT DS02");
        assertThat(pay(paying("without-A", payer, payments)).statuses()).isEqualTo("PART RJCT DS02 ACSC");
        long successor = funded();
        Files.writeString(ibans, "iban,account\n" + iban + "," + successor + "\n");
        gateway.delete(endToEnd(successor, "B")).problem("key-used");
        assertThat(pay(byIban(paying("moved-A", payer, payments))).statuses()).isEqualTo("RJCT RJCT DS02 RJCT DU04");
        assertThat(gateway.balance(payee)).isEqualTo("2.00");
    }

    /** B3397. Without its mark, the file is read as release 0.5.0 read it with one. */
    @Test
    void aFileWhoseEncodingIsInDoubtCannotBeginAndKeepsItsAnswerIfItHas() {
        String file = "<?xml version='1.0' encoding='ISO-8859-1'?>"
                + paying("Müller", payer, List.of(new Payment("Müller", payee, "1")))
                        .replaceFirst("<\\?xml.*?\\?>", "");

        assertThat(gateway.payFile("?wait=120", "\ufeff" + file)
                        .join()
                        .problem("bad-request")
                        .get("detail")
                        .asString())
                .contains("declares ISO-8859-1");
        assertThat(gateway.balance(payee)).isEqualTo("0.00");

        assertThat(pay(file).statuses()).isEqualTo("ACSC ACSC");
        assertThat(pay("\ufeff" + file).statuses()).isEqualTo("ACSC ACSC");
        assertThat(gateway.balance(payee)).isEqualTo("1.00");
    }

    /** B2543. */
    @Test
    void anUnusableTableOfIbansIsNamedAndItsFilePaysOnceItIsMended() throws IOException {
        String file = byIban(paying("unusable", payer, List.of(new Payment("A", payee, "1"))));
        String table = "iban,account\n" + iban + "," + payer;

        for (String spoiled : List.of(table, table + "\nsecret,1\n")) {
            Files.writeString(ibans, spoiled);
            assertThat(List.of(
                            gateway.payFile("?wait=120", file).join(),
                            gateway.get(endToEnd(payer, "A")),
                            gateway.get("/v1/accounts/" + payer + "/statement?format=camt.053")))
                    .allSatisfy(reply -> assertThat(reply.problem("signer-unavailable")
                                    .get("detail")
                                    .asString())
                            .contains("ibans.csv")
                            .doesNotContain("secret"));
        }
        Files.writeString(ibans, table + "\n");
        pay(file);
        assertThat(gateway.balance(payee)).isEqualTo("1.00");
    }

    /** A cancellation is for good, so a kill must not lose who asked for it (B781). */
    @Test
    void eachCancellationIsInTheLogOfSignatures() throws IOException {
        List<String> paths = List.of(FILES + "logged", endToEnd(payer, "logged"));
        paths.forEach(path -> gateway.delete(path).ok());

        var lines = new StringBuilder();
        try (Stream<Path> days = Files.list(network.dir().resolve("gateway/access/signatures"))) {
            for (Path day : days.toList()) {
                lines.append(Files.readString(day));
            }
        }
        assertThat(lines).contains(paths);
    }

    @Test
    void aFileThatWasOnlyOpenedKeepsItsIdAndIsFinishedOrCancelledElsewhere() {
        var payments = List.of(new Payment("A", payee, "1"), new Payment("B", payee, "2"));
        String finished = paying("finished", payer, payments.subList(0, 1));
        String dropped = paying("dropped", payer, payments);
        openAndDie(finished);
        openAndDie(dropped);

        assertThat(statuses(gateway.get(FILES + "dropped").ok())).isEqualTo("PDNG PDNG PDNG");
        assertThat(pay(paying("finished", payer, payments)).statuses()).isEqualTo("RJCT DU01");
        assertThat(pay(finished).statuses()).isEqualTo("ACSC ACSC");
        assertThat(statuses(gateway.delete(FILES + "dropped").ok()))
                .isEqualTo(pay(dropped).statuses())
                .isEqualTo("RJCT RJCT DS02 RJCT DS02");
        assertThat(pay(paying("anew", payer, payments)).statuses()).isEqualTo("PART RJCT AM05 ACSC");
        assertThat(gateway.balance(payee)).isEqualTo("3.00");
    }

    @Test
    void aFileWithAnotherDateIsAnotherFile() {
        String january = paying("rent", payer, List.of(new Payment("A", payee, "1")));
        String february = january.replace("<Dt>2020-01", "<Dt>2020-02");
        openAndDie(january);

        assertThat(pay(february).statuses()).isEqualTo("RJCT DU01");
        assertThat(pay(january).statuses()).isEqualTo("ACSC ACSC");
        assertThat(pay(february).statuses()).isEqualTo("RJCT DU01");
    }

    @Test
    void aFileInAnotherOrderAndWithOtherLabelsIsTheSameFile() {
        List<Payment> payments = IntStream.range(0, 100)
                .mapToObj(row -> new Payment("E" + row * 37 % 100, payee, row % 3 == 1 ? "5000" : "1"))
                .toList();
        String first = paying("sorted", payer, payments);
        String again = paying("sorted", payer, payments.reversed()).replace("<PmtInfId>1", "<PmtInfId>2");
        openAndDie(first);

        assertThat(pay(again).statuses()).isEqualTo("PART" + " ACSC ACSC RJCT AM04".repeat(33) + " ACSC");
        assertThat(statuses(gateway.get(FILES + "sorted").ok()))
                .isEqualTo(pay(first).statuses())
                .isEqualTo("PART" + " ACSC RJCT AM04 ACSC".repeat(33) + " ACSC");
        assertThat(pay(again).all("//AcctSvcrRef"))
                .isEqualTo(pay(first).all("//AcctSvcrRef").reversed());
        assertThat(gateway.balance(payee)).isEqualTo("67.00");
    }

    /** B2264. The note is the one by which the last release opened a file. */
    @Test
    void aFileThatAnEarlierReleaseOpenedIsTheSameInAnotherOrderOrSpelling() {
        List<Payment> payments =
                List.of(new Payment("A", payee, "1"), new Payment("B", payee, "1"), new Payment("C", payee, "7"));
        UnaryOperator<String> dated =
                file -> file.replaceFirst("<Dt>[^<]*</Dt>", "<DtTm>2020-01-02T10:00:00+01:00</DtTm>");
        String first = dated.apply(paying("earlier", payer, payments));
        String sorted = dated.apply(paying("earlier", payer, payments.reversed()));
        try (LedgerAccess ledger = LedgerAccess.open(network.dir());
                var session = new ClientSession(ledger, ledger.defaultMember())) {
            PaymentKeys keys = session.paymentKeys(KeyLog.FILES, TIMEOUT, _ -> {});
            var secret = keys.claimant().secret();
            var content = secret.fingerprint(
                    "file", Pain001.read(first.getBytes(StandardCharsets.UTF_8)).digest());
            var opened = new Note.Other(
                    Bytes.wrap(new LayoutWriter().u8(0).i32(3).u8(0).toArray()));
            assertThat(keys.use(
                            List.of(secret.key(
                                    "file", out -> out.text("earlier").put(content))),
                            PaymentKeys.within(TIMEOUT),
                            attempt -> attempt.signNotes(List.of(
                                    attempt.note(0, content, List.of(secret.key("message", "earlier")), opened)))))
                    .hasOnlyElementsOfType(KeyAnswer.Used.class);
        }
        List<String> transactions = pay(first).all("//AcctSvcrRef");

        assertThat(Stream.of(
                                sorted,
                                first.replace("10:00:00+01:00", "09:00:00.000Z"),
                                sorted.replace("10:00:00+01:00", "10:00:00Z"),
                                sorted.replace(">B<", ">D<"),
                                sorted.replace(">7<", ">5<"))
                        .map(copy -> pay(copy).statuses()))
                .containsExactly("ACSC ACSC ACSC ACSC", "ACSC ACSC ACSC ACSC", "RJCT DU01", "RJCT DU01", "RJCT DU01");
        assertThat(pay(sorted).all("//AcctSvcrRef")).isEqualTo(transactions.reversed());
    }

    @Test
    void aDebtorsNumberUnderAnotherSchemeOrIssuerDebitsNobody() {
        String number = "<Id>" + payer + "</Id>";
        for (String foreign : List.of("<SchmeNm><Prtry>BGNR</Prtry></SchmeNm>", "<Issr>Giro centre</Issr>")) {
            String file = paying("giro" + foreign.length(), payer, List.of(new Payment("A", payee, "1")));

            assertThat(pay(file.replace(number, number + foreign)).statuses()).isEqualTo("RJCT RJCT AC02");
        }
        assertThat(gateway.balance(payee)).isEqualTo("0.00");

        String plain = paying("plain", payer, List.of(new Payment("A", payee, "1")));
        pay(plain);
        assertThat(pay(plain.replace("plain", "issued").replace(number, number + "<Issr>Us</Issr>"))
                        .statuses())
                .isEqualTo("RJCT RJCT AM05");
    }

    @Test
    void anIbanThatThisFolderLacksLeavesOnlyItsPaymentPending() throws IOException {
        long other = open(USD, 4);
        String file = paying("lacking", payer, List.of(new Payment("A", other, "1"), new Payment("B", payee, "2")))
                .replace("<Othr><Id>" + other + "</Id></Othr>", "<IBAN>" + iban + "</IBAN>");

        Reply first = gateway.payFile("?wait=120", file).join();
        assertThat(first.status()).isEqualTo(202);
        assertThat(BankMessage.of(first.text()).statuses()).isEqualTo("PDNG PDNG AC03 ACSC");

        Files.writeString(ibans, "iban,account\n" + iban + "," + other + "\n");
        assertThat(pay(file).statuses()).isEqualTo("ACSC ACSC ACSC");
    }

    /** B3268. */
    @Test
    void anIbanWithWrongCheckDigitsIsRejectedForGood() {
        String file = paying("mistyped", payer, List.of(new Payment("A", payee, "1")))
                .replace("<Othr><Id>" + payee + "</Id></Othr>", "<IBAN>DE89370400440532013001</IBAN>");

        assertThat(pay(file).statuses()).isEqualTo("RJCT RJCT AC03");
    }

    /** B2392. */
    @Test
    void anIbanWhoseNumberMayBeCutIsPaidOnlyOnceItsLineHasAnEnd() throws IOException {
        String file = paying("unended", payer, List.of(new Payment("A", payee, "1")))
                .replace("<Othr><Id>" + payee + "</Id></Othr>", "<IBAN>" + iban + "</IBAN>");
        Files.writeString(ibans, "iban,account\n" + iban + "," + payee);

        assertThat(gateway.payFile("?wait=120", file).join().status()).isNotEqualTo(200);
        assertThat(gateway.balance(payee)).isEqualTo("0.00");

        Files.writeString(ibans, "iban,account\n" + iban + "," + payee + "\n");
        assertThat(pay(file).statuses()).isEqualTo("ACSC ACSC");
    }

    /** The note is the one by which an upgrade opens a file of one payment from a journal of 0.2.0. */
    @Test
    void aFileKeepsItsStatusesWhenAnOldJournalThatHadItIsImportedLater() {
        String file = paying("late", payer, List.of(new Payment("A", payee, "1")));
        pay(file);
        try (LedgerAccess ledger = LedgerAccess.open(network.dir());
                var session = new ClientSession(ledger, ledger.defaultMember())) {
            PaymentKeys keys = session.paymentKeys(KeyLog.FILES, TIMEOUT, _ -> {});
            var secret = keys.claimant().secret();
            var content = secret.fingerprint(
                    "old file",
                    Pain001.read(file.getBytes(StandardCharsets.UTF_8)).oldDigest());
            var opened = new KeyedNote(
                    secret.key("file", out -> out.text("late").put(content)),
                    content,
                    new Note.Other(
                            Bytes.wrap(new LayoutWriter().u8(0).i32(1).u8(0).toArray())));
            assertThat(keys.write(List.of(opened), PaymentKeys.within(TIMEOUT)))
                    .hasOnlyElementsOfType(KeyAnswer.Used.class);
        }

        assertThat(statuses(gateway.get(FILES + "late").ok()))
                .isEqualTo(pay(file).statuses())
                .isEqualTo("ACSC ACSC");
    }

    @Test
    void aRejectionStandsWhenItsCauseHasGone() throws IOException {
        String unknown = byIban(paying("unknown", payer, List.of(new Payment("A", payee, "1"))));
        String block = unknown.substring(unknown.indexOf("<PmtInf>"));
        String twins = paying("twins", payer, List.of(new Payment("A", payee, "1")))
                .replace("<NbOfTxs>1", "<NbOfTxs>2")
                .replace("</CstmrCdtTrfInitn></Document>", block);
        String dear = paying("dear", payer, List.of(new Payment("B", payee, "1500")));
        BankMessage first = pay(dear);
        gateway.signed(TRANSFERS, transfer(funded(), payer, "1000.00")).ok();
        Files.writeString(ibans, "iban,account\n" + iban + "," + payer + "\n");
        assertThat(pay(twins).statuses()).isEqualTo("RJCT DU04");

        String all = "//GrpHdr/MsgId | //Cd | //AddtlInf";
        assertThat(pay(dear).all(all)).isEqualTo(first.all(all)).contains("AM04");
        Files.delete(ibans);
        assertThat(pay(twins).statuses()).isEqualTo("RJCT DU04");
        assertThat(gateway.balance(payee)).isEqualTo("0.00");

        String corrected = paying("twins", payer, List.of(new Payment("A", payee, "1")));
        String miscounted = corrected.replace("<NbOfTxs>1", "<NbOfTxs>3");
        assertThat(pay(miscounted).statuses()).isEqualTo("RJCT AM18");
        assertThat(pay(corrected).statuses()).isEqualTo("ACSC ACSC");
        assertThat(pay(miscounted).statuses()).isEqualTo("ACSC ACSC");
        assertThat(pay(corrected.replace("twins", "later").replace("<Dt>2020-01", "<Dt>2020-02"))
                        .statuses())
                .isEqualTo("RJCT RJCT DU04");
    }

    @Test
    void aDebtorWithTooManyIbansStopsAFileBeforeItsIdIsUsed() throws IOException {
        List<String> rows = IntStream.range(0, 8)
                .mapToObj(row -> row == 0 ? "iban,account" : "DE0" + row + "1234," + payer)
                .toList();
        String file = paying("many", payer, List.of(new Payment("A", payee, "1")));
        Files.write(ibans, rows);
        gateway.payFile("", file).join().problem("too-large");
        gateway.get(FILES + "many").problem("not-found");

        Files.write(ibans, rows.subList(0, 7));
        assertThat(pay(file).statuses()).isEqualTo("ACSC ACSC");
    }

    @Test
    void theCommandsSayAndDoWhatTheGatewayDoes() {
        var terminal = new Terminal(network.dir());
        String cancelled = "--end-to-end B --debtor " + payer;
        String paid = "--end-to-end A --debtor " + payer;
        terminal.run("payment status --message asked").json(ExitCode.REFUSED);
        terminal.run("payment status " + paid).json(ExitCode.REFUSED);
        terminal.run("payment cancel --message stopped").done();
        terminal.run("payment cancel " + cancelled).done();

        String file = paying("asked", payer, List.of(new Payment("A", payee, "1"), new Payment("B", payee, "2")));
        assertThat(pay(file.replace("asked", "stopped")).statuses()).isEqualTo("RJCT DS02");
        assertThat(pay(file).statuses()).isEqualTo("PART ACSC RJCT DS02");

        assertThat(terminal.run("payment status --message asked").done().get("payments"))
                .isEqualTo(gateway.get(FILES + "asked").ok().get("payments"));
        assertThat(terminal.run("payment status " + paid).done())
                .isEqualTo(terminal.run("payment cancel " + paid).json(ExitCode.REFUSED))
                .isEqualTo(gateway.get(endToEnd(payer, "A")).ok());
        assertThat(terminal.run("payment status " + cancelled)
                        .done()
                        .get("state")
                        .asString())
                .isEqualTo("cancelled");
        assertThat(terminal.run("payment status --end-to-end A").exitCode()).isEqualTo(ExitCode.UNKNOWN);
    }

    @Test
    void aTokenNeitherSeesNorCancelsWhatIsAnotherDebtors() {
        String token = granary(network.dir(), ("gateway token create payee --may sign --accounts " + payee).split(" "))
                .get("token")
                .stringValue();
        String file = paying("theirs", payer, List.of(new Payment("A", payee, "1")));
        openAndDie(file);

        try (var limited = new GatewayCaller(process.url().orElseThrow().toString(), token)) {
            for (String path : List.of(FILES + "theirs", endToEnd(payer, "A"))) {
                limited.getWithToken(path).problem("not-granted");
                limited.delete(path).problem("not-granted");
            }
            limited.delete(endToEnd(payee, "A")).ok();
        }
        assertThat(pay(file).statuses()).isEqualTo("ACSC ACSC");
    }

    /** B2266. */
    @Test
    void aDebtorWhoseIbanWasUnknownAtTheOpeningMayBeAnybody() {
        String token = granary(network.dir(), ("gateway token create till --may sign --accounts " + payer).split(" "))
                .get("token")
                .stringValue();
        String own = paying("mixed", payer, List.of(new Payment("A", payee, "1")));
        String part = own.substring(own.indexOf("<PmtInf>"), own.indexOf("</CstmrCdtTrfInitn>"));
        String others = part.replace("<Othr><Id>" + payer + "</Id></Othr>", "<IBAN>" + iban + "</IBAN>");
        String file = own.replace(part, part + others).replace("<NbOfTxs>1<", "<NbOfTxs>2<");
        assertThat(gateway.payFile("?wait=120", file).join().status()).isEqualTo(202);

        try (var limited = new GatewayCaller(process.url().orElseThrow().toString(), token)) {
            limited.getWithToken(FILES + "mixed").problem("not-granted");
            limited.delete(FILES + "mixed").problem("not-granted");
        }
        gateway.delete(FILES + "mixed").ok();
    }

    @Test
    void aFileThatPutsOffAPendingPaymentDoesNotSendIt() {
        var payment = List.of(new Payment("put-off", payee, "5"));
        openAndDie(paying("now", payer, payment));

        String later = paying("put-off", payer, payment).replace("<Dt>2020", "<Dt>2999");

        assertThat(pay(later).statuses()).isEqualTo("RJCT RJCT CH03");
        assertThat(gateway.balance(payee)).isEqualTo("0.00");
        assertThat(pay(paying("now", payer, payment)).statuses()).isEqualTo("ACSC ACSC");
    }

    @Test
    void aLargeFileThatWasLeftAfterItsFirstPartIsHeldToACeilingAsAWholeAndIsPaidOnce() {
        int count = 2 * FilePayer.AT_ONCE + 100;
        String file = centsTo("large", count);
        dieAfter(FilePayer.AT_ONCE, file);
        assertThat(gateway.balance(payee)).isEqualTo("100.00");

        // Each part that is left is within the ceiling, and both together are not.
        String options = "gateway token create large --may pay --ceiling " + USD + "=100.50";
        String token = granary(network.dir(), options.split(" ")).get("token").stringValue();
        try (var limited = new GatewayCaller(process.url().orElseThrow().toString(), token)) {
            limited.payFile("?wait=120", file).join().problem("not-granted");
        }
        assertThat(gateway.balance(payee)).isEqualTo("100.00");

        var rival = gateway.payFile("?wait=120", file);
        String report = gateway.payFile("?wait=120", file).join().text();
        List<String> ids = Pattern.compile("<AcctSvcrRef>\\w+")
                .matcher(report)
                .results()
                .map(MatchResult::group)
                .distinct()
                .toList();
        assertThat(ids).hasSize(count);
        assertThat(report).contains("<GrpSts>ACSC");
        assertThat(rival.join().text().endsWith(report.substring(report.indexOf("<GrpSts>"))))
                .isTrue();
        assertThat(gateway.balance(payee)).isEqualTo("201.00");
        assertThat(gateway.get(FILES + "large").ok().get("payments")).hasSize(count);
    }

    @Test
    void aCancellationReachesEveryPartOfALargeFile() {
        String file = centsTo("given-up", FilePayer.AT_ONCE + 1);
        openAndDie(file);

        assertThat(gateway.delete(FILES + "given-up?wait=120")
                        .ok()
                        .get("status")
                        .asString())
                .isEqualTo("RJCT");

        assertThat(gateway.payFile("?wait=120", file).join().status()).isEqualTo(200);
        assertThat(gateway.balance(payee)).isEqualTo("0.00");
    }

    private String centsTo(String messageId, int count) {
        return paying(
                messageId,
                payer,
                IntStream.range(0, count)
                        .mapToObj(n -> new Payment("T" + n, payee, "0.01"))
                        .toList());
    }

    /** Its second file would reject the pending payment for good (B802). */
    @Test
    void aTokenThatIsRevokedWhileItsFileArrivesTakesNoIdAndRejectsNothing() throws IOException {
        String pending = paying("pending", payer, List.of(new Payment("A", payee, "1")));
        openAndDie(pending);

        String fresh = paying("stolen", payer, List.of(new Payment("B", payee, "1")));
        assertThat(sendAcrossARevocation("first", fresh)).contains(" 401 ");
        assertThat(sendAcrossARevocation("second", pending.replace("<Dt>2020", "<Dt>2999")))
                .contains(" 401 ");

        gateway.get(FILES + "stolen").problem("not-found");
        assertThat(pay(pending).statuses()).isEqualTo("ACSC ACSC");
    }

    /** Returns the answer's first line. The gateway asks for the body only once it has admitted the token. */
    private String sendAcrossARevocation(String name, String file) throws IOException {
        TokenStore tokens = GatewayConfig.of(network.dir()).tokens();
        String token = tokens.create(name, TokenGrant.unlimited(Permission.SIGN), Optional.empty());
        byte[] body = file.getBytes(StandardCharsets.UTF_8);
        URI url = process.url().orElseThrow();
        try (var socket = new Socket(url.getHost(), url.getPort())) {
            var answer = new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.US_ASCII));
            String head = String.join(
                    "\r\n",
                    "POST /v1/payment-files HTTP/1.1",
                    "Host: localhost",
                    "Authorization: Bearer " + token,
                    "Content-Type: application/xml",
                    "Content-Length: " + body.length,
                    "Expect: 100-continue",
                    "\r\n");
            socket.getOutputStream().write(head.getBytes(StandardCharsets.US_ASCII));
            assertThat(answer.readLine()).contains(" 100 ");
            assertThat(answer.readLine()).isEmpty();
            tokens.revoke(name);
            socket.getOutputStream().write(body);
            return answer.readLine();
        }
    }

    /** Another payer takes the file's message id, and ends before it has sent a transfer. */
    private void openAndDie(String file) {
        dieAfter(0, file);
    }

    private void dieAfter(int payments, String file) {
        var dying = new Mandate() {
            private int answers;

            @Override
            public void answered(Answer answer) {
                answers++;
            }

            @Override
            public void signed(List<TransactionKey> transactions) {
                if (answers >= payments) {
                    throw new CancellationException();
                }
            }
        };
        try (LedgerAccess ledger = LedgerAccess.open(network.dir());
                var session = new ClientSession(ledger, ledger.defaultMember())) {
            var first = new FilePayer(
                    new FileLog(session.paymentKeys(KeyLog.FILES, TIMEOUT, _ -> {})),
                    session.client(),
                    ledger.wallet(),
                    IbanTable.read(ibans),
                    new RouteTable(List.of()),
                    dying,
                    Clock.systemUTC(),
                    PaymentKeys.within(TIMEOUT));
            assertThatThrownBy(() -> first.pay(Pain001.read(file.getBytes(StandardCharsets.UTF_8))))
                    .isInstanceOf(CancellationException.class);
        }
    }

    private long funded() {
        long account = open(USD, 3);
        gateway.operate("{'type': 'issue', 'asset': '%s', 'to': %d, 'amount': '1000.00'}".formatted(USD, account))
                .ok();
        return account;
    }

    private String byIban(String file) {
        return file.replace("<Othr><Id>" + payer + "</Id></Othr>", "<IBAN>" + iban + "</IBAN>");
    }

    private BankMessage pay(String file) {
        Reply reply = gateway.payFile("?wait=120", file).join();
        assertThat(reply.status()).as(reply.text()).isEqualTo(200);
        return BankMessage.of(reply.text());
    }

    private static String endToEnd(long debtor, String id) {
        return "/v1/accounts/" + debtor + "/end-to-end-ids/" + id;
    }

    /** Lists them as {@link BankMessage#statuses} does. */
    private static String statuses(JsonNode file) {
        var all = new StringBuilder(file.get("status").asString());
        for (JsonNode payment : file.get("payments")) {
            all.append(' ').append(payment.get("status").asString());
            all.append(payment.has("code") ? " " + payment.get("code").asString() : "");
        }
        return all.toString();
    }
}
