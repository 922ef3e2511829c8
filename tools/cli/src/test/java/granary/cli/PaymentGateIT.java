package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.backoffice.runs.Payment;
import granary.cli.GatewayCaller.Reply;
import granary.protocol.codec.Bytes;
import granary.protocol.genesis.Timing;
import granary.protocol.keys.Claim;
import granary.protocol.transaction.Transaction;
import granary.testkit.Slow;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** One table of cases, which runs against every way of paying, and the cases that only some ways have. */
@Slow(seconds = 90)
class PaymentGateIT extends GateFixture {
    private static final Duration AT_NOON = Duration.ofHours(12);
    private static final String KEYS = "/v1/keys/";

    @Test
    void everyRouteThatTakesABodyIsAWayOfPayingOrSignsNoPayment() {
        assertThat(gateway.get("/openapi.json")
                        .ok()
                        .get("paths")
                        .propertyStream()
                        .filter(path -> path.getValue().has("post"))
                        .map(Map.Entry::getKey)
                        .filter(path -> !path.matches("/v1/(transactions|drafts(/(explain|submit|outcome|cancel))?)")))
                .containsExactlyInAnyOrderElementsOf(
                        Stream.of(Way.values()).map(way -> way.path).toList());
    }

    @ParameterizedTest
    @EnumSource
    void nothingIsSignedBeyondATokensRightsAccountsOrCeilings(Way way) {
        BigDecimal before = paid();

        for (String options : List.of(
                "--may open,freeze,issue --unlimited",
                "--may sign --accounts " + payee + "," + remitter,
                "--may sign --ceiling USD@41=4.99",
                "--may sign --ceiling USD@40=100",
                "--may sign --daily USD@40=100 --zone UTC")) {
            new Payment(way, payee, "5.00").ask(token(options)).problem("not-granted");
        }
        new Payment(way, payee, "5.00").pay(token("--may sign --ceiling USD@41=5 --accounts " + payer));

        assertThat(paid().subtract(before)).isEqualByComparingTo("5");
    }

    /** B3215. */
    @ParameterizedTest
    @EnumSource
    void aPaymentIsChargedOnceHoweverOftenItIsSignedAndNoneGoesBeyondTheLimit(Way way) {
        GatewayCaller caller = dailyToken("USD@41=10", AT_NOON);
        BigDecimal before = paid();
        var payment = new Payment(way, payee, "6.00");

        assertThat(List.of(payment.ask(caller), payment.ask(caller), payment.pay(caller)))
                .extracting(Reply::status)
                .containsOnly(200);
        new Payment(way, payee, "4.01").pay(caller);

        assertThat(paid().subtract(before)).isEqualByComparingTo("6");
        assertThat(used(caller)).containsExactly("6.00");
    }

    @ParameterizedTest
    @EnumSource
    void aPaymentThatIsRefusedIsNotCharged(Way way) {
        GatewayCaller caller = dailyToken("USD@41=10", AT_NOON);
        long frozen = open(DOLLARS, 3);
        setStatus(frozen, "frozen");

        new Payment(way, payee, "1.00").pay(caller);
        new Payment(way, frozen, "6.00").pay(caller);

        awaitUsed(caller, "1.00");
    }

    /** B3211. The token ends sooner than a transaction's window does. A file's report shows no transaction. */
    @ParameterizedTest
    @EnumSource(names = "FILE", mode = EnumSource.Mode.EXCLUDE)
    void noSignatureOutlivesItsToken(Way way) {
        Instant end = Instant.now().plusSeconds(200).truncatedTo(ChronoUnit.SECONDS);

        Reply reply = new Payment(way, payee, "1.00").ask(token("--may sign --expires " + end));

        if (way == Way.DRAFT || way == Way.ROUTE) {
            assertThat(reply.problem("not-granted").get("detail").asString()).contains("expires at " + end);
            return;
        }
        assertThat(reply.status()).isEqualTo(200);
        byte[] signed =
                Base64.getDecoder().decode(reply.json().findValue("transaction").stringValue());
        Claim claim = Objects.requireNonNull(
                Transaction.parse(Bytes.wrap(signed)).body().claim());
        assertThat(claim.sinceMillis() + network.genesis().timing().idWindowMillis())
                .isEqualTo(end.toEpochMilli());
    }

