package granary.cli;

import static granary.cli.BankMessage.paying;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import granary.cli.BankMessage.Payment;
import granary.cli.GatewayCaller.Reply;
import granary.cli.folder.LedgerAccess;
import granary.cli.terminal.ExitCode;
import granary.client.journal.PaymentJournal;
import granary.client.journal.TaggedIds;
import granary.gateway.http.Json;
import granary.localnet.LocalGateway;
import granary.localnet.LocalNetwork;
import granary.localnet.NetworkPlan;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Timing;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import granary.runtime.disk.Folders;
import granary.testkit.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The gateway, the bank files and the commands on older copies of their journals, in a network with a short id window. */
class RestoredJournalsIT extends GatewayFixture {
    private static final Timing TIMING = Timing.STANDARD.withWindows(20_000, 5_000, 10_000);
    private static final String WAIT = "?wait=120";
    private static final String OPERATIONS = "/v1/operations";
    private static final String RESTORED = "restored or copied";
    private static final String IBAN = "DE89370400440532013000";

    private Terminal terminal;

    @Override
    @BeforeAll
    void up(@TempDir Path dir) {
        var plan = new NetworkPlan(NetworkPlan.Size.SMALL, 1000, OPENING, NetworkPlan.Signing.EACH);
        LocalNetwork.create(dir, plan, Instant.now(), TIMING).close();
        super.up(dir);
        terminal = new Terminal(dir);
    }

    @Test
    void onACopyOfAllTheFoldersNothingIsPaidTwiceAndEveryRetryGetsItsOutcome(@TempDir Path copy) throws IOException {
        List<String> all = List.of("gateway", "payments", "payments.kept", "floor", "sent", "imports");
        String bulk = bulk(3, place -> transfer(12, 13, place == 1 ? "9000000" : "7"));
        var paid = new Payment("paid", 15, "10");
        String file = paying("first", 14, List.of(paid, new Payment("dear", 15, "9000000")))
                .replace("USD", "XXX");
        write("whole.csv", "16,17,5", "16,17,5");
        write("named.csv", "18,19,5");
        Files.write(network.dir().resolve("accounts.csv"), List.of("serial,asset,balance", "5000,UNIT,3"));
        String poorFile = paying("poor", 70, List.of(new Payment("poor", 71, "" + (OPENING + 1))))
                .replace("USD", "XXX");
        String poor = transfer(72, 71, "" + (OPENING + 1));
        write("poor.csv", "74,71," + (OPENING + 1));
        takeCopy(all, copy);
        String refused = gists(sign(BULK, "poor", bulk(1, _ -> poor))).getFirst();
        assertThat(statuses(payFile(poorFile))).isEqualTo("RJCT RJCT AM04");
        signedWhileThereWereFunds("poor", new Operation.Transfer(74, 71, OPENING + 1));
        terminal.run("pay ~/poor.csv --run poor").json(ExitCode.REFUSED);
        LongStream.of(70, 72, 74)
                .forEach(payer -> sign(TRANSFERS, "fund-" + payer, transfer(76, payer, "1"))
                        .ok());
        String single = gist(sign(TRANSFERS, "single", transfer(10, 11, "500")).ok());
        sign(TRANSFERS, "changed", transfer(10, 11, "1")).ok();
        TransactionId chosen = TransactionId.at(System.currentTimeMillis(), new SplittableRandom(1));
        String own = "{'from': 22, 'to': 23, 'amount': '4', 'id': '%s'}";
        String owned =
                gist(sign(TRANSFERS, "id:" + chosen, own.formatted(chosen)).ok());
        List<String> bulked = gists(sign(BULK, "bulk", bulk));
        assertThat(statuses(payFile(file))).isEqualTo("PART ACSC RJCT AM04");
        terminal.run("pay ~/whole.csv").done();
        terminal.run("pay ~/named.csv --run march").done();
        String transfer = "transfer --from 20 --to 21 --amount 9";
        String id = terminal.run(transfer).done().get("id").asString();
        terminal.run("account import ~/accounts.csv --member 0").done();
        String define =
                "{'operations': [{'type': 'define-asset', 'asset': 'EUR@42', 'currency': 'money', 'scale': %d, 'issuer': 42}]}";
        String defined = gist(sign(OPERATIONS, "define", define.formatted(2)).ok());

        restore(all, copy);

        assertThat(gist(recovered(() -> sign(TRANSFERS, "single", transfer(10, 11, "500")))
                        .ok()))
                .isEqualTo(single);
        sign(TRANSFERS, "changed", transfer(10, 11, "2")).problem("key-forgotten");
        TransactionId another = TransactionId.at(System.currentTimeMillis(), new SplittableRandom(2));
        sign(TRANSFERS, "id:" + chosen, own.formatted(another)).problem("bad-idempotency-key");
        sign(TRANSFERS, "id:" + chosen, transfer(22, 23, "4")).problem("bad-idempotency-key");
        assertThat(gist(sign(TRANSFERS, "id:" + chosen, own.formatted(chosen)).ok()))
                .isEqualTo(owned);
        assertThat(gains(23)).containsExactly(4L);
        assertThat(gists(sign(BULK, "bulk", bulk))).isEqualTo(bulked);
        String other =
                paying("second", 14, List.of(paid, new Payment("new", 15, "1"))).replace("USD", "XXX");
        assertThat(statuses(recovered(() -> payFile(other)))).isEqualTo("PART RJCT AM05 ACSC");
        assertThat(statuses(payFile(file))).isEqualTo("PART ACSC RJCT AM04");
        assertThat(payOnceRecovered("whole.csv").done().get("settled_before").asInt())
                .isEqualTo(2);

        assertSoftly(softly -> {
            softly.assertThat(sign(OPERATIONS, "define", define.formatted(3)).text())
                    .as("another asset under a key that settled with no entry")
                    .contains("key-forgotten");
            softly.check(() -> assertThat(
                            gist(sign(OPERATIONS, "define", define.formatted(2)).ok()))
                    .isEqualTo(defined));
            softly.assertThat(terminal.run("pay ~/poor.csv --run poor").exitCode())
                    .as("a lost run that was sent and refused")
                    .isEqualTo(ExitCode.UNKNOWN);
            softly.assertThat(terminal.run("pay ~/gone.csv --run march").exitCode())
                    .as("a lost run whose file is gone too")
                    .isEqualTo(ExitCode.UNKNOWN);
        });
        assertThat(gists(sign(BULK, "poor", bulk(1, _ -> poor)))).containsExactly(refused);
        assertThat(statuses(payFile(poorFile))).isEqualTo("RJCT RJCT AM04");
        String lostRun = terminal.run("pay ~/poor.csv").err().replaceFirst("(?s).*--run (recovered-\\w+).*", "$1");
        assertThat(terminal.run("pay ~/poor.csv --run %s", lostRun).err()).contains("--retry-refused");
        assertThat(gains(71)).as("payments that had been refused").containsExactly(0L);
        terminal.run("pay ~/poor.csv --run %s --retry-refused", lostRun).done();
        assertThat(gains(71)).containsExactly(OPENING + 1);

        write("named.csv", "18,19,5", "18,19,6");
        String asked = terminal.run("pay ~/named.csv").err();
        assertThat(asked).contains("add --run recovered-");
        terminal.run("pay ~/named.csv --run %s", asked.replaceFirst("(?s).*--run (recovered-\\w+).*", "$1"))
                .done();
        terminal.run("pay ~/named.csv --run march").done();
        terminal.run(transfer + " --id " + id).done();
        assertThat(terminal.run("account import ~/accounts.csv --member 0").exitCode())
                .isNotZero();
        assertThat(gains(11, 13, 15, 17, 19, 21)).containsExactly(501L, 14L, 11L, 10L, 11L, 9L);
        assertThat(gateway.balance(5000L * NetworkPlan.MEMBERS)).isEqualTo("3");
    }

