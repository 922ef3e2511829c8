package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import granary.cli.terminal.ExitCode;
import granary.client.answer.Answer;
import granary.client.keys.KeyAnswer;
import granary.client.keys.KeyedPayer;
import granary.client.trade.TradeException;
import granary.protocol.crypto.Signer;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionId;
import granary.testkit.Slow;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * One payment is settled by each command and each route of the gateway that pays. Every test repeats them all under one
 * spoiled condition. No repeat may say that nothing was paid, and none may pay.
 */
@Slow(seconds = 220)
class SpoiledRepeatsIT extends GatewayFixture {
    private static final int OWN_MEMBER = 44;
    private static final Path FAKETIME = Path.of("/usr/bin/faketime");

    /** The command refuses to start if a killed process with its id has left a semaphore. The library does not. */
    private static final String PRELOAD = "LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1";

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<String> commands = new ArrayList<>();

    /** The body for each key. A key begins with its route. */
    private final Map<String, String> requests = new LinkedHashMap<>();

    private Terminal granary;
    private String operations;
    private long payeeAbroad;
    private long creditorBank;

    @BeforeAll
    void payInEveryWay() throws IOException {
        granary = new Terminal(network.dir());
        String terms = "--from 10 --to 11 --amount 2 --asset UNIT@0";
        granary.run("transfer %s --draft ~/way.json", terms).done();
        granary.offline("trade sign ~/way.json --yes").done();
        Files.writeString(network.dir().resolve("way.csv"), "from,to,amount,asset\n10,11,2,UNIT@0\n");
        Files.writeString(network.dir().resolve("way.xml"), bankFile("BY-COMMAND", 10, 11));
        Files.writeString(network.dir().resolve("way.txt"), "serial,asset,balance\n7000,UNIT@0,2\n");
        payAcrossBanks();
        for (String kind : List.of("json", "csv", "xml", "txt", "routed.xml", "netting.json")) {
            String whole = Files.readString(network.dir().resolve("way." + kind));
            Files.writeString(network.dir().resolve("cut." + kind), cut(whole));
        }

        settle(withId("transfer " + terms));
        String hold = settle(withId("hold place --poster 7 --releaser 7 " + terms))
                .at("/holds/0")
                .asString();
        settle(withId("hold post %s --amount 1 --asset UNIT@0".formatted(hold)));
        settle(withId("hold release " + hold));
        settle(withId("asset issue UNIT@0 --to 11 --amount 2"));
        settle(withId("asset redeem UNIT@0 --from 10 --amount 2"));
        settle("trade submit ~/way.json");
        settle("pay ~/way.csv");
        settle("pay ~/way.csv --run named");
        settle("pay ~/way.xml --report ~/report.xml");
        settle("account import ~/way.txt --member " + OWN_MEMBER);

        String order = transfer(10, 11, "2");
        operations = "{'operations': [%s]}".formatted(order.replace("{", "{'type': 'transfer', 'asset': 'UNIT@0', "));
        JsonNode draft = gateway.signed("/v1/drafts", operations).ok().get("draft");
        JsonNode signed = gateway.signed("/v1/drafts/sign", "{'draft': %s}".formatted(draft))
                .ok();
        requests.put(TRANSFERS, order);
        requests.put(BULK, bulk(2, _ -> order));
        requests.put("/v1/operations", operations.replace("]}", "], 'id': '%s'}".formatted(newId())));
        requests.put("/v1/transactions", "{'transaction': %s}".formatted(signed.get("transaction")));
        requests.put("/v1/payment-files", bankFile("BY-GATEWAY", 10, 11));
        requests.forEach((key, body) -> assertThat(gateway.signed(routeOf(key) + "?wait=120", key, body)
                        .join()
                        .status())
                .isEqualTo(200));
    }

