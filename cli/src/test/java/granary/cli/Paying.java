package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.folder.ClientSession;
import granary.cli.folder.LedgerAccess;
import granary.cli.terminal.ExitCode;
import granary.client.answer.Answer;
import granary.client.journal.PaymentJournal;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Signer;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The tests of {@code pay}, which run on the network of {@link SettlementIT}, with accounts from 100 up. */
abstract class Paying {
    static final long OPENING = 1_000_000;

    private static final Duration TIMEOUT = Duration.ofSeconds(150);

    private final Terminal granary;

    Paying(Terminal granary) {
        this.granary = granary;
    }

    @Test
    void killedInTheMiddleAndRunAgainUnderAnotherNameItPaysEachRowOnce() throws IOException, InterruptedException {
        List<String> rows = IntStream.range(0, 20_000)
                .mapToObj(row -> "100," + (1000 + row % 2000) + ",3")
                .toList();
        write("harvest.csv", rows);

        killAtFirstProgress("pay ~/harvest.csv --timeout 150");
        JsonNode left = granary.run("pay ~/harvest.csv --check").done();
        write("renamed.csv", rows.reversed());
        JsonNode second = granary.run("pay ~/renamed.csv --report ~/report.csv").done();

        assertThat(left.get("settled").asInt()).isBetween(1, 19_999);
        assertThat(second.get("settled").asInt()).isEqualTo(20_000);
        assertThat(granary.run("pay ~/harvest.csv").done().get("settled_before").asInt())
                .isEqualTo(20_000);
        assertThat(gains(100, 1000, 2999)).containsExactly(-60_000L, 30L, 30L);
        assertThat(Files.readAllLines(granary.dir().resolve("report.csv")).stream()
                        .map(line -> line.split(",")[6])
                        .distinct())
                .hasSize(20_001);
    }

    /** The journal is as a kill leaves it: three rows signed, one of them sent, and no outcome known. */
    @Test
    void afterTheWindowOnlyWhatIsProvenToHaveExpiredIsSignedAnewAndOnlyIfItIsStillWanted() throws IOException {
        try (LedgerAccess ledger = LedgerAccess.open(granary.dir());
                var session = new ClientSession(ledger, 0);
                PaymentJournal journal =
                        PaymentJournal.open(granary.dir().resolve("payments/journal"), ledger.genesis())) {
            Transaction sent;
            long leftMillis = 1000;
            do {
                leftMillis *= 2;
                sent = closingIn(leftMillis, 110, 111, ledger);
            } while (session.submit(sent, TIMEOUT) instanceof Answer.Expired);
            Transaction unsent = closingIn(leftMillis, 110, 111, ledger);
            List<Transaction> lot = List.of(sent, unsent, closingIn(leftMillis, 110, 112, ledger));
            journal.signOnce("late/0", new byte[0], () -> lot);
            assertThat(session.outcome(unsent.key(), TIMEOUT)).isInstanceOf(Answer.Expired.class);
        }
        write("late.csv", List.of("110,111,5", "110,111,5"));

        granary.run("pay ~/late.csv --run late").done();

        assertThat(gains(110, 111, 112)).containsExactly(-10L, 10L, 0L);
    }

    @Test
    void aProblemThatShowsOnlyAfterRowsWerePaidIsNotReportedAsNothingSent() throws IOException {
        try (LedgerAccess ledger = LedgerAccess.open(granary.dir());
                PaymentJournal journal =
                        PaymentJournal.open(granary.dir().resolve("payments/journal"), ledger.genesis())) {
            journal.signOnce("half/0", new byte[0], () -> List.of(closingIn(-10_000, 115, 116, ledger)));
        }
        write("half.csv", List.of("115,116,5", "115,117,5"));
        granary.run("account freeze 116").done();

        JsonNode told = granary.run("pay ~/half.csv --run half --report ~/half-report.csv")
                .json(ExitCode.UNKNOWN);

        assertThat(told.get("settled").asInt()).isEqualTo(1);
        assertThat(told.at("/problems/0/problem").asString()).isEqualTo("account 116 is frozen");
        assertThat(granary.dir().resolve("half-report.csv")).content().contains("unsent", "settled");
        assertThat(gains(116, 117)).containsExactly(0L, 5L);
    }

    @Test
    void anEditedFilePaysOnlyItsNewRowsAndMayNotChangeOneThatWasPaid() throws IOException {
        write("edited.csv", List.of("120,121,10", "120,122,20"));
        String run = granary.run("pay ~/edited.csv").done().get("run").asString();

        write("edited.csv", List.of("120,121,10", "120,122,25"));
        granary.run("pay ~/edited.csv").wasStoppedInDoubt("--run " + run);
        granary.run("pay ~/edited.csv --run %s", run).wasStoppedInDoubt("has paid 20 minor units from 120 to 122");
        write("edited.csv", List.of("120,122,5", "120,121,10", "120,122,20", "120,121,10"));
        granary.run("pay ~/edited.csv --run %s", run).done();
        assertThat(gains(121, 122)).containsExactly(20L, 25L);

        granary.run("pay ~/edited.csv --run next-month").done();
        granary.run("pay ~/edited.csv --run next-month").done();
        Path journal = granary.dir().resolve("payments/journal");
        Path moved = Files.move(journal, journal.resolveSibling("moved"));
        granary.run("pay ~/edited.csv --run next-month").wasStoppedInDoubt("Restore it");
        Files.move(moved, journal);
        assertThat(gains(121, 122)).containsExactly(40L, 50L);
    }