    @Test
    void onACopyOfTheJournalsAloneWhatTheyHaveIsServedAtOnceAndTheRestIsRecovered(
            @TempDir Path copy, @TempDir Path spare) throws IOException {
        List<String> journals = List.of("gateway/journal/db", "gateway/files/db", "payments/journal");
        String file = paying("third", 34, List.of(new Payment("A", 35, "10"))).replace("USD", "XXX");
        write("monday.csv", "36,37,1");
        write("tuesday.csv", "36,38,100");
        Path ibans = Files.writeString(network.dir().resolve("ibans.csv"), IBAN + ",32");
        String kept = gist(sign(TRANSFERS, "kept", transfer(30, 31, "1")).ok());
        String monday = terminal.run("pay ~/monday.csv").done().get("run").asString();
        takeCopy(journals, copy);
        String lost = gist(sign(TRANSFERS, "lost", transfer(30, 31, "10")).ok());
        payFile(file);
        assertThat(statuses(payFile(byIban(from32("paid"))))).isEqualTo("ACSC ACSC");
        terminal.run("pay ~/tuesday.csv").done();
        String rekeyed = transfer(134, 135, "5");
        String dear = transfer(136, 137, "" + (OPENING + 1));
        List<String> elsewhere = payWithANewJournal(spare, other -> {
            other.apply("rekeyed", rekeyed).ok();
            other.apply("dear", dear).problem("refused:insufficient-funds");
            return Stream.of("stood-in", "equal")
                    .map(key -> other.apply(key, transfer(130, 131, "5"))
                            .ok()
                            .get("id")
                            .asString())
                    .toList();
        });
        gateway.operate("{'type': 'rekey', 'account': 134, 'keys': ['%s']}".formatted(keyOf(5000)))
                .ok();
        sign(TRANSFERS, "fund-136", transfer(138, 136, "1")).ok();

        restore(journals, copy);

        assertThat(gist(sign(TRANSFERS, "kept", transfer(30, 31, "1")).ok())).isEqualTo(kept);
        terminal.run("pay ~/monday.csv").done();
        Reply early = gateway.signed(TRANSFERS + "?wait=1", "rekeyed", rekeyed).join();
        assertThat(payOnceRecovered("tuesday.csv").done().get("settled_before").asInt())
                .isEqualTo(1);
        assertThat(gist(recovered(() -> sign(TRANSFERS, "lost", transfer(30, 31, "10")))
                        .ok()))
                .isEqualTo(lost);
        assertThat(statuses(recovered(() -> payFile(file)))).isEqualTo("ACSC ACSC");
        terminal.run("pay ~/tuesday.csv --run afresh").done();
        Files.delete(network.dir().resolve("payments/" + monday + ".run"));
        terminal.run("pay ~/monday.csv").done();
        assertThat(gains(31, 35, 37, 38)).containsExactly(11L, 10L, 1L, 200L);

        // For one key in 4,096, two journals make the same fingerprint. The answer is then key-forgotten.
        Reply retry = sign(TRANSFERS, "stood-in", transfer(130, 131, "5"));
        assertThat(gains(131)).as("what another journal had paid").containsExactly(10L);
        assertThat(retry.text()).contains(elsewhere.getFirst());
        boolean alike = retry.text().contains("key-forgotten");
        retry.problem(alike ? "key-forgotten" : "key-used-elsewhere");
        Reply equal = sign(TRANSFERS, "equal", transfer(132, 133, "5"));
        if (alike || !equal.text().contains("key-forgotten")) {
            equal.ok();
            assertThat(gains(133)).as("another payer under an equal key").containsExactly(5L);
        }

        assertSoftly(softly -> {
            softly.assertThat(early.text()).as("a paid key during the recovery").doesNotContain("missing-signer");
            softly.assertThat(sign(TRANSFERS, "rekeyed", rekeyed).text())
                    .as("a paid key that cannot be signed now")
                    .containsAnyOf("key-used-elsewhere", "key-forgotten");
            softly.assertThat(sign(TRANSFERS, "dear", dear).text())
                    .as("a refused key, whose payer now has the funds")
                    .containsAnyOf("was refused under this key", "conflict", "expired");
            softly.assertThat(gains(135, 137)).containsExactly(5L, 0L);
        });
        sign(TRANSFERS, "never-used", rekeyed).problem("missing-signer");

        Files.writeString(ibans, IBAN + ",33");
        assertThat(statuses(payFile(byIban(from32("moved")))))
                .as("a moved IBAN")
                .isEqualTo("RJCT RJCT DU04");
        Files.delete(ibans);
        assertThat(statuses(payFile(byIban(from32("gone"))))).isEqualTo("RJCT RJCT DU04");
        assertThat(statuses(payFile(from32("by-number")))).isEqualTo("RJCT RJCT AM05");
        assertThat(gains(39)).containsExactly(10L);
    }

