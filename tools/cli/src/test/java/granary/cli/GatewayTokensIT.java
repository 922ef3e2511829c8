package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.GatewayCaller.Reply;
import granary.client.keys.PaymentKeys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What a token with limits can and cannot have signed, on one small network. Each test has accounts of its own. */
class GatewayTokensIT extends GatewayFixture {
    private static final String SIGN = "/v1/drafts/sign";

    private final List<GatewayCaller> callers = new ArrayList<>();

    @AfterEach
    void closeCallers() {
        callers.forEach(GatewayCaller::close);
        callers.clear();
    }

    @Test
    void aTokenPaysOnlyFromItsAccountsAndUpToItsCeilingHoweverTheRequestIsSplit() {
        long dollars = issue("USD@41", 2, 41, "100.00");
        long euros = issue("EUR@42", 2, 42, "100.00");
        long payee = open("USD@41", 1);
        GatewayCaller payroll =
                callerWith("payroll --may sign --accounts 10,%d,%d --ceiling USD@41=20 --ceiling UNIT@0=5"
                        .formatted(dollars, euros));
        String half = move(dollars, payee, "10.01", "USD@41");

        payroll.signed(TRANSFERS, transfer(dollars, payee, "20.00")).ok();
        payroll.operate(move(dollars, payee, "20.00", "USD@41"), move(10, 11, "5", "UNIT@0"))
                .ok();
        Stream.of(
                        payroll.signed(TRANSFERS, transfer(dollars, payee, "20.01")),
                        payroll.signed(TRANSFERS, transfer(11, 10, "1")),
                        payroll.signed(TRANSFERS, transfer(euros, payee, "0.01")),
                        payroll.signed(BULK, bulk(2, _ -> transfer(dollars, payee, "10.01"))),
                        payroll.signed(BULK, bulk(2, index -> transfer(10 + index, 12, "1"))),
                        payroll.operate(half, half),
                        payroll.operate(move(10, 12, "1", "UNIT@0"), move(11, 12, "1", "UNIT@0")),
                        payroll.operate(hold(10, "6", 12)),
                        payroll.operate("{'type': 'rekey', 'account': 10, 'keys': ['%s']}".formatted(keyOf(11))),
                        payroll.operate("{'type': 'set-status', 'account': 10, 'status': 'frozen'}"))
                .forEach(reply -> reply.problem("not-granted"));

        assertThat(Stream.of(dollars, euros, 10L, 11L, 12L).map(gateway::balance))
                .containsExactly("60.00", "100.00", "999995", "1000005", "1000000");
        assertThat(granary(network.dir(), "gateway", "token", "list").toString())
                .contains("\"USD@41\":\"20\"");
    }

    @Test
    void eachOperationNeedsItsOwnRightWhetherItIsSentOrSignedInADraft() {
        long holder = issue("CHF@43", 2, 43, "100.00");
        long empty = open("CHF@43", 1);
        String status = "{'type': 'set-status', 'account': %d, 'status': '%s'}";
        Map<String, List<String>> byRight = Map.of(
                "pay", List.of(move(70, 71, "1", "UNIT@0"), hold(70, "1", 71)),
                "open",
                        List.of(
                                "{'type': 'open-account', 'member': 43, 'asset': 'CHF@43', 'keys': ['%s']}"
                                        .formatted(keyOf(70)),
                                status.formatted(empty, "closed")),
                "freeze", List.of(status.formatted(72, "frozen"), status.formatted(72, "open")),
                "issue",
                        List.of(
                                "{'type': 'issue', 'to': %d, 'asset': 'CHF@43', 'amount': '5.00'}".formatted(holder),
                                "{'type': 'redeem', 'from': %d, 'asset': 'CHF@43', 'amount': '1.00'}"
                                        .formatted(holder)),
                "rekey", List.of("{'type': 'rekey', 'account': 73, 'keys': ['%s']}".formatted(keyOf(70))));

        byRight.forEach((right, own) -> {
            GatewayCaller caller = callerWith("only-%s --may %s --unlimited".formatted(right, right));
            byRight.values().stream()
                    .flatMap(List::stream)
                    .filter(other -> !own.contains(other))
                    .forEach(other -> {
                        caller.operate(own.getFirst(), other).problem("not-granted");
                        caller.signed(SIGN, draftOf(other)).problem("not-granted");
                    });
            own.forEach(operation -> caller.operate(operation).ok());
        });

        assertThat(Stream.of(holder, 71L).map(gateway::balance)).containsExactly("104.00", "1000001");
        var terminal = new Terminal(network.dir());
        terminal.offline("gateway token create wide --may pay,freeze --accounts 70")
                .wasBadInput("certain accounts");
        terminal.offline("gateway token create wide --may pay,rekey --ceiling UNIT@0=1")
                .wasBadInput("may not rekey");
    }