    /** B3211. */
    @Test
    void aDraftCannotBeKeptForAnotherDayOrForAfterARevocation() {
        GatewayCaller daily = dailyToken("USD@41=10", Duration.ofSeconds(200));
        GatewayCaller limited = token("--may pay --accounts " + payer);
        String move = move(payer, payee, "1.00");
        Map<String, JsonNode> far =
                Map.of("draft", draft("'opens': '" + Instant.now().plus(AT_NOON) + "', ", move));
        Map<String, JsonNode> lasting =
                Map.of("draft", draft("'deadline': '" + Instant.now().plus(Duration.ofHours(10)) + "', ", move));

        daily.signed(Way.DRAFT.path, Map.of("draft", draft("", move))).problem("not-granted");
        limited.signed(Way.DRAFT.path, far).problem("not-granted");

        JsonNode own =
                daily.signed("/v1/drafts", "{'operations': [" + move + "]}").ok();
        daily.signed(Way.DRAFT.path, Map.of("draft", own.get("draft"))).ok();
        limited.signed(Way.DRAFT.path, lasting).ok();
        gateway.signed(Way.DRAFT.path, far).ok();
    }

    @Test
    void aDraftThatIsCalledOffIsGivenBack() {
        GatewayCaller caller = dailyToken("USD@41=10", AT_NOON);
        Map<String, JsonNode> draft = Map.of(
                "draft", draft("'deadline': '" + Instant.now().plusSeconds(3600) + "', ", move(payer, payee, "7.00")));
        caller.signed(Way.DRAFT.path, draft).ok();
        assertThat(used(caller)).containsExactly("7.00");

        caller.signed("/v1/drafts/cancel", draft).ok();

        awaitUsed(caller, "0.00");
    }

    /** B3212. */
    @Test
    void aRoutesSignatureDoesNotPayForADraftOfTheSameBody() {
        String[] legs = {move(remitter, routeIn, "40.00").replace(DOLLARS, "USD@40"), move(payer, payee, "40.00")};
        JsonNode draft = draft("", legs);
        Map<String, Object> routed = Map.of("key", keyOf(payer).toString(), "bodies", List.of(draft.get("body")));
        GatewayCaller narrow = dailyToken("USD@40=10 --daily USD@41=50", AT_NOON);
        GatewayCaller wide = dailyToken("USD@40=50 --daily USD@41=50", AT_NOON);

        narrow.signed(Way.ROUTE.path, routed).ok();
        narrow.signed(Way.DRAFT.path, Map.of("draft", draft)).problem("refused:over-limit");
        wide.signed(Way.ROUTE.path, routed).ok();
        wide.signed(Way.DRAFT.path, Map.of("draft", draft)).ok();

        assertThat(used(wide)).containsExactly("40.00", "40.00");
    }

    /** The ledger lets a payer use a key again by stating a later time. */
    @Test
    void aPaymentThatHasRunIsNoCoverForAnotherUnderItsKey() {
        GatewayCaller caller = dailyToken("USD@41=10", AT_NOON);
        var payment = new Payment(Way.ROUTE, payee, "6.00");
        payment.ask(caller).ok();
        payment.pay(caller).ok();

        payment.ask(caller).problem("refused:over-limit");
    }

    /** B3216. */
    @Test
    void aChargeWhoseRequestGaveUpIsStillGivenBack() {
        GatewayCaller caller = dailyToken("USD@41=10", AT_NOON);
        new Payment(Way.ROUTE, payee, "1.00").pay(caller).ok();
        Timing timing = network.genesis().timing();
        Instant opens = Instant.now().plusSeconds(25).minusMillis(timing.idWindowMillis() + timing.idSkewMillis());
        JsonNode draft = draft(
                "'opens': '" + opens + "', ",
                move(remitter, routeIn, "6.00").replace(DOLLARS, "USD@40"),
                move(payer, payee, "6.00"));
        Map<String, Object> request = Map.of("key", keyOf(payer).toString(), "bodies", List.of(draft.get("body")));

        whileHalted(() -> caller.signed(Way.ROUTE.path + "?wait=3", request)).problem("unanswered");

        awaitUsed(caller, "7.00");
        awaitUsed(caller, "1.00");
    }