    @Test
    void aForgottenFileKeepsItsMessageIdAndItsRefusals(@TempDir Path older, @TempDir Path copy) throws IOException {
        var one = new Payment("one", 81, "1");
        var two = new Payment("two", 81, "2");
        var other = new Payment("other", 81, "4");
        var dear = new Payment("dear", 83, "" + (OPENING + 1));
        var dearToo = new Payment("dear-too", 85, "" + (OPENING + 1));
        List<String> all = List.of("gateway", "payments");
        write("before.csv", "86,87,1");
        terminal.run("pay ~/before.csv").done();
        takeCopy(all, older);
        assertThat(statusesOf("twice", 88, new Payment("NOTPROVIDED", 89, "1"))).isEqualTo("RJCT RJCT FF08");
        takeCopy(all, copy);
        restore(all, older);
        var second = new Payment("second", 89, "1");
        assertThat(statusesOf("twice", 88, second)).isEqualTo("ACSC ACSC");
        assertThat(statusesOf("refused", 88, dear)).isEqualTo("RJCT RJCT AM04");
        assertThat(statusesOf("taken", 80, one, two)).isEqualTo("ACSC ACSC ACSC");
        String usedId = statusesOf("taken", 80, other);
        assertThat(usedId).contains("DU01");
        assertThat(statusesOf("taken", 80, one))
                .as("fewer payments than on record")
                .isEqualTo(usedId);
        assertThat(statusesOf("short", 82, dear)).isEqualTo("RJCT RJCT AM04");
        assertThat(statusesOf("short-too", 84, dearToo)).isEqualTo("RJCT RJCT AM04");
        LongStream.of(82, 84)
                .forEach(payer -> sign(TRANSFERS, "fund-" + payer, transfer(86, payer, "1"))
                        .ok());
        assertThat(statusesOf("funded", 82, dear)).isEqualTo("ACSC ACSC");

        restore(all, copy);

        assertSoftly(softly -> {
            softly.assertThat(statusesOf("twice", 88, second))
                    .as("an id that the copy has for another file")
                    .isEqualTo("ACSC ACSC");
            softly.assertThat(statusesOf("taken", 80, other))
                    .as("other payments")
                    .isEqualTo(usedId);
            softly.assertThat(statusesOf("taken", 80, one))
                    .as("fewer payments, which another folder may have paid as a file")
                    .isEqualTo("ACSC ACSC");
            softly.assertThat(statusesOf("taken", 80, one, other))
                    .as("one paid payment and a new one")
                    .isEqualTo("PART ACSC RJCT AB03");
            softly.assertThat(statusesOf("taken", 80, new Payment("one", 81, "8")))
                    .as("another amount")
                    .startsWith("RJCT")
                    .doesNotContain("ACSC");
            softly.assertThat(statusesOf("taken", 80, one, two, other))
                    .as("more payments")
                    .contains("RJCT");
            softly.assertThat(statusesOf("taken", 80, one, two))
                    .as("the file that paid")
                    .isEqualTo("ACSC ACSC ACSC");
            softly.assertThat(statusesOf("taken", 80, other))
                    .as("other payments, later")
                    .isEqualTo(usedId);
            softly.assertThat(statusesOf("refused", 80, other))
                    .as("a refused file's id")
                    .isEqualTo(usedId);
            softly.assertThat(statusesOf("short", 82, dear))
                    .as("paid by a forgotten file")
                    .isEqualTo("RJCT RJCT AM04");
            softly.assertThat(statusesOf("funded", 82, dear)).isEqualTo("ACSC ACSC");
            softly.assertThat(statusesOf("funded-too", 84, dearToo)).isEqualTo("ACSC ACSC");
            softly.assertThat(statusesOf("short-too", 84, dearToo))
                    .as("paid since")
                    .isEqualTo("RJCT RJCT AM04");
            softly.assertThat(statusesOf("once-more", 84, dearToo)).isEqualTo("RJCT RJCT AM05");
            softly.assertThat(gains(81, 83, 85)).containsExactly(3L, OPENING + 1, OPENING + 1);
        });
    }