    @Test
    void aTokenThatSignsNeedsALimitOrToBeCalledUnlimited() {
        var terminal = new Terminal(network.dir());

        for (String right : List.of("sign", "pay", "route", "open", "freeze", "issue", "rekey", "read,pay")) {
            terminal.offline("gateway token create bare --may " + right).wasBadInput("--unlimited");
        }
        terminal.offline("gateway token create bare --may pay --unlimited --accounts 1")
                .wasBadInput("either");
        terminal.offline("gateway token create bare --may pay --daily UNIT@0=1").wasBadInput("--zone");
        terminal.offline("gateway token create bare --may pay --daily UNIT@0=1 --zone Kansas")
                .wasBadInput("Kansas");
        terminal.offline("gateway token create bare --may rekey --unlimited --expires +1h")
                .done();
    }

    @Test
    void aTokenForCertainAccountsGetsNoProofThatShowsOtherTokensTotals() {
        GatewayCaller till = callerWith("till --may pay --accounts 84 --daily UNIT@0=5 --zone UTC");
        till.signed(TRANSFERS, transfer(84, 85, "2")).ok();

        JsonNode today = till.getWithToken("/v1/token").ok().at("/daily/0");

        assertThat(today.get("left").asString()).isEqualTo("3");
        assertThat(today.has("proof")).isFalse();
    }

    @Test
    void aDailyLimitCountsEveryWayToMoveValueOnceAndNoRefusal() {
        long holder = issue("NOK@44", 2, 44, "100.00");
        GatewayCaller desk =
                callerWith("desk --may pay,issue --daily NOK@44=10.009 --daily UNIT@0=2000000 --zone Asia/Kathmandu");
        String mint = "{'type': 'issue', 'to': %d, 'asset': 'NOK@44', 'amount': '6.00'}".formatted(holder);
        Map<String, JsonNode> draft = draftOf(move(82, 81, "1000000", "UNIT@0"));

        desk.operate(mint).ok();
        desk.operate(move(80, 81, "1", "UNIT@0"), mint).problem("refused:over-limit");
        desk.signed(TRANSFERS, transfer(80, 81, "1000001")).problem("refused:insufficient-funds");
        desk.operate(hold(80, "20", 81)).ok();
        for (int tries = 0; tries < 2; tries++) {
            desk.signed(TRANSFERS, "daily", transfer(80, 81, "300")).join().ok();
            Stream.generate(() -> desk.signed(SIGN, "none", draft))
                    .limit(4)
                    .toList()
                    .forEach(reply -> reply.join().ok());
        }
        JsonNode refusal =
                desk.signed(SIGN, draftOf(move(82, 81, "999681", "UNIT@0"))).problem("refused:over-limit");
        callerWith("units --may pay --daily UNIT@0=5 --zone UTC")
                .signed(TRANSFERS, transfer(holder, 81, "0.01"))
                .problem("not-granted");

        assertThat(refusal.findValue("draft")).isNull();
        assertThat(desk.getWithToken("/v1/token").ok().get("daily").findValuesAsString("resets"))
                .hasSize(2)
                .allMatch(time -> time.endsWith("T18:15:00Z"));
        assertThat(desk.getWithToken("/v1/token").ok().get("daily").findValuesAsString("left"))
                .containsExactly("999680", "4.00");
    }

    @Test
    void aTokenWithLimitsCannotHaveTheMemberReleaseForAFrozenReleaser() {
        GatewayCaller lender = callerWith("frozen --may sign --accounts 27");
        String hold = "26." + gateway.operate(hold(26, "80", 27)).ok().get("id").stringValue() + ".0";
        String release = "{'type': 'release-hold', 'hold': '%s'}".formatted(hold);
        gateway.operate("{'type': 'set-status', 'account': 27, 'status': 'frozen'}")
                .ok();

        lender.operate(release).problem("not-granted");
        callerWith("payer --may pay --unlimited").operate(release).problem("not-granted");
        gateway.operate(release).ok();
    }