    /** A customer of member 40 pays one of member 41 by that bank's route, and the banks then net. */
    private void payAcrossBanks() throws IOException {
        long payer = issue("WAYS@40", 0, 40, "100");
        payeeAbroad = issue("WAYS@41", 0, 41, "100");
        issue("WAYS@44", 0, 44, "1");
        granary.offline("key new route").done();
        var accounts = new ArrayList<Long>();
        for (int bank : List.of(41, 40)) {
            for (int issuer : List.of(40, 41, 44)) {
                accounts.add(granary.run("account open --asset WAYS@%d --member %d --owner route", issuer, bank)
                        .done()
                        .at("/accounts/0")
                        .asLong());
            }
        }
        granary.run("asset issue WAYS@41 --to %d --amount 100", accounts.get(1)).done();
        granary.run("asset issue WAYS@44 --to %d --amount 100", accounts.getLast())
                .done();
        granary.run("route add --in %d --out %d", accounts.getFirst(), accounts.get(1))
                .done();
        creditorBank = accounts.get(2);
        Files.writeString(
                network.dir().resolve("scheme.json"),
                "{\"settlement_asset\": \"WAYS@44\", \"accounts\": %s}".formatted(accounts));
        Files.writeString(network.dir().resolve("way.routed.xml"), bankFile("BY-ROUTE", payer, payeeAbroad));

        settle(withId("transfer --from %d --to %d --amount 2 --asset WAYS@40".formatted(payer, payeeAbroad)));
        settle("pay ~/way.routed.xml --report ~/report.xml");
        granary.run("netting draft ~/scheme.json --out ~/way.netting.json").done();
        granary.run("netting sign ~/scheme.json ~/way.netting.json").done();
        settle("trade submit ~/way.netting.json");
        requests.put(TRANSFERS + " by route", transfer(payer, payeeAbroad, "2"));
        requests.put(BULK + " by route", bulk(2, _ -> transfer(payer, payeeAbroad, "2")));
    }

    @AfterEach
    void eachWasPaidOnce() {
        assertThat(granary.run("balance %d", payeeAbroad).done().get("balance").asLong())
                .isEqualTo(110);
        assertThat(granary.run("balance %d", creditorBank).done().get("balance").asLong())
                .isEqualTo(4);
        assertThat(granary.run("balance 10").done().get("balance").asLong()).isEqualTo(OPENING - 25);
        assertThat(granary.run("balance 11").done().get("balance").asLong()).isEqualTo(OPENING + 25);
    }

    @Test
    void fromAFolderOrAReplicaThatHasNeitherTheRecordsNorThePayersKey(@TempDir Path dir) throws IOException {
        Terminal keyless = Terminal.ofMember(dir.resolve("keyless"), network, OWN_MEMBER);
        repeatCommands(keyless::run);

        keyless.offline("gateway token create spare").done();
        try (var replica = new GatewayReplica(keyless.dir(), dir.resolve("replica"))) {
            repeatRequests(replica.caller(), "", UnaryOperator.identity());
        }
    }

    @Test
    void withAMistypedOption() {
        repeatCommands(line -> granary.run(line + " --reciept r.json"));
        repeatCommands(line -> granary.offline(line + " --timeout soon"));
        repeatRequests(gateway, "?wiat=5", UnaryOperator.identity());
        repeatRequests(gateway, "?wait=soon", UnaryOperator.identity());
    }

    @Test
    void withANarrowerToken() {
        for (String token : List.of("reader", "other --may sign --accounts 12", "low --may sign --ceiling UNIT@0=1")) {
            try (GatewayCaller narrow = callerWith(token)) {
                repeatRequests(narrow, "", UnaryOperator.identity());
            }
        }
    }

    @Test
    void withAMissingOrDamagedFile() {
        repeatCommands(new Terminal(network.dir().resolve("unmounted"))::run);
        repeatCommands(line -> granary.run(line.replace("/way.", "/gone.").replace("--id", "--key ~/gone.key --id")));
        repeatCommands(line -> granary.run(line.replace("/way.", "/cut.").replace("--id", "--key ~/cut.txt --id")));
        repeatRequests(gateway, "", SpoiledRepeatsIT::cut);
    }

    @ParameterizedTest
    @ValueSource(strings = {"[]", "[{"})
    void withNoRoutesOrDamagedOnes(String spoiled) throws IOException {
        Path routes = network.dir().resolve("routes.json");
        String whole = Files.readString(routes);
        Files.writeString(routes, spoiled);
        try {
            repeatCommands(granary::run);
            repeatRequests(gateway, "", UnaryOperator.identity());
        } finally {
            Files.writeString(routes, whole);
        }
    }