    @Test
    void aRejectedRepeatRaisesTheFloorToThePaymentThatItTellsOf() throws IOException {
        var payment = new Payment("told", 91, "1");
        Path floor = network.dir().resolve("floor");
        long before = terminal.run("balance 91").done().get("height").asLong();
        assertThat(statusesOf("telling", 90, payment)).isEqualTo("ACSC ACSC");
        Files.writeString(
                network.dir().resolve("repeat.xml"),
                paying("retelling", 90, List.of(payment)).replace("USD", "XXX"));
        assertThat(statusesOf("retelling", 90, payment)).isEqualTo("RJCT RJCT AM05");

        terminal.run("pay ~/repeat.xml").json(ExitCode.REFUSED);

        assertThat(Long.parseLong(Files.readString(floor).strip())).isGreaterThan(before);
    }

    @Test
    void aRetryByARouteIsPaidOnceAndNeitherACopiedIdNorAnotherMemoPassesForAPayment(@TempDir Path copy)
            throws IOException {
        List<String> all = List.of("gateway", "payments");
        long payer = issue("USD@40", 2, 40, "100.00");
        long out = issue("USD@41", 2, 41, "100.00");
        long payee = open("USD@41", 6);
        long in = gateway.get("/v1/members/2").ok().get("next_account").longValue();
        gateway.operate("{'type': 'open-account', 'account': %d, 'asset': 'USD@40', 'keys': ['%s']}"
                        .formatted(in, keyOf(out)))
                .ok();
        terminal.run("route add --in %d --out %d", in, out).done();
        String file = paying("routed", payer, List.of(new Payment("R", payee, "2.00")));
        String row = "from,to,amount,asset,memo\n%d,%d,4.00,USD@40,".formatted(payer, payee);
        Files.writeString(network.dir().resolve("may.csv"), row + "May\n");
        Files.writeString(network.dir().resolve("june.csv"), row + "June\n");
        Files.writeString(network.dir().resolve("plain.csv"), row + "\n");
        takeCopy(all, copy);
        String routed =
                gist(sign(TRANSFERS, "routed", transfer(payer, payee, "1.00")).ok());
        assertThat(statuses(payFile(file))).isEqualTo("ACSC ACSC");
        terminal.run("pay ~/may.csv").done();
        String tooMuch = bulk(1, _ -> transfer(60, 61, "9000000"));
        String id = sign(BULK, "refused", tooMuch).ok().at("/results/0/id").asString();
        sign(TRANSFERS, "id:" + id, "{'from': 62, 'to': 61, 'amount': '1', 'id': '%s'}".formatted(id))
                .ok();

        long restoredMillis = restore(all, copy);

        assertThat(Instant.parse(gateway.get("/v1/accounts/" + payee + WAIT)
                        .ok()
                        .get("time")
                        .asString()))
                .as("the seal of the first read, which must be above the floor that was lost")
                .isAfter(Instant.ofEpochMilli(restoredMillis + TIMING.idSkewMillis()));
        assertThat(gist(recovered(() -> sign(TRANSFERS, "routed", transfer(payer, payee, "1.00")))
                        .ok()))
                .isEqualTo(routed);
        assertThat(statuses(recovered(() -> payFile(file)))).isEqualTo("ACSC ACSC");
        assertSoftly(softly -> {
            softly.assertThat(sign(BULK, "refused", tooMuch).text()).doesNotContain("key-forgotten");
            for (String unpaid : List.of("june.csv", "plain.csv")) {
                Terminal.Ended ended = payOnceRecovered(unpaid);
                softly.assertThat(ended.out() + ended.err()).as(unpaid).contains("but not the same");
            }
        });
        assertThat(payOnceRecovered("may.csv").done().get("settled_before").asInt())
                .isEqualTo(1);
        assertThat(gateway.balance(payee)).isEqualTo("7.00");
    }