    @Test
    void everyProblemIsListedAndTheSoundRowsAreNotPaid() throws IOException {
        granary.run("account freeze 132").done();
        write("bad.csv", List.of("130,131,1", "130,131,0.5", "130,132,1", "130,999999,1", "130,131"));
        write("dear.csv", List.of("130,131,600000", "130,133,600000"));

        JsonNode problems =
                granary.run("pay ~/bad.csv").json(ExitCode.BAD_INPUT).get("problems");
        granary.run("pay ~/dear.csv").wasBadInput("line 2", "1,200,000 UNIT@0 in all, and has 1,000,000");

        assertThat(problems.findValuesAsString("line")).containsExactly("3", "4", "5", "6");
        assertThat(problems.at("/1/problem").asString()).isEqualTo("account 132 is frozen");
        assertThat(gains(130)).containsExactly(0L);
    }

    @Test
    void aRowThatTheLedgerRefusedStaysRefusedUnlessItIsRetried() throws IOException {
        try (LedgerAccess ledger = LedgerAccess.open(granary.dir());
                PaymentJournal journal =
                        PaymentJournal.open(granary.dir().resolve("payments/journal"), ledger.genesis())) {
            journal.signOnce(
                    "frost/0",
                    new byte[0],
                    () -> List.of(closingIn(ledger.genesis().timing().idWindowMillis(), 114, 113, ledger)));
        }
        write("frost.csv", List.of("114,113,5"));
        granary.run("account freeze 113").done();
        granary.run("pay ~/frost.csv --run frost").json(ExitCode.REFUSED);
        granary.run("account thaw 113").done();

        granary.run("pay ~/frost.csv --run frost").json(ExitCode.REFUSED);
        granary.run("pay ~/frost.csv --run frost --retry-refused").done();
        granary.run("pay ~/frost.csv --run frost --retry-refused").done();

        assertThat(gains(113)).containsExactly(5L);
    }

    @Test
    void whatWasPaidIsReportedThoughTheFloorCannotBeWritten() throws IOException {
        write("floor.csv", List.of("140,141,5"));

        Terminal.Ended first = granary.runWithoutAFloor("pay ~/floor.csv --report ~/floor-report.csv");
        Terminal.Ended second = granary.runWithoutAFloor("pay ~/floor.csv");

        assertThat(first.done().get("settled").asInt()).isEqualTo(1);
        assertThat(first.err()).contains("cannot remember height");
        assertThat(second.done().get("settled_before").asInt()).isEqualTo(1);
        assertThat(granary.dir().resolve("floor-report.csv")).content().contains("settled");
        assertThat(gains(141)).containsExactly(5L);
    }

    @Test
    void nothingThatStopsASecondRunSaysThatNothingWasSent() throws IOException {
        write("again.csv", List.of("142,143,5"));
        granary.run("pay ~/again.csv").done();
        Path payments = granary.dir().resolve("payments");

        try (LedgerAccess ledger = LedgerAccess.open(granary.dir());
                var _ = PaymentJournal.open(payments.resolve("journal"), ledger.genesis())) {
            granary.run("pay ~/again.csv").wasStoppedInDoubt("in use by another process");
        }
        granary.run("pay ~/again.csv --report ~/nowhere/report.csv").wasStoppedInDoubt("cannot write");
        granary.run("pay ~/again.csv --key ~/no.key").wasStoppedInDoubt("no.key");
        Path partial = Files.createDirectory(payments.resolve("partial"));
        granary.run("pay ~/again.csv").done();
        Files.delete(partial);
        write("again.csv", List.of("142,143,5", "142,143"));
        granary.run("pay ~/again.csv").wasStoppedInDoubt("line 3");
        write("again.csv", List.of("garbled,row,x", "168,169,1"));
        granary.run("pay ~/again.csv").wasStoppedInDoubt("line 2");
        Files.delete(granary.dir().resolve("again.csv"));
        granary.run("pay ~/again.csv").wasStoppedInDoubt("again.csv");

        granary.run("pay ~/mistyped.csv").wasBadInput("mistyped.csv");
        write("fresh.csv", List.of("144,145,5"));
        granary.run("pay ~/fresh.csv --report ~/nowhere/report.csv").wasBadInput("cannot write");
        assertThat(gains(143, 145)).containsExactly(5L, 0L);
    }

    private void killAtFirstProgress(String line) throws IOException, InterruptedException {
        var command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin/java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Granary.class.getName()));
        command.addAll(List.of(granary.words(line)));
        Process pay = new ProcessBuilder(command).redirectErrorStream(true).start();
        try {
            assertThat(pay.inputReader()
                            .lines()
                            .filter(printed -> printed.startsWith("["))
                            .findFirst())
                    .isPresent();
        } finally {
            pay.destroyForcibly().waitFor();
        }
    }

    private static Transaction closingIn(long millis, long from, long payee, LedgerAccess ledger) {
        long idMillis =
                System.currentTimeMillis() + millis - ledger.genesis().timing().idWindowMillis();
        Signer payer = ledger.accountKey(from);
        TransactionBody body = TransactionBody.transfer(
                ledger.genesis(),
                TransactionId.at(idMillis, new SecureRandom()),
                payer.publicKey(),
                new Operation.Transfer(from, payee, 5),
                Bytes.EMPTY);
        return Transaction.signAlone(ledger.genesis(), body, payer);
    }

    private void write(String name, List<String> rows) throws IOException {
        Files.write(
                granary.dir().resolve(name),
                Stream.concat(Stream.of("from,to,amount,asset"), rows.stream().map(row -> row + ",UNIT@0"))
                        .toList());
    }

    private List<Long> gains(long... accounts) {
        return LongStream.of(accounts)
                .mapToObj(account ->
                        granary.run("balance %d", account).done().get("balance").asLong() - OPENING)
                .toList();
    }
}