    /** TypeScript's repeats are in its own {@code keys.test.ts}. */
    @Test
    void byTheJavaLibraryWithAWrongKeyNoTimeOrNoCache(@TempDir Path dir) {
        var payment = new Operation.Transfer(20, 21, 2);
        Signer owner = network.keys().account(20);
        Transaction paid;
        try (KeyedPayer payer = keyedPayer(dir.resolve("first"))) {
            paid = ((KeyAnswer.Used) payer.transfer("java", payment, "", owner, TIMEOUT))
                    .own()
                    .orElseThrow()
                    .transaction();
        }

        for (Duration timeout : List.of(Duration.ZERO, TIMEOUT)) {
            assertThat(client.submit(paid, timeout).join()).isInstanceOfAny(Answer.Settled.class, Answer.Unknown.class);
            try (KeyedPayer payer = keyedPayer(dir.resolve("empty-" + timeout))) {
                for (KeyAnswer answer : List.of(
                        payer.transfer("java", payment, "", network.keys().account(22), timeout),
                        payer.cancel("java", timeout))) {
                    if (timeout.isPositive() || answer instanceof KeyAnswer.Used) {
                        assertThat(((KeyAnswer.Used) answer).use().transaction())
                                .isEqualTo(paid.key());
                    }
                }
            } catch (TradeException e) {
                assertThat(e.reason()).isEqualTo(TradeException.Reason.UNANSWERED);
                assertThat(timeout).isZero();
            }
        }
        assertThat(granary.run("balance 21").done().get("balance").asLong()).isEqualTo(OPENING + 2);
    }

    private KeyedPayer keyedPayer(Path cache) {
        return KeyedPayer.open(
                cache, client, network.genesis(), 0, network.keys().memberClient(0));
    }

    @Test
    void withAJvmThatCannotStart() {
        repeatCommands(line -> {
            Terminal.Ended ended = awaitEnd(launch("GRANARY_JAVA_OPTS=-Xmx1k", line));
            ended.wasStoppedInDoubt("Java cannot start");
            return ended;
        });
    }

    /** A fast clock takes every seal for too old, so the waits are short. One that runs out gives a lawful answer. */
    @ParameterizedTest
    @ValueSource(strings = {"-2d", "+2d"})
    void onAWrongClock(String error) throws InterruptedException {
        assumeTrue(Files.exists(FAKETIME) || System.getenv("CI") != null, "faketime is not installed");
        String clock = clockOffBy(error);
        repeatCommands(line -> awaitEnd(launch(clock, line + " --timeout 3")));

        URI url = process.url().orElseThrow();
        process.kill();
        Process skewed = launch(clock, "gateway run --listen " + url.getAuthority());
        try (GatewayCaller caller = callerOnceListening(skewed, url)) {
            repeatRequests(caller, "?wait=5", UnaryOperator.identity());
            if (error.startsWith("-")) {
                GatewayCaller.Reply draft = caller.signed("/v1/drafts?wait=120", operations);
                assertThat(Instant.parse(draft.ok().get("closes").asString()))
                        .as("a draft's end")
                        .isAfter(Instant.now());
            }
            Instant founded = Instant.ofEpochMilli(network.genesis().createdMillis());
            assertThat(caller.get("/v1/accounts/0/statement?wait=5&from=" + founded)
                            .status())
                    .as("a period that has begun by the ledger's time")
                    .isIn(200, 503);
        } finally {
            skewed.descendants().forEach(ProcessHandle::destroyForcibly);
            skewed.destroyForcibly().waitFor();
            killAndStartAgain();
        }
    }