    @Test
    void whatHasPaidKeepsItsOutcomeThoughItsRouteIsSpentOrTheCopyHasAnEntryThatNeverRan(@TempDir Path copy)
            throws IOException {
        long payer = issue("USD@43", 2, 43, "100.00");
        long out = issue("USD@44", 2, 44, "10.00");
        long payee = open("USD@44", 6);
        long in = gateway.get("/v1/members/2").ok().get("next_account").longValue();
        gateway.operate("{'type': 'open-account', 'account': %d, 'asset': 'USD@43', 'keys': ['%s']}"
                        .formatted(in, keyOf(out)))
                .ok();
        terminal.run("route add --in %d --out %d", in, out).done();
        String file = paying("spent", payer, List.of(new Payment("S", payee, "4.00")));
        String byRoute = transfer(payer, payee, "4.00");
        String single = transfer(120, 121, "1");
        String bulk = bulk(2, _ -> transfer(120, 121, "2"));
        takeCopy(List.of("gateway"), copy);
        assertThat(statuses(payFile(file))).isEqualTo("ACSC ACSC");
        String routed = gist(sign(TRANSFERS, "spent", byRoute).ok());
        String paid = gist(sign(TRANSFERS, "stale", single).ok());
        String corrected = gist(sign(TRANSFERS, "stale-other", single).ok());
        List<String> bulked = gists(sign(BULK, "stale-bulk", bulk));
        gateway.operate("{'type': 'set-status', 'account': %d, 'status': 'frozen'}".formatted(in))
                .ok();

        process.kill();
        Folders.delete(network.dir().resolve("gateway"));
        copy(copy.resolve("gateway"), network.dir().resolve("gateway"));
        signedLongAgoAndNeverSent(
                Map.of("stale", single, "stale-other", transfer(120, 121, "9"), "stale-bulk", bulk, "unpaid", single));
        killAndStartAgain();

        assertSoftly(softly -> {
            softly.check(() -> assertThat(gist(
                            recovered(() -> sign(TRANSFERS, "stale", single)).ok()))
                    .isEqualTo(paid));
            softly.check(() -> assertThat(gist(
                            recovered(() -> sign(TRANSFERS, "spent", byRoute)).ok()))
                    .isEqualTo(routed));
            softly.assertThat(statuses(recovered(() -> payFile(file)))).isEqualTo("ACSC ACSC");
            softly.check(() ->
                    assertThat(gist(sign(TRANSFERS, "stale", single).ok())).isEqualTo(paid));
            softly.check(
                    () -> assertThat(gist(sign(TRANSFERS, "stale-other", single).ok()))
                            .isEqualTo(corrected));
            softly.check(() -> assertThat(gists(sign(BULK, "stale-bulk", bulk))).isEqualTo(bulked));
        });
        sign(TRANSFERS, "stale", transfer(120, 121, "3")).problem("key-reused");
        sign(TRANSFERS, "unpaid", single).problem("expired");
        sign(TRANSFERS, "spent-anew", byRoute).problem("no-route");
        assertThat(gains(121)).containsExactly(6L);
        assertThat(gateway.balance(payee)).isEqualTo("8.00");
    }

    @Test
    void aFolderThatWasRestoredElsewhereReadsOnlyUnderASealFromAfterTheRestore(@TempDir Path elsewhere)
            throws IOException {
        Terminal restored = Terminal.ofMember(elsewhere.resolve("member"), network, 3);
        Files.writeString(restored.dir().resolve("floor"), "1\n");
        long restoredMillis = System.currentTimeMillis();

        long height = restored.run("balance 3").done().get("height").asLong();

        assertThat(System.currentTimeMillis() - restoredMillis).isGreaterThan(TIMING.idSkewMillis());
        assertThat(Files.readString(restored.dir().resolve("floor")).strip()).isEqualTo(Long.toString(height));
    }

    /** One journal of files lacks what another has paid, as when two copies are restored in turn. They share one wait. */
    @Nested
    @TestInstance(TestInstance.Lifecycle.PER_CLASS)
    class WhenAnotherCopyHasPaid {
        private static final String DEBTOR = "DE02100100100006820101";
        private static final String BY_CHANCE = "AT611904300234573201";
        private static final String MOVING = "FR1420041010050500013M02606";
        private static final String LEAVING = "NL91ABNA0417164300";
        private static final String UNSEEN = "BE68539007547034";
        private static final String CREDITOR = "GB82WEST12345698765432";

        private final String partly = file("partly", 140, new Payment("sound", 141, "1"), new Payment("iban", 142, "2"))
                .replace("<Othr><Id>142</Id></Othr>", "<IBAN>" + CREDITOR + "</IBAN>");
        private final String ours = file("shared", 114, new Payment("ours", 115, "1"));
        private final String theirs = file("shared", 116, new Payment("theirs", 115, "2"));
        private final String atOnce = file("at-once", 120, new Payment("at-once", 119, "2"));
        private final String declined = file("declined", 100, new Payment("declined", 101, "1"))
                .replace("<Othr><Id>101</Id></Othr>", "<IBAN>" + IBAN + "</IBAN>");
        private final String unsent = file("unsent", 102, new Payment("unsent", 101, "2"));
        private final Payment paid = new Payment("paid", 105, "1");
        private final Payment dear = new Payment("dear", 105, "9000000");
        private final String forgotten = file("forgotten", 104, paid, dear);
        private final Payment half = new Payment("half", 271, "1");
        private final String moved = file("own-iban", 170, new Payment("own-iban", 171, "1"))
                .replace("<Othr><Id>171</Id></Othr>", "<IBAN>" + MOVING + "</IBAN>");
        private final String numbered = file("numbered", 172, new Payment("numbered", 173, "1"));
        private FileSender kept;
        private String twins;
        private List<String> alikeByChance;
        private String twinsAtFirst;
        private List<String> duringRecovery;
        private String partlyDuringRecovery;