    /** B3210. */
    @Test
    void anExpiryAloneGrantsNoRight() {
        String rekey = "{'type': 'rekey', 'account': 9, 'keys': ['%s']}".formatted(keyOf(9));
        GatewayCaller contractor = token("--may sign --expires +30d");

        contractor.operate(rekey).problem("not-granted");
        contractor
                .operate("{'type': 'issue', 'to': %d, 'asset': 'USD@41', 'amount': '1.00'}".formatted(payee))
                .problem("not-granted");
        contractor.operate(clearing(payee)).problem("not-granted");
        new Terminal(network.dir())
                .offline("gateway token create keys --may rekey --expires +1h")
                .wasBadInput("--unlimited");

        token("--may sign --unlimited --expires +30d").operate(rekey).ok();
    }

    /** B3381. */
    @Test
    void aLimitedTokenUsesWhatItsTransactionMakesAndThatCounts() {
        String define = "{'type': 'define-asset', 'asset': '%s', 'currency': 'dollars', 'scale': 3, 'issuer': 41}";
        String opening = "{'type': 'open-account', 'account': %d, 'asset': '%s', 'keys': ['%s']}";
        String issuing = "{'type': 'issue', 'to': %d, 'asset': '%s', 'amount': '5'}";
        long first = 45_000_041;
        long second = first + 45;
        String launch = "{'operations': [%s, %s, %s]}"
                .formatted(
                        define.formatted("NEW@41"),
                        opening.formatted(first, "NEW@41", keyOf(payer)),
                        issuing.formatted(first, "NEW@41"));
        Map<String, JsonNode> funding = Map.of(
                "draft",
                draft(
                        "",
                        opening.formatted(second, DOLLARS, keyOf(payer)),
                        issuing.formatted(second, DOLLARS),
                        move(second, payee, "1.00")));
        GatewayCaller daily = token("--may issue,open,pay --daily USD@41=6 --zone=" + zoneWhoseDayEndsIn(AT_NOON));

        token("--may issue,open --ceiling NEW@41=4.999")
                .signed(Way.OPERATIONS.path, launch)
                .problem("not-granted");
        token("--may issue,open --expires +30d")
                .signed(Way.OPERATIONS.path, launch)
                .ok();
        daily.signed(Way.DRAFT.path, funding).ok();

        assertThat(gateway.balance(first)).isEqualTo("5.000");
        assertThat(used(daily)).containsExactly("6.00");
    }

    /** B3209. */
    @Test
    void noBulkBeginsWithAMistake() {
        long closed = open(DOLLARS, 3);
        setStatus(closed, "closed");
        String ended = hold(payee);
        gateway.operate("{'type': 'release-hold', 'hold': '%s'}".formatted(ended))
                .ok();
        BigDecimal before = paid();

        gateway.signed(BULK, "mended", bulk(2, row -> transfer(payer, row == 0 ? payee : closed, "1.00")))
                .join()
                .problem("account-closed");
        Map.of(
                        move(payer, closed, "1.00"), "account-closed",
                        move(closed, payee, "1.00"), "account-closed",
                        "{'type': 'issue', 'to': %d, 'asset': 'USD@41', 'amount': '1.00'}".formatted(closed),
                                "account-closed",
                        "{'type': 'set-status', 'account': %d, 'status': 'frozen'}".formatted(closed), "account-closed",
                        "{'type': 'release-hold', 'hold': '%s'}".formatted(ended), "unknown-hold",
                        "{'type': 'open-account', 'account': %d, 'asset': 'USD@41', 'keys': ['%s']}"
                                        .formatted(payee, keyOf(1)),
                                "bad-request",
                        clearing(99_999_999), "unknown-account",
                        clearing(remitter), "wrong-asset")
                .forEach((mistake, code) -> assertThat(gateway.signed(
                                        OPERATIONS_BULK, "mended", transactions(move(payer, payee, "1.00"), mistake))
                                .join()
                                .problem(code)
                                .get("detail")
                                .asString())
                        .contains("transactions[1]"));

        assertThat(paid()).isEqualTo(before);
        assertThat(gateway.signed(OPERATIONS_BULK, "mended", transactions(move(payer, payee, "1.00"), clearing(payee)))
                        .join()
                        .ok()
                        .findValuesAsString("outcome"))
                .containsOnly("settled");
    }