    /** B2545. */
    @ParameterizedTest
    @ValueSource(strings = {"transfer", "transfer --at +1s", "hold place --poster 7 --releaser 7 --expires +1h"})
    void aDraftFromASlowClockRuns(String command) {
        assumeTrue(Files.exists(FAKETIME) || System.getenv("CI") != null, "faketime is not installed");
        String file = "~/slow-%d.json".formatted(command.length());

        Terminal.Ended drafted = awaitEnd(launch(
                clockOffBy("-2d"),
                "%s --from 30 --to 31 --amount 1 --asset UNIT@0 --draft %s".formatted(command, file)));

        assertThat(drafted.exitCode()).as(drafted.toString()).isEqualTo(ExitCode.DONE);
        granary.offline("trade sign %s --yes".formatted(file)).done();
        granary.run("trade submit %s --wait", file).done();
    }

    private static String clockOffBy(String error) {
        return "FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0 NO_FAKE_STAT=1 %s FAKETIME=%s"
                .formatted(PRELOAD, error);
    }

    private void repeatCommands(Function<String, Terminal.Ended> spoiled) {
        assertThat(commands).allSatisfy(line -> {
            Terminal.Ended ended = spoiled.apply(line);

            assertThat(ended.exitCode()).as(ended.toString()).isIn(ExitCode.DONE, ExitCode.UNKNOWN);
            assertThat(ended.out() + ended.err()).doesNotContainPattern("(?i)nothing (was|has been) (sent|paid)");
            assertThat(network.dir().resolve("report.xml")).content().doesNotContain("RJCT");
        });
    }

    private void repeatRequests(GatewayCaller caller, String query, UnaryOperator<String> spoil) {
        var replies = requests.entrySet().stream()
                .map(request -> caller.signed(
                        routeOf(request.getKey()) + query, request.getKey(), spoil.apply(request.getValue())))
                .toList();
        assertThat(replies).allSatisfy(pending -> {
            GatewayCaller.Reply reply = pending.join();
            if (reply.status() >= 400) {
                assertThat(reply.json().get("retry").asString())
                        .as(reply.text())
                        .isIn("same", "look-up");
            } else if (reply.text().startsWith("<")) {
                assertThat(reply.text()).doesNotContain("RJCT");
            } else {
                assertThat(reply.json().findValuesAsString("outcome")).isSubsetOf("settled", "unknown");
            }
        });
    }

    private JsonNode settle(String line) {
        commands.add(line.replace("~", network.dir().toString()));
        return granary.run(line).done();
    }

    /** Starts the command as the launcher does, after those words for {@code env}. */
    private Process launch(String environment, String line) {
        var words = new ArrayList<>(List.of(("env " + environment + " bash ../../scripts/launch").split(" ")));
        words.add(Path.of(System.getProperty("java.home"), "bin/java").toString());
        words.add(System.getProperty("java.class.path"));
        words.add(network.dir().resolve("jvm").toString());
        words.addAll(List.of(granary.words(line)));
        try {
            return new ProcessBuilder(words)
                    .redirectErrorStream(true)
                    .redirectOutput(network.dir().resolve("launched.log").toFile())
                    .start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Terminal.Ended awaitEnd(Process command) {
        int exitCode = command.onExit().join().exitValue();
        return new Terminal.Ended(
                exitCode, "", contentOf(network.dir().resolve("launched.log").toFile()));
    }

    private GatewayCaller callerOnceListening(Process server, URI url) {
        while (server.isAlive()) {
            try {
                return new GatewayCaller(url.toString(), network.dir().resolve("gateway/token"));
            } catch (CompletionException e) {
                assertThat(e).hasCauseInstanceOf(ConnectException.class);
                LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
            }
        }
        throw new AssertionError(awaitEnd(server));
    }

    private String withId(String line) {
        return line + " --id " + newId();
    }

    private TransactionId newId() {
        return TransactionId.at(System.currentTimeMillis(), random);
    }

    /** It is due since yesterday, which the slow clock has not reached. */
    private static String bankFile(String id, long from, long to) {
        return BankMessage.paying(id, from, List.of(new BankMessage.Payment(id, to, "2")))
                .replace("USD", "XXX")
                .replace(
                        "2020-01-01",
                        LocalDate.now(ZoneId.systemDefault()).minusDays(1).toString());
    }

    private static String routeOf(String key) {
        return key.replaceFirst(" .*", "");
    }

    private static String cut(String text) {
        return text.substring(0, text.length() - 6);
    }
}