        @BeforeAll
        @Timeout(600)
        void payFromOneCopyAndRecoverTheOther(@TempDir Path keptDir, @TempDir Path otherDir) throws IOException {
            kept = new FileSender(network.dir(), keptDir);
            assertThat(kept.pay(declined)).isEqualTo("RJCT RJCT AC03");
            kept.signLongAgoAndSendNothing(unsent);
            kept.signLongAgoAndSendNothing(partly);
            Files.write(
                    otherDir.resolve("ibans.csv"),
                    List.of(
                            IBAN + ",101",
                            DEBTOR + ",106",
                            BY_CHANCE + ",272",
                            CREDITOR + ",142",
                            MOVING + ",171",
                            LEAVING + ",172",
                            UNSEEN + ",176"));
            try (var other = new FileSender(network.dir(), otherDir)) {
                // Each makes its one look at the ledger first, so neither sees the other's file. What the kept one
                // signs comes before the rest, since it recovers only from its last signing on.
                assertThat(other.check(theirs)).isEqualTo("ACTC ACTC");
                Instant first = Instant.now();
                assertThat(List.of(kept.payAt(first.minusSeconds(2), ours), other.payAt(first, theirs)))
                        .containsOnly("ACSC ACSC");
                Instant second = Instant.now();
                String rival = file("at-once", 118, new Payment("rival", 119, "1"));
                assertThat(List.of(kept.payAt(second, rival), other.payAt(second, atOnce)))
                        .containsOnly("ACSC ACSC");
                assertThat(List.of(other.pay(declined), other.pay(unsent))).containsOnly("ACSC ACSC");
                assertThat(List.of(other.pay(moved), other.pay(numbered))).containsOnly("ACSC ACSC");
                assertThat(other.pay(file("unseen", 176, new Payment("unseen", 177, "1"))))
                        .isEqualTo("ACSC ACSC");
                assertThat(other.pay(forgotten)).isEqualTo("PART ACSC RJCT AM04");
                assertThat(other.pay(file("whole", 270, half, new Payment("rest", 271, "2"))))
                        .isEqualTo("ACSC ACSC ACSC");
                assertThat(other.pay(partly)).isEqualTo("ACSC ACSC ACSC");
                List<String> names = other.endToEndIdsWithOneFingerprint(DEBTOR, 106);
                twins = file("twins", 106, new Payment(names.get(0), 107, "1"), new Payment(names.get(1), 107, "2"))
                        .replace("<Othr><Id>106</Id></Othr>", "<IBAN>" + DEBTOR + "</IBAN>");
                twinsAtFirst = other.pay(twins);
                alikeByChance = other.endToEndIdsWithOneFingerprint(BY_CHANCE, 272).stream()
                        .map(name -> file("by-chance", 272, new Payment(name, 273, "1"))
                                .replace("<Othr><Id>272</Id></Othr>", "<IBAN>" + BY_CHANCE + "</IBAN>"))
                        .toList();
                assertThat(other.pay(alikeByChance.getFirst())).isEqualTo("ACSC ACSC");
            }
            Files.writeString(
                    keptDir.resolve("ibans.csv"),
                    Files.readString(otherDir.resolve("ibans.csv")).replace(",176", ",178"));
            kept.passForACopy();
            String atTheFirstLook = kept.pay(declined);
            partlyDuringRecovery = kept.check(partly);
            duringRecovery = List.of(atTheFirstLook, kept.pay(unsent), kept.pay(unsent));
            repeat(() -> kept.check(forgotten), answer -> answer.contains(RESTORED));
        }

        @AfterAll
        void close() {
            kept.close();
        }

        @Test
        void aFileThatHasPaidIsNotRejectedOnAnOlderRecord() {
            assertThat(List.of(kept.pay(declined), kept.pay(unsent)))
                    .as("files that have paid")
                    .containsOnly("ACSC ACSC");
            assertThat(duringRecovery).allMatch(answer -> answer.contains(RESTORED) || answer.equals("ACSC ACSC"));
            assertThat(gains(101)).containsExactly(3L);
        }

        @Test
        @KnownBug(value = "B631", failsWith = "fewer payments")
        void aPartOfAForgottenFileIsRejectedUnderItsMessageId() {
            String answer = kept.pay(file("whole", 270, half));

            assertThat(gains(271)).containsExactly(3L);
            assertThat(answer).as("fewer payments").isEqualTo("RJCT DU01");
        }

        @Test
        void anotherFileDoesNotPassForAForgottenOneBecauseTwoFingerprintsAgree() {
            assertThat(kept.pay(alikeByChance.getLast())).isEqualTo("RJCT DU01");
            assertThat(kept.pay(alikeByChance.getFirst())).isEqualTo("ACSC ACSC");
            assertThat(gains(273)).containsExactly(1L);
        }

        @Test
        void aPendingFileRejectsNoPaymentOnAnOlderRecord() {
            assertThat(partlyDuringRecovery).as("a file that is partly pending").contains(RESTORED);
            assertThat(List.of(kept.check(partly), kept.pay(partly))).containsOnly("ACSC ACSC ACSC");
            assertThat(gains(141, 142)).containsExactly(1L, 2L);
        }

        @Test
        void aMessageIdOfTwoFoldersLeavesEachFileItsOutcomeAndPaysNoThird() {
            assertThat(List.of(kept.pay(ours), kept.pay(theirs))).containsOnly("ACSC ACSC");
            var third = new Payment("third", 115, "4");
            assertThat(List.of(kept.pay(file("shared", 114, third)), kept.pay(file("forgotten", 114, third))))
                    .containsOnly("RJCT DU01");
            assertThat(gains(115)).containsExactly(3L);

            assertThat(kept.pay(file("unshared", 114, third))).isEqualTo("ACSC ACSC");
            assertThat(kept.pay(theirs.replace("shared", "repeated"))).isEqualTo("RJCT RJCT AM05");
            assertThat(gains(115)).containsExactly(7L);
        }