    /** B3213. */
    @Test
    void aTokenSeesAndCancelsOnlyWhatIsSignedForItsOwnAccountsAndWithinItsRights() {
        long other = open(DOLLARS, 3);
        String joint = move(payer, other, "1.00") + ", " + move(other, payee, "1.00");
        String issuing = "{'type': 'issue', 'to': %d, 'asset': 'USD@41', 'amount': '1.00'}".formatted(other);
        GatewayCaller one = token("--may pay --accounts 41," + payer);
        GatewayCaller both = token("--may pay --accounts " + payer + "," + other);
        gateway.signed(Way.OPERATIONS.path, "single", "{'operations': [" + joint + "]}")
                .join()
                .ok();
        openWithoutPaying(gateway, OPERATIONS_BULK, "joint", transactions(joint));
        openWithoutPaying(gateway, OPERATIONS_BULK, "issues", transactions(issuing));

        Stream.of(
                        one.getWithToken(KEYS + "single"),
                        one.delete(KEYS + "single"),
                        one.getWithToken(KEYS + "joint"),
                        one.delete(KEYS + "joint"),
                        one.delete(KEYS + "issues"),
                        token("--may pay --unlimited").delete(KEYS + "issues"))
                .forEach(reply -> reply.problem("not-granted"));

        both.getWithToken(KEYS + "single").ok();
        both.delete(KEYS + "joint").ok();
        token("--may issue --unlimited").delete(KEYS + "issues").ok();
    }

    /** B3214. */
    @Test
    void noErrorTellsATokenWhatAnotherAccountHolds() {
        GatewayCaller own = token("--may pay --accounts " + payer);

        for (String operation : List.of(
                move(remitter, payer, "1.00"),
                move(payer, remitter, "1.00"),
                "{'type': 'issue', 'to': %d, 'asset': 'USD@41', 'amount': '1.00'}".formatted(remitter))) {
            assertThat(List.of(
                            own.operate(operation),
                            own.signed(OPERATIONS_BULK, transactions(operation)),
                            own.signed("/v1/drafts", "{'operations': [" + operation + "]}")))
                    .allSatisfy(reply ->
                            assertThat(reply.json().get("detail").asString()).doesNotContain("USD@40"));
        }
    }

    /** B3384. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'type': 'issue', 'to': %d, 'asset': '%s', 'amount': '1'}",
                "{'type': 'clear', 'house': %1$d, 'asset': '%2$s', 'positions': [{'account': 0, 'amount': '1'}]}",
                "{'type': 'set-issuer-freeze', 'account': %d, 'asset': '%s', 'frozen': true}",
                "{'type': 'open-account', 'account': %3$d, 'asset': '%2$s', 'keys': ['%4$s']},"
                        + " {'type': 'transfer', 'from': %3$d, 'to': %1$d, 'asset': '%2$s', 'amount': '1'}"
            })
    void aRightGuessAtAnotherAccountsAssetIsAnsweredLikeAWrongOne(String guessing) {
        GatewayCaller own = token("--may pay --accounts " + payer);

        assertThat(Stream.of("USD@40", "UNIT@0")
                        .map(asset -> guessing.formatted(remitter, asset, payer, keyOf(payer)))
                        .flatMap(guess ->
                                Stream.of(own.operate(guess), own.signed(OPERATIONS_BULK, transactions(guess)))))
                .allSatisfy(reply -> reply.problem("not-granted"));
    }

    private String hold(long house) {
        return payer + "."
                + gateway.operate(
                                "{'type': 'place-hold', 'from': %1$d, 'to': %2$d, 'amount': '1.00', 'asset': 'USD@41', 'poster': %2$d, 'releaser': %2$d}"
                                        .formatted(payer, house))
                        .ok()
                        .get("id")
                        .stringValue()
                + ".0";
    }

    private String clearing(long creditor) {
        long house = open(DOLLARS, 4);
        return "{'type': 'clear', 'house': %d, 'asset': 'USD@41', 'positions': [{'account': %d, 'amount': '-1.00', 'hold': '%s'}, {'account': %d, 'amount': '1.00'}]}"
                .formatted(house, payer, hold(house), creditor);
    }

    private static String transactions(String... each) {
        return Stream.of(each)
                .collect(Collectors.joining("]}, {'operations': [", "{'transactions': [{'operations': [", "]}]}"));
    }
}