    @Test
    void aHoldIsPostedOrReleasedOnlyByATokenForThatRoleAndWithinItsCeiling() {
        GatewayCaller lender = callerWith("lender --may sign --accounts 21 --ceiling UNIT@0=50");
        GatewayCaller debtor = callerWith("debtor --may sign --accounts 20");
        JsonNode placed = debtor.operate(hold(20, "80", 21)).ok();
        String hold = "20." + placed.get("id").stringValue() + ".0";
        String post = "{'type': 'post-hold', 'hold': '%s', 'amount': '%s', 'asset': 'UNIT@0'}";
        String release = "{'type': 'release-hold', 'hold': '%s'}".formatted(hold);

        debtor.operate(release).problem("not-granted");
        debtor.operate(post.formatted(hold, "1")).problem("not-granted");
        // After a transfer of the debtor's own, the transaction's origin no longer gives it away.
        debtor.operate(move(20, 23, "1", "UNIT@0"), release).problem("not-granted");
        debtor.operate(move(20, 23, "1", "UNIT@0"), post.formatted(hold, "1")).problem("not-granted");
        lender.operate(release).problem("not-granted");
        lender.operate(post.formatted(hold, "51")).problem("not-granted");
        lender.operate(post.formatted(hold, "50")).ok();

        assertThat(lender.getWithToken("/v1/holds/" + hold)
                        .ok()
                        .get("remaining")
                        .stringValue())
                .isEqualTo("30");
        GatewayCaller stranger = callerWith("stranger --accounts 22");
        stranger.getWithToken("/v1/holds/" + hold).problem("not-granted");
        GatewayCaller prying = callerWith("prying --may sign --accounts 22");
        assertThat(List.of(
                        prying.operate(release),
                        prying.operate(post.formatted(hold, "1")),
                        stranger.signed("/v1/drafts", "{'operations': [" + release + "]}")))
                .map(reply -> reply.problem("not-granted").get("detail").stringValue())
                .containsOnly("this token is for none of that hold's accounts");
        stranger.getWithToken("/v1/accounts/21/receipts/0").problem("not-granted");
    }

    @Test
    void aDraftCannotCarryASignatureToAnotherAccountWithTheSameKey() {
        gateway.operate("{'type': 'rekey', 'account': 31, 'keys': ['%s']}".formatted(keyOf(30)))
                .ok();
        GatewayCaller teller = callerWith("teller --may sign --accounts 30 --ceiling UNIT@0=100");
        String own = move(30, 32, "100", "UNIT@0");

        teller.signed(SIGN, draftOf(move(30, 32, "1", "UNIT@0"), move(31, 32, "1", "UNIT@0")))
                .problem("not-granted");
        teller.signed(SIGN, draftOf(own, own)).problem("not-granted");
        teller.signed("/v1/drafts", "{'operations': [" + own + "]}").problem("not-granted");
        JsonNode signed = teller.signed(SIGN, draftOf(own)).ok();

        assertThat(signed.get("missing")).isEmpty();
        assertThat(signaturesFor("teller")).containsExactly(pathOf(signed));
    }

    @Test
    void aRetryWithAnotherTokenPaysNothingAndShowsNothingOfAnotherAccount() {
        String order = transfer(40, 41, "5");
        JsonNode paid = callerWith("old --may sign --accounts 40")
                .signed(TRANSFERS, "rent", order)
                .join()
                .ok();

        assertThat(callerWith("new --may sign --accounts 40")
                        .signed(TRANSFERS, "rent", order)
                        .join()
                        .ok())
                .isEqualTo(paid);
        callerWith("other --may sign --accounts 42")
                .signed(TRANSFERS, "rent", order)
                .join()
                .problem("not-granted");
        assertThat(gateway.balance(40)).isEqualTo("999995");
    }

    /** A script makes this of {@code --accounts "$first,$second"} when it has failed to find either. */
    @Test
    void aListOfNoAccountsDoesNotMeanAllAccounts() {
        new Terminal(network.dir())
                .offline("gateway token create nobody --may sign --accounts ,")
                .wasBadInput("--accounts");
    }

    @Test
    void nothingIsSignedThatCannotBeLogged() throws IOException {
        gateway.delete("/v1/keys/vouched").ok();
        Path log = Files.createDirectories(network.dir().resolve("gateway/access/signatures"));
        Path away = Files.move(log, log.resolveSibling("away"));
        Files.createFile(log);
        try {
            gateway.signed(TRANSFERS, "unlogged", transfer(50, 51, "5")).join().problem("journal-failed");
            gateway.signed(SIGN, draftOf(move(50, 51, "5", "UNIT@0"))).problem("journal-failed");
            gateway.getWithToken("/v1/keys/vouched?voucher=true").problem("journal-failed");
            gateway.getWithToken("/v1/keys/vouched").ok();
            awaitReadiness("cannot log");
        } finally {
            Files.delete(log);
            Files.move(away, log);
        }

        awaitReadiness("\"ready\":true");
        gateway.signed(TRANSFERS, "unlogged", transfer(50, 51, "7")).join().ok();
        assertThat(gateway.balance(50)).isEqualTo("999993");
        assertThat(gateway.get("/v1/keys/vouched?voucher=true").ok().has("voucher"))
                .isTrue();
    }