        @Test
        void aForgottenFileKeepsItsOutcomeThoughAnotherFolderUsedItsMessageIdInTheSameSecond() {
            assertThat(kept.pay(atOnce)).as("a file that has paid").isEqualTo("ACSC ACSC");
            assertThat(kept.pay(file("at-once", 118, new Payment("rival", 119, "1"))))
                    .isEqualTo("ACSC ACSC");
            assertThat(kept.pay(file("at-once", 118, new Payment("late", 119, "4"))))
                    .isEqualTo("RJCT DU01");
            assertThat(gains(119)).containsExactly(3L);
        }

        @Test
        void aForgottenFileThatCannotBeSignedAsItWasHasNoAnswerUntilItCan() throws IOException {
            Path ibans = kept.dir().resolve("ibans.csv");
            String table = Files.readString(ibans);
            Files.writeString(ibans, table.replace(",171", ",175"));
            List<String> meanwhile = List.of(kept.check(moved), kept.pay(moved));
            Files.writeString(ibans, table);

            assertThat(meanwhile).allMatch(answer -> answer.contains("was paid under this MsgId"));
            assertThat(kept.pay(moved)).isEqualTo("ACSC ACSC");
            assertThat(gains(171, 175)).containsExactly(1L, 0L);
        }

        @Test
        void aForgottenPaymentByNumberIsARepeatByAnIbanThatHasMoved() throws IOException {
            Path ibans = kept.dir().resolve("ibans.csv");
            Files.writeString(ibans, Files.readString(ibans).replace(",172", ",174"));
            String again = file("numbered-again", 172, new Payment("numbered", 173, "1"))
                    .replace("<Othr><Id>172</Id></Othr>", "<IBAN>" + LEAVING + "</IBAN>");

            assertThat(kept.pay(again)).as("paid by number and forgotten").isEqualTo("RJCT RJCT DU04");
            assertThat(kept.pay(again.replace("numbered", "fresh")))
                    .as("the next holder's own")
                    .isEqualTo("ACSC ACSC");
            assertThat(kept.pay(file("unrelated", 178, new Payment("numbered", 173, "1"))))
                    .as("another debtor's")
                    .isEqualTo("ACSC ACSC");
            assertThat(kept.pay(numbered)).isEqualTo("ACSC ACSC");
            assertThat(gains(173)).containsExactly(3L);
        }

        @Test
        @KnownBug(value = "B652", failsWith = "moved before the journal saw it")
        void aForgottenPaymentByNumberIsARepeatByAnIbanThatMovedUnseen() {
            String again = file("unseen-again", 176, new Payment("unseen", 177, "1"))
                    .replace("<Othr><Id>176</Id></Othr>", "<IBAN>" + UNSEEN + "</IBAN>");

            assertThat(kept.pay(again)).as("moved before the journal saw it").isEqualTo("RJCT RJCT DU04");
        }

        @Test
        void aCheckGivesAForgottenFileTheStatusesThatItHad() {
            assertThat(kept.check(forgotten))
                    .as("the check of a forgotten file")
                    .isEqualTo("PART ACSC RJCT AM04");
            var more = new Payment("more", 105, "1");
            assertThat(kept.check(file("forgotten", 104, paid, dear, more))).isEqualTo("PART ACSC RJCT AM04 RJCT AB03");
            assertThat(kept.check(file("new", 104, paid, more))).isEqualTo("PART RJCT AM05 ACTC");
        }

        @Test
        void twoPaymentsWithOneFingerprintAreBothPaidAndBothRecovered() throws IOException {
            assertThat(twinsAtFirst).as("two payments with one fingerprint").isEqualTo("ACSC ACSC ACSC");
            Path ibans = kept.dir().resolve("ibans.csv");
            String table = Files.readString(ibans);
            Files.writeString(ibans, table.replace(",106", ",108"));
            assertThat(kept.pay(twins.replace("twins", "moved"))).isEqualTo("RJCT RJCT DU04 RJCT DU04");
            Files.writeString(ibans, table);
            assertThat(kept.pay(twins.replace("twins", "again"))).isEqualTo("RJCT RJCT AM05 RJCT AM05");
            assertThat(kept.pay(twins)).isEqualTo("ACSC ACSC ACSC");
            assertThat(gains(107)).containsExactly(3L);
        }

        private static String file(String messageId, long debtor, Payment... payments) {
            return paying(messageId, debtor, List.of(payments)).replace("USD", "XXX");
        }
    }

    /** {@code pay} checks the funds before it signs, so this leaves what a run that was killed just then would. */
    private void signedWhileThereWereFunds(String run, Operation.Transfer row) {
        try (LedgerAccess ledger = LedgerAccess.open(network.dir());
                PaymentJournal journal =
                        PaymentJournal.open(network.dir().resolve("payments/journal"), ledger.genesis())) {
            TaggedIds ids = TaggedIds.ofMember(ledger.genesis(), ledger.clientKey(ledger.defaultMember()), "pay");
            Signer key = network.keys().account(row.from());
            var body = new TransactionBody(
                    TransactionBody.networkTag(ledger.genesis()),
                    ids.id(row.from(), System.currentTimeMillis(), ids.fingerprint(run) & ~0xfffL, 0),
                    row.from(),
                    List.of(key.publicKey()),
                    List.of(row),
                    Bytes.EMPTY);
            journal.signOnce(
                    run + "/0", new byte[0], () -> List.of(Transaction.signAlone(ledger.genesis(), body, key)));
        }
    }

