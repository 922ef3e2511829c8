package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.folder.ClientSession;
import granary.cli.folder.LedgerAccess;
import granary.cli.terminal.ExitCode;
import granary.client.answer.Answer;
import granary.localnet.LocalNetwork;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Timing;
import granary.protocol.transaction.TransactionId;
import granary.protocol.transaction.TransactionKey;
import granary.testkit.Cores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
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
import tools.jackson.databind.node.ObjectNode;

/** Assets, accounts, holds, trades and files of payments, from the command line, on one small network of real processes. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(900)
@Cores(2)
class SettlementIT {
    private static final String USD = "USD@40";

    private Path dir;
    private Terminal granary;

    @BeforeAll
    void up(@TempDir Path temporary) {
        dir = temporary;
        granary = new Terminal(dir);
        granary.offline("up --accounts 3000 --opening-balance %d", Paying.OPENING)
                .done();
        granary.run("asset define %s --currency dollars --scale 2 --issuer 40", USD)
                .done();
    }

    @AfterAll
    void down() {
        granary.offline("down").done();
    }

    @Nested
    class MisleadingFiles extends Verifying {
        MisleadingFiles() {
            super(granary, dir);
        }
    }

    @Nested
    class FilesOfPayments extends Paying {
        FilesOfPayments() {
            super(granary);
        }
    }

    @Nested
    class DraftsWithADeadline extends LongDrafts {
        DraftsWithADeadline() {
            super(granary);
        }
    }

    @Nested
    class ReturnsOfPayments extends ReturnedPayments {
        ReturnsOfPayments() {
            super(granary);
        }
    }

    @Nested
    class Runs extends RacingRuns {
        Runs() {
            super(granary);
        }
    }

    @Test
    void theDemoCanBeToldTwiceAndLeavesEveryNodeHonestAndReady() {
        int checks = granary.offline("demo").done().get("checks").asInt();

        assertThat(granary.offline("demo").done().get("checks").asInt())
                .isPositive()
                .isEqualTo(checks);
        assertThat(granary.offline("status").done().findValuesAsString("state")).containsOnly("ready");
        granary.run("transfer --from 1 --to 2 --amount 1 --executor 3").done();
    }

    /** B3226. */
    @Test
    void openingsThatWaitOrRaceAllGetNumbersOfTheirOwn() {
        List<String> files = List.of("~/first-opening.json", "~/second-opening.json");
        for (String file : files) {
            granary.run("account open --member 17 --asset UNIT@0 --until +1h --draft %s", file)
                    .done();
            granary.offline("trade sign %s --yes", file).done();
        }

        Stream.generate(() -> CompletableFuture.supplyAsync(
                        () -> granary.run("account open --member 17 --asset UNIT@0"), Thread::startVirtualThread))
                .limit(4)
                .toList()
                .forEach(racing -> racing.join().done());

        files.forEach(file -> granary.run("trade submit %s", file).done());
    }

    @Test
    void whatIsIssuedCanBeFrozenMovedRedeemedAndItsAccountClosed() {
        granary.run(
                        "asset define OATS@3 --commodity oats --grade 1 --crop-year 2027 --measure tonnes --scale 3 --issuer 3")
                .done();
        long silo = open("OATS@3", "");
        long other = open("OATS@3", "");
        granary.run("asset issue OATS@3 --to %d --amount 10.5", silo).done();

        granary.run("account freeze %d", other).done();
        granary.run("transfer --from %d --to %d --amount 0.5 --asset OATS@3", silo, other)
                .wasRefused("account-frozen");
        granary.run("account thaw %d", other).done();
        granary.run("transfer --from %d --to %d --amount 0.5 --asset OATS@3", silo, other)
                .done();
        granary.run("account close %d", other).wasRefused("account-in-use");
        granary.run("asset redeem OATS@3 --from %d --amount 0.5", other).done();
        granary.run("account close %d", other).done();

        assertThat(granary.run("account show %d", other).done().get("status").asString())
                .isEqualTo("closed");
        assertThat(granary.run("balance %d", silo).done().get("balance").asLong())
                .isEqualTo(10_000);
        assertThat(granary.run("asset show OATS@3").done().get("issued").asString())
                .isEqualTo("10.000");
        assertThat(granary.run("asset list").done().findValuesAsString("asset")).contains("OATS@3", USD);
    }

    @Test
    void badInputIsExplainedAndChangesNothing() throws IOException {
        long cash = funded("", "100");
        long payee = open(USD, "");
        long stranger =
                open(USD, " --owner " + Ed25519.SCHEME.signer(new byte[32]).publicKey());
        String pay = "transfer --from " + cash + " --to %s --amount %s --asset %s";
        Files.writeString(dir.resolve("broken.json"), "[\n{\"type\": ");

        granary.run(pay, payee, "1.005", USD).wasBadInput("3 decimal places");
        granary.run(pay, payee, "1", "UNIT@0").wasBadInput("holds USD@40, not UNIT@0");
        granary.run(pay, 5, "1", USD).wasBadInput("account 5 holds UNIT@0");
        granary.run(pay, payee, "1", "EUR@40").wasBadInput("no asset EUR@40");
        granary.run("transfer --from %d --to %d --amount 1.5", cash, payee).wasBadInput("give --asset too");
        granary.run("transfer --from %s --to %d --amount 1 --asset %s", stranger, cash, USD)
                .wasBadInput("does not have the key", "--draft");
        granary.run("account rekey %d --owner %s", cash, "0".repeat(64)).wasBadInput("nobody's public key");
        granary.run("asset issue EUR@40 --to 5 --amount 1").wasBadInput("no asset EUR@40");
        granary.run("trade draft ~/broken.json --out ~/never.json").wasBadInput("broken JSON at line 2");
        granary.run("transfer --from 1 --to 2 --amount " + "9".repeat(20)).wasBadInput("--amount is too large");
        granary.run(pay, payee, "9".repeat(40), USD).wasBadInput("more than the largest amount");
        granary.run("transfer --from %s --to 2 --amount 1", "9".repeat(20)).wasBadInput("'--from'", "is too large");
        granary.run("transfer --from 1 --to 2 --amount 1 --id 7").wasBadInput("\"--id\" is wrong");
        granary.run("transfer --from 1 --to 2 --amount 1 --memo " + "x".repeat(70_000))
                .wasBadInput("--memo is too long");
        granary.run("transfer --from 1 --to 2 --amount 1 --reference " + "x".repeat(141))
                .wasBadInput("--reference", "140 bytes");
        granary.run("hold release 1.%s.0", idAt(0)).wasBadInput("there is no hold");
        granary.run("transfer --from %d --to %d --amount 50", cash, payee).wasBadInput("ambiguous", "50.00", "0.50");
        granary.run("transfer --from %d --to %d --amount 50 --draft ~/never.json", cash, payee)
                .wasBadInput("ambiguous");
        granary.run("transfer --from 5 --to %d --amount 1", cash).wasRefused("wrong-asset");

        assertThat(balance(cash)).isEqualTo("100.00");
        assertThat(dir.resolve("never.json")).doesNotExist();
    }

    @Test
    void aCommandSaysThatItIsSendingOnlyOnceNothingStandsInTheWay() throws IOException {
        String transfer = "transfer --from 38 --to 39 --amount 1 --id ";
        Terminal.Ended late = granary.run(transfer + idAt(-2 * Timing.STANDARD.idWindowMillis()));
        assertThat(late.json(ExitCode.REFUSED).get("outcome").asString()).isEqualTo("expired");
        assertThat(late.err()).contains("window has closed").doesNotContain("Sending");

        String retried = transfer + idAt(0);
        assertThat(granary.run(retried).err()).contains("Sending");
        Path onFile;
        try (Stream<Path> files = Files.walk(dir.resolve("sent"))) {
            onFile = files.filter(file -> file.toString().contains(retried.substring(transfer.length())))
                    .findFirst()
                    .orElseThrow();
        }
        var order = (ObjectNode) JsonMapper.shared().readTree(onFile);
        Files.writeString(
                onFile,
                order.put("transaction", flipped(order.get("transaction"), 3)).toString());
        granary.run(retried).wasStoppedInDoubt("is damaged");
    }

    @Test
    void aRetryThatCannotStartDoesNotSayThatNothingWasSent() {
        String transfer = "transfer --from 146 --to 147 --amount 1";
        String retried = transfer + " --id " + idAt(0);
        granary.run(retried).done();
        granary.run(transfer + " --draft ~/retried.json").done();
        granary.offline("trade sign ~/retried.json --yes").done();
        granary.run("trade submit ~/retried.json").done();

        granary.run(retried + " --receipt ~/nowhere/receipt.json").wasStoppedInDoubt("cannot write");
        granary.run(retried + " --key ~/no.key").wasStoppedInDoubt("no.key");
        granary.run("trade submit ~/retried.json --receipt ~/nowhere/receipt.json")
                .wasStoppedInDoubt("cannot write");
    }

    @Test
    void aRetryIsInDoubtThoughItIsMistypedOrItsRecordOrItsDraftIsGone() throws IOException {
        String retried = "transfer --from 146 --to 147 --amount 2 --id " + idAt(0);
        String id = granary.run(retried).done().get("id").asString();
        granary.run("transfer --from 146 --to 147 --amount 3 --draft ~/gone.json")
                .done();
        granary.offline("trade sign ~/gone.json --yes").done();
        granary.run("trade submit ~/gone.json").done();

        granary.offline(retried + " --timeout soon").wasStoppedInDoubt("--timeout");
        granary.offline("--mistyped " + retried).wasStoppedInDoubt("--mistyped");
        try (Stream<Path> files = Files.walk(dir.resolve("sent"))) {
            Files.delete(files.filter(file -> file.toString().contains(id))
                    .findFirst()
                    .orElseThrow());
        }
        granary.run(retried + " --key ~/no.key").wasStoppedInDoubt("no.key");
        Files.writeString(dir.resolve("gone.json"), "{");
        granary.run("trade submit ~/gone.json").wasStoppedInDoubt("JSON");
        Files.delete(dir.resolve("gone.json"));
        granary.run("trade submit ~/gone.json").wasStoppedInDoubt("gone.json");

        granary.run("transfer --from 146 --to 147 --amount x --id " + idAt(0)).wasStoppedInDoubt("--amount");
        granary.run("transfer --from 146 --amount 1 --id " + idAt(0)).wasStoppedInDoubt("--to");
    }

    @Test
    void noSpoiledRepeatOfAnyWayToPaySaysThatNothingWasPaid() throws IOException {
        long payer = funded("", "20");
        long payee = open(USD, "");
        String terms = "--from %d --to %d --amount 1 --asset %s".formatted(payer, payee, USD);
        granary.run("transfer %s --draft ~/way.json", terms).done();
        granary.offline("trade sign ~/way.json --yes").done();
        Files.writeString(dir.resolve("way.csv"), "from,to,amount,asset\n%d,%d,1,%s\n".formatted(payer, payee, USD));
        Files.writeString(dir.resolve("way.txt"), "serial,asset,balance\n7000,UNIT@0,0\n");
        List<String> ways = Stream.of(
                        "transfer %s --id %s".formatted(terms, idAt(0)),
                        "hold place %s --poster 7 --releaser 7 --expires +1d --id %s".formatted(terms, idAt(0)),
                        "asset issue %s --to %d --amount 1 --id %s".formatted(USD, payee, idAt(0)),
                        "trade submit ~/way.json",
                        "pay ~/way.csv",
                        "account import ~/way.txt --member 38")
                .map(way -> way.replace("~", dir.toString()))
                .toList();
        Terminal keyless;
        try (var network = LocalNetwork.open(dir)) {
            keyless = Terminal.ofMember(dir.resolve("keyless"), network, 38);
        }

        for (String way : ways) {
            granary.run(way).done();

            assertThat(List.of(
                            keyless.run(way),
                            new Terminal(dir.resolve("unmounted")).run(way),
                            granary.run(way + " --reciept r.json"),
                            granary.run(way.replace("/way.", "/gone.").replace(" --asset " + USD, ""))))
                    .as(way)
                    .extracting(Terminal.Ended::exitCode)
                    .isSubsetOf(ExitCode.DONE, ExitCode.UNKNOWN);
        }
        assertThat(balance(payee)).isEqualTo("4.00");
    }

    @Test
    void aRetryThatIsBuiltAnewAndMeetsItsFirstTryIsNoRefusal() throws IOException {
        TransactionId id = idAt(0);
        String open = "account open --member 39 --asset UNIT@0 --id " + id;
        granary.run(open).done();
        Files.delete(dir.resolve("sent/" + id + ".json"));

        granary.run(open).wasRefusedInDoubt("conflict");
    }

    @Test
    void aRetryThatIsSpeltOtherwiseAndMeetsItsFirstTryIsNoRefusal() {
        String open = "account open --member 39 --asset UNIT@0 --id " + idAt(0);
        granary.run(open).done();
        granary.run(open + " --threshold 1").wasRefusedInDoubt("conflict");
    }

    @Test
    void signersWhoSignOneFileAtOnceLoseNoSignature() {
        List<String> names = List.of("first", "second", "third");
        names.forEach(name -> granary.offline("key new " + name).done());
        long joint = funded(" --owner first --owner second --owner third --threshold 3", "5");
        granary.run(
                        "transfer --from %d --to %d --amount 5 --asset %s --draft ~/at-once.json",
                        joint, open(USD, ""), USD)
                .done();

        try (var signers = Executors.newCachedThreadPool()) {
            names.forEach(
                    name -> signers.execute(() -> granary.offline("trade sign ~/at-once.json --yes --key " + name)));
        }

        granary.run("trade submit ~/at-once.json").done();
    }

    @Test
    void aDraftWithAWrongKeyIsRenewedOnlyIfItsIdHasNotPaid() {
        granary.offline("key new heir").done();
        long payee = open(USD, "");
        long leftMillis = 2000;
        Terminal.Ended paid;
        do {
            leftMillis *= 2;
            long payer = funded("", "20");
            String transfer = "transfer --from %d --to %d --amount 7 --asset %s --id ".formatted(payer, payee, USD);
            long ageMillis = leftMillis - Timing.STANDARD.idWindowMillis();
            var ids = Map.of("used" + leftMillis, idAt(ageMillis), "unused" + leftMillis, idAt(ageMillis));
            ids.forEach((name, id) -> {
                granary.run(transfer + id + " --draft ~/" + name).done();
                granary.offline("trade sign --yes ~/" + name);
            });
            granary.run("account rekey %d --owner heir", payer).done();
            ids.keySet().forEach(name -> granary.run("trade submit ~/" + name));
            paid = granary.run(transfer + ids.get("used" + leftMillis));
            ids.values().forEach(this::awaitEndOfWindow);
        } while (paid.exitCode() != ExitCode.DONE);

        assertThat(granary.run("trade renew ~/used" + leftMillis)
                        .json(ExitCode.REFUSED)
                        .get("error")
                        .asString())
                .contains("another transaction");
        granary.run("trade submit ~/used" + leftMillis).wasRefusedInDoubt("wrong-key");
        granary.run("trade submit ~/unused" + leftMillis).wasRefused("wrong-key");
        granary.run("trade renew ~/unused" + leftMillis).done();
    }

    @Test
    void aConflictThatWasNeverOrderedHasNoPlaceOfItsOwn() {
        String transfer = "transfer --from 148 --to 149 --amount %d --id %s";
        long leftMillis = 1000;
        Terminal.Ended first;
        do {
            leftMillis *= 2;
            first = granary.run(transfer, 1, idAt(leftMillis - Timing.STANDARD.idWindowMillis()));
        } while (first.exitCode() != ExitCode.DONE);
        String id = first.done().get("id").asString();
        awaitEndOfWindow(TransactionId.parse(id));

        JsonNode second = granary.run(transfer, 2, id).json(ExitCode.REFUSED);

        assertThat(second.get("outcome").asString()).isEqualTo("refused:conflict");
        assertThat(List.of(second.get("height"), second.get("position"))).allMatch(JsonNode::isNull);
        assertThat(second.at("/rival/height")).isEqualTo(first.done().get("height"));
        assertThat(second.at("/rival/position")).isEqualTo(first.done().get("position"));
    }

    @Test
    void aHoldIsPostedInPartsAndThenSpentOrExpiresByItself() {
        long payer = funded("", "100");
        long payee = open(USD, "");
        String place = "hold place --from %d --to %d --asset %s --poster 7 --releaser 8".formatted(payer, payee, USD);
        String hold = granary.run(place + " --amount 60").done().at("/holds/0").asString();

        granary.run("hold post %s --amount 10", hold).wasBadInput("ambiguous", "10.00", "0.10");
        granary.run("hold post %s --amount 10.25", hold).done();
        assertThat(granary.run("hold show %s", hold).done().get("remaining").asString())
                .isEqualTo("49.75");
        assertThat(granary.run("balance %d", payer).done().get("held").asLong()).isEqualTo(4975);
        granary.run("hold post %s", hold).done();
        granary.run("hold post %s", hold).wasRefused("hold-spent");
        granary.run("hold release %s", hold).wasRefused("hold-spent");

        String lapsing = placeBriefly(place + " --amount 40");
        while (granary.run("hold show %s", lapsing)
                .done()
                .get("state")
                .asString()
                .equals("active")) {
            granary.run("transfer --from 1 --to 2 --amount 1").done();
        }
        granary.run("hold post %s", lapsing).wasRefused("hold-expired");
        assertThat(List.of(balance(payer), balance(payee))).containsExactly("40.00", "60.00");
    }

    @Test
    void aRetryHasTheFirstOutcomeEvenIfTheFirstTryChangedWhatItWasMadeFrom() {
        granary.offline("key new successor").done();
        String open = "account open --member 9 --asset UNIT@0 --id " + idAt(0);
        String rekey = "account rekey 9 --owner successor --id " + idAt(0);
        String transfer = "transfer --from 9 --to 10 --amount 5 --id " + idAt(0);
        List<JsonNode> first = List.of(
                granary.run(open).done(),
                granary.run(transfer).done(),
                granary.run(rekey).done());

        assertThat(List.of(
                        granary.run(open).done(),
                        granary.run(transfer).done(),
                        granary.run(rekey).done()))
                .isEqualTo(first);
        granary.run("transfer --from 9 --to 10 --amount 5").done();
        assertThat(balance(9)).isEqualTo(Long.toString(Paying.OPENING - 10));
    }

    @Test
    void twoOfThreeSignOnMachinesThatHaveOnlyAKeyAndGenesis(@TempDir Path elsewhere) throws IOException {
        var ann = new Terminal(elsewhere.resolve("ann"));
        var bob = new Terminal(elsewhere.resolve("bob"));
        var cy = new Terminal(elsewhere.resolve("cy"));
        List<String> keys = List.of(ann, bob, cy).stream()
                .map(party -> party.offline("key new me").done().get("key").asString())
                .toList();
        long joint = funded(" --threshold 2 --owner " + String.join(" --owner ", keys), "100");
        String transfer = "transfer --from %d --to %d --amount 25.00 --asset USD@40".formatted(joint, open(USD, ""));
        String sign = "trade sign %s/joint.json --genesis %s/genesis.json".formatted(dir, dir);

        granary.run(transfer + " --key %s/keys/me.key", ann.dir()).wasBadInput("does not have the key", "--draft");
        granary.run(transfer + " --draft ~/joint.json --signer %s --at +2s", keys.getLast())
                .done();
        bob.offline(sign + " --yes").wasBadInput("none of your keys");
        ann.offline(sign).wasBadInput("SHARED account " + joint + " pays 25.00 USD@40", "--yes");
        ann.offline(sign + " --yes").done();
        granary.run("trade submit ~/joint.json --wait")
                .wasStoppedInDoubt("not yet signed by key " + keys.getLast().substring(0, 16));
        cy.offline(sign + " --yes --key ~/keys/me.key").done();
        granary.run("trade submit ~/joint.json --wait").done();

        assertThat(balance(joint)).isEqualTo("75.00");
        assertThat(Files.getPosixFilePermissions(ann.dir().resolve("keys/me.key")))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        ann.offline("key new me").wasBadInput("never overwritten");
    }

    @Test
    void aDraftThatWasTamperedWithIsNotShown() throws IOException {
        granary.run(
                        "transfer --from %d --to %d --amount 0.01 --asset USD@40 --draft ~/true.json",
                        funded("", "1"), open(USD, ""))
                .done();
        granary.offline("trade sign ~/true.json --yes").done();

        showAltered(draft -> draft.put("body", flipped(draft.get("body"), 4))).wasBadInput("did not sign this body");
        showAltered(draft -> draft.put("words", "You get a million")).wasBadInput("\"words\" does not belong");
        showAltered(draft -> draft.put("network", "00")).wasBadInput("another network");
        showAltered(draft -> draft.withArray("/proofs/records").remove(0)).wasBadInput("no proof of account");
        showAltered(draft -> draft.withArray("/proofs/records").set(0, flipped(draft.at("/proofs/records/0"), 1)))
                .wasBadInput("cannot be trusted");
        showAltered(_ -> {}).done();
    }

    @Test
    void aDraftThatIsSwappedAfterItWasShownIsNotSigned() throws IOException {
        String draft = "transfer --from 22 --to 23 --id " + idAt(0) + " --amount %d --draft ~/%s.json";
        granary.run(draft, 1, "shown").done();
        granary.run(draft, 1000, "swapped").done();
        String hash = granary.offline("trade show ~/shown.json")
                .done()
                .get("body_hash")
                .asString();
        String unsigned = Files.readString(dir.resolve("swapped.json"));

        granary.offline("trade sign ~/swapped.json --hash " + hash).wasBadInput("not the draft that you were shown");
        granary.offline("trade sign ~/shown.json --hash " + hash).done();

        assertThat(dir.resolve("swapped.json")).hasContent(unsigned);
    }

    @Test
    void aForgedFileCannotRewriteItsVerdictOnTheTerminal() throws IOException {
        granary.run("transfer --from 24 --to 25 --amount 1 --receipt ~/forged.json")
                .done();
        var receipt = (ObjectNode) JsonMapper.shared().readTree(dir.resolve("forged.json"));
        Files.writeString(
                dir.resolve("forged.json"),
                receipt.put("\r\033[2KGenuine.\033[8m", 1).toString());
        Files.writeString(dir.resolve("twice.json"), "{\"\\u001b[2K\": 1, \"\\u001b[2K\": 2}");

        JsonNode verdict =
                granary.offline("verify ~/forged.json --genesis ~/genesis.json").json(ExitCode.REFUSED);

        assertThat(verdict.get("reason").asString()).matches("[ -~]+");
        granary.offline("verify ~/twice.json --genesis ~/genesis.json").wasBadInput("\\u{1b}[2K");
    }

    @Test
    void aMissedWindowMeansSigningAgainAndAnOpenOneCannotBeRenewed() {
        String draft = "transfer --from 20 --to 21 --amount 7 --draft ";
        granary.run(draft + "~/late.json --id " + idAt(-2 * Timing.STANDARD.idWindowMillis()))
                .done();
        granary.run(draft + "~/early.json --at +2h").done();
        granary.offline("trade sign ~/early.json --yes").done();

        granary.run("trade submit ~/early.json").wasStoppedInDoubt("its window opens at");
        granary.run("trade renew ~/early.json").wasStoppedInDoubt("it can still run");
        granary.offline("trade sign ~/late.json --yes").wasBadInput("window closed", "renew");
        granary.run("trade renew ~/late.json").done();
        granary.offline("trade sign ~/late.json --yes").done();
        granary.run("trade submit ~/late.json").done();

        assertThat(balance(21)).isEqualTo(Long.toString(Paying.OPENING + 7));
    }

    @Test
    void aPayeeGetsAReceiptThatVerifiesUntilItIsTamperedWith() throws IOException {
        long payee = open(USD, "");
        String id = granary.run(
                        "transfer --from %d --to %d --amount 12.50 --asset USD@40 --reference INV-42",
                        funded("", "20"), payee)
                .done()
                .get("id")
                .asString();
        Path receipt = dir.resolve("paid.json");
        String verify = "verify ~/paid.json --genesis ~/genesis.json";

        granary.run("receipt --account %d --id %s --out ~/paid.json", payee, id).done();
        assertThat(granary.offline(verify).done().at("/entries/0/amount").asString())
                .isEqualTo("12.50");
        assertThat(granary.offline(verify).done().get("reference").asString()).isEqualTo("INV-42");
        String genuine = Files.readString(receipt);
        Files.writeString(receipt, genuine.replace("INV-42", "INV-43"));
        granary.offline(verify).json(ExitCode.REFUSED);
        Files.writeString(receipt, genuine);
        assertThat(granary.offline(verify).done().has("caution")).isFalse();
        Files.writeString(receipt, Files.readString(receipt).replace("\"12.50\"", "\"125.00\""));
        granary.offline(verify).json(ExitCode.REFUSED);
        granary.run("receipt --account %d --id %s", payee, idAt(0)).json(ExitCode.UNKNOWN);
    }

    @Test
    void aPayeesReceiptIsOfOneTransactionThoughAStrangerUsedTheSameId() {
        long payee = open(USD, "");
        long payer = funded("", "20");
        long stranger = funded("", "20");
        var id = idAt(0);
        granary.run("transfer --from %d --to %d --amount 12.50 --asset USD@40 --id %s", payer, payee, id)
                .done();
        granary.run("transfer --from %d --to %d --amount 0.01 --asset USD@40 --id %s", stranger, payee, id)
                .done();

        granary.run("receipt --account %d --id %s", payee, id).wasBadInput("--origin");
        assertThat(granary.run("receipt --account %d --id %s --origin %d", payee, id, payer)
                        .done()
                        .findValuesAsString("amount"))
                .containsExactly("12.50");
    }

    /** On a slow machine the hold may lapse before it is placed, so each try gives it longer. */
    private String placeBriefly(String place) {
        for (int seconds = 3; ; seconds *= 2) {
            Terminal.Ended placed = granary.run(place + " --expires +%ds", seconds);
            if (!placed.out().contains("hold-expired")) {
                return placed.done().at("/holds/0").asString();
            }
        }
    }

    private Terminal.Ended showAltered(Consumer<ObjectNode> alteration) throws IOException {
        var draft = (ObjectNode) JsonMapper.shared().readTree(dir.resolve("true.json"));
        alteration.accept(draft);
        Files.writeString(dir.resolve("altered.json"), draft.toString());
        return granary.offline("trade show ~/altered.json");
    }

    private static String flipped(JsonNode base64, int fromEnd) {
        byte[] bytes = Base64.getDecoder().decode(base64.asString());
        bytes[bytes.length - fromEnd] ^= 2;
        return Base64.getEncoder().encodeToString(bytes);
    }

    private long open(String asset, String options) {
        return granary.run("account open --member 40 --asset " + asset + options)
                .done()
                .at("/accounts/0")
                .asLong();
    }

    private long funded(String options, String amount) {
        long account = open(USD, options);
        granary.run("asset issue %s --to %d --amount %s", USD, account, amount).done();
        return account;
    }

    private String balance(long account) {
        return granary.run("account show %d", account).done().get("balance").asString();
    }

    private static TransactionId idAt(long millisFromNow) {
        return TransactionId.at(System.currentTimeMillis() + millisFromNow, new SecureRandom());
    }

    /** The same id has expired for another payer once its window has closed. */
    private void awaitEndOfWindow(TransactionId id) {
        try (LedgerAccess ledger = LedgerAccess.open(dir);
                var session = new ClientSession(ledger, 0)) {
            var unused = new TransactionKey(149, id, Hash.ZERO);
            assertThat(session.outcome(unused, Duration.ofSeconds(150))).isInstanceOf(Answer.Expired.class);
        }
    }
}