    @Test
    void underLoadAndThroughAKillEveryPaymentIsInTheLogAndNoneBeginsAfterItsTokenIsRevoked() {
        GatewayCaller busy = callerWith("busy --may sign --accounts 60");
        long cursor = gateway.get("/v1/members/16").ok().get("entries").longValue();
        var revoked = new AtomicBoolean();
        Queue<Reply> before = new ConcurrentLinkedQueue<>();
        Queue<Reply> after = new ConcurrentLinkedQueue<>();
        try (var payers = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int payer = 0; payer < 32; payer++) {
                payers.execute(() -> {
                    while (after.size() < 200) {
                        Queue<Reply> replies = revoked.get() ? after : before;
                        try {
                            replies.add(busy.signed(TRANSFERS, UUID.randomUUID().toString(), transfer(60, 61, "1"))
                                    .join());
                        } catch (CompletionException _) {
                            LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
                        }
                    }
                });
            }
            awaitMore(before);
            killAndStartAgain();
            awaitMore(before);
            granary(network.dir(), "gateway", "token", "revoke", "busy");
            revoked.set(true);
        }

        assertThat(after).allSatisfy(reply -> reply.problem("no-token"));
        var paid = new ArrayList<String>();
        JsonNode page;
        do {
            page = gateway.get("/v1/members/16/entries?cursor=" + cursor).ok();
            page.get("entries").forEach(entry -> paid.add(pathOf(entry)));
            cursor = page.get("next_cursor").longValue();
        } while (page.get("more").booleanValue());
        assertThat(paid)
                .containsAll(before.stream()
                        .filter(reply -> reply.status() == 200)
                        .map(reply -> pathOf(reply.json()))
                        .toList())
                .hasSizeGreaterThan(200);
        assertThat(signaturesFor("busy")).containsAll(paid);
    }

    private void awaitReadiness(String words) {
        Supplier<Duration> timeLeft = PaymentKeys.within(TIMEOUT);
        while (!gateway.get("/ready").text().contains(words)) {
            assertThat(timeLeft.get())
                    .as("the time left for /ready to say " + words)
                    .isPositive();
        }
    }

    private static void awaitMore(Queue<Reply> replies) {
        for (int wanted = replies.size() + 150; replies.size() < wanted; ) {
            LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
        }
    }

    @Override
    GatewayCaller callerWith(String options) {
        JsonNode made = granary(network.dir(), ("gateway token create " + options).split(" "));
        callers.add(new GatewayCaller(
                process.url().orElseThrow().toString(), made.get("token").stringValue()));
        return callers.getLast();
    }

    private Map<String, JsonNode> draftOf(String... operations) {
        return Map.of(
                "draft",
                gateway.post("/v1/drafts", "{'operations': [" + String.join(", ", operations) + "]}")
                        .ok()
                        .get("draft"));
    }

    /** The paths of the transactions that the access log says were signed for that caller. */
    private List<String> signaturesFor(String caller) {
        var lines = new ArrayList<String>();
        try (Stream<Path> days = Files.list(network.dir().resolve("gateway/access/signatures"))) {
            for (Path day : days.toList()) {
                lines.addAll(Files.readAllLines(day));
            }
        } catch (IOException e) {
            throw new AssertionError(e);
        }
        return lines.stream()
                .map(JsonMapper.shared()::readTree)
                .filter(line -> line.get("caller").stringValue().equals(caller))
                .flatMap(line -> line.get("transactions").valueStream())
                .map(key -> "/v1/transactions/" + key.stringValue())
                .toList();
    }

    private static String move(long from, long to, String amount, String asset) {
        return "{'type': 'transfer', 'from': %d, 'to': %d, 'amount': '%s', 'asset': '%s'}"
                .formatted(from, to, amount, asset);
    }

    private static String hold(long from, String amount, long lender) {
        return "{'type': 'place-hold', 'from': %d, 'to': %d, 'amount': '%s', 'asset': 'UNIT@0', 'poster': %d, 'releaser': %d}"
                .formatted(from, lender, amount, lender, lender);
    }
}