    /** Gives the gateway's journal the entries of a copy that was taken while these requests could not reach the ledger. */
    private void signedLongAgoAndNeverSent(Map<String, String> requests) {
        var random = new SplittableRandom(3);
        Signer key = network.keys().account(120);
        try (PaymentJournal journal =
                PaymentJournal.open(network.dir().resolve("gateway/journal"), network.genesis())) {
            requests.forEach((name, request) -> {
                var body = new TransactionBody(
                        TransactionBody.networkTag(network.genesis()),
                        TransactionId.at(System.currentTimeMillis() - 60_000, random),
                        120,
                        List.of(key.publicKey()),
                        List.of(new Operation.Transfer(120, 121, 1)),
                        Bytes.EMPTY);
                journal.signOnce(
                        name,
                        Json.canonical(JsonMapper.shared().readTree(request.replace('\'', '"'))),
                        () -> List.of(Transaction.signAlone(network.genesis(), body, key)));
            });
        }
    }

    /** Returns the ids of the payments, which a gateway makes from another folder of the same member. */
    private List<String> payWithANewJournal(
            Path spare, Function<BiFunction<String, String, Reply>, List<String>> payments) throws IOException {
        for (String part : List.of("genesis.json", "plan.json", "secret", "accounts.bin")) {
            copy(network.dir().resolve(part), spare.resolve(part));
        }
        Files.createSymbolicLink(spare.resolve("nodes"), network.dir().resolve("nodes"));
        granary(spare, "gateway", "new-journal");
        try (GatewayCaller caller = callerFor(granary(spare, "gateway", "start"))) {
            return payments.apply((key, transfer) ->
                    caller.signed(TRANSFERS + WAIT, key, transfer).join());
        } finally {
            new LocalGateway(spare).kill();
        }
    }

    private static String from32(String messageId) {
        return paying(messageId, 32, List.of(new Payment("I", 39, "10"))).replace("USD", "XXX");
    }

    private static String byIban(String file) {
        return file.replace("<Othr><Id>32</Id></Othr>", "<IBAN>" + IBAN + "</IBAN>");
    }

    private void takeCopy(List<String> parts, Path copy) throws IOException {
        process.kill();
        for (String part : parts) {
            copy(network.dir().resolve(part), copy.resolve(part));
        }
        killAndStartAgain();
    }

    /** A command's wait begins when it first finds its journal restored, and its first try must say what is wrong. */
    private long restore(List<String> parts, Path copy) throws IOException {
        process.kill();
        for (String part : parts) {
            Folders.delete(network.dir().resolve(part));
            copy(copy.resolve(part), network.dir().resolve(part));
        }
        write("probe.csv", "50,51,1");
        Terminal.Ended probe = terminal.run("pay ~/probe.csv");
        assertThat(probe.exitCode()).as(probe.out()).isEqualTo(ExitCode.UNKNOWN);
        assertThat(probe.err()).contains(RESTORED, "Try the same again after");
        long restoredMillis = System.currentTimeMillis();
        killAndStartAgain();
        return restoredMillis;
    }

    private Terminal.Ended payOnceRecovered(String file) {
        return repeat(
                () -> terminal.run("pay ~/%s", file),
                ended -> ended.exitCode() == ExitCode.UNKNOWN && ended.err().contains(RESTORED));
    }

    private static Reply recovered(Supplier<Reply> request) {
        return repeat(request, reply -> reply.status() == 503 && reply.text().contains(RESTORED));
    }

    private static <T> T repeat(Supplier<T> attempt, Predicate<T> tooEarly) {
        T answer = attempt.get();
        for (; tooEarly.test(answer); answer = attempt.get()) {
            LockSupport.parkNanos(Duration.ofMillis(500).toNanos());
        }
        return answer;
    }

    private Reply sign(String path, String key, String body) {
        return gateway.signed(path + WAIT, key, body).join();
    }

    private Reply payFile(String file) {
        return gateway.payFile(WAIT, file).join();
    }

    private String statusesOf(String messageId, long debtor, Payment... payments) {
        String file = paying(messageId, debtor, List.of(payments)).replace("USD", "XXX");
        return statuses(recovered(() -> payFile(file)));
    }

    private static String statuses(Reply reply) {
        assertThat(reply.status()).as(reply.text()).isEqualTo(200);
        return BankMessage.of(reply.text()).statuses();
    }

    private static List<String> gists(Reply bulk) {
        JsonNode results = bulk.ok().get("results");
        return results.valueStream().map(GatewayFixture::gist).toList();
    }

    private List<Long> gains(long... accounts) {
        return LongStream.of(accounts)
                .mapToObj(account -> terminal.run("balance %d", account)
                                .done()
                                .get("balance")
                                .asLong()
                        - OPENING)
                .toList();
    }

    private void write(String name, String... rows) throws IOException {
        Files.write(
                network.dir().resolve(name),
                Stream.concat(Stream.of("from,to,amount,asset"), Stream.of(rows).map(row -> row + ",UNIT@0"))
                        .toList());
    }

    private static void copy(Path from, Path to) throws IOException {
        if (Files.exists(from)) {
            Files.createDirectories(to.getParent());
            try (Stream<Path> files = Files.walk(from)) {
                for (Path file : files.toList()) {
                    Files.copy(file, to.resolve(from.relativize(file)), StandardCopyOption.COPY_ATTRIBUTES);
                }
            }
        }
    }
}
