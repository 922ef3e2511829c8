package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.GatewayCaller.Reply;
import granary.client.keys.KeyedNote;
import granary.client.keys.PaymentKeys;
import granary.protocol.codec.Bytes;
import granary.protocol.keys.Claim;
import granary.protocol.keys.KeyLog;
import granary.protocol.keys.PaymentKey;
import granary.protocol.transaction.Authorisation;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import java.math.BigDecimal;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import tools.jackson.databind.JsonNode;

/** Accounts in two banks' dollars, and every way in which a gateway can be made to sign a payment out of one of them. */
abstract class GateFixture extends GatewayFixture {
    static final String DOLLARS = "USD@41";
    private static final String OTHER_DOLLARS = "USD@40";

    /** The HTTP routes that sign payments. */
    enum Way {
        TRANSFER(TRANSFERS),
        BULK_OF_TRANSFERS(BULK),
        OPERATIONS("/v1/operations"),
        BULK_OF_OPERATIONS(OPERATIONS_BULK),
        FILE("/v1/payment-files"),
        DRAFT("/v1/drafts/sign"),
        ROUTE("/v1/routes/sign");

        final String path;

        Way(String path) {
            this.path = path;
        }
    }

    /** The account that a test's tokens pay from. It is also a route's, which {@link #remitter} pays by. */
    long payer;

    long payee;
    long routeIn;
    long remitter;

    private final List<GatewayCaller> callers = new ArrayList<>();

    @BeforeAll
    void openAccounts() {
        payer = issue(DOLLARS, 2, 41, "100000.00");
        remitter = issue(OTHER_DOLLARS, 2, 40, "100000.00");
        payee = open(DOLLARS, 3);
        routeIn = open(OTHER_DOLLARS, 2);
        gateway.operate("{'type': 'rekey', 'account': %d, 'keys': ['%s']}".formatted(routeIn, keyOf(payer)))
                .ok();
        granary(network.dir(), "route", "add", "--in", Long.toString(routeIn), "--out", Long.toString(payer));
    }

    @AfterEach
    void closeCallers() {
        callers.forEach(GatewayCaller::close);
        callers.clear();
    }

    GatewayCaller token(String options) {
        callers.add(callerWith("t" + UUID.randomUUID() + " " + options));
        return callers.getLast();
    }

    /** Its day ends that long from now, whenever the test runs. */
    GatewayCaller dailyToken(String limits, Duration dayEndsIn) {
        return token("--may sign --daily %s --zone=%s".formatted(limits, zoneWhoseDayEndsIn(dayEndsIn)));
    }

    static ZoneOffset zoneWhoseDayEndsIn(Duration time) {
        return ZoneOffset.ofTotalSeconds(
                Math.floorMod(43_200 - Instant.now().plus(time).getEpochSecond(), 86_400) - 43_200);
    }

    /** One payment by one way. Each call of {@link #ask} is a retry of it. */
    final class Payment {
        private final String key = UUID.randomUUID().toString().substring(0, 30);
        private final Way way;
        private final long to;
        private final String amount;
        private final Optional<JsonNode> draft;
        private final List<TransactionBody> routed = new ArrayList<>();

        Payment(Way way, long to, String amount) {
            this.way = way;
            this.to = to;
            this.amount = amount;
            draft = Optional.of(way).filter(Way.DRAFT::equals).map(_ -> draft("", move(payer, to, amount)));
        }

        Reply ask(GatewayCaller caller) {
            String operations = "{'operations': [" + move(payer, to, amount) + "]}";
            return (switch (way) {
                        case TRANSFER -> caller.signed(way.path, key, transfer(payer, to, amount));
                        case BULK_OF_TRANSFERS ->
                            caller.signed(way.path + "?proofs=true", key, bulk(1, _ -> transfer(payer, to, amount)));
                        case OPERATIONS -> caller.signed(way.path, key, operations);
                        case BULK_OF_OPERATIONS ->
                            caller.signed(way.path + "?proofs=true", key, "{'transactions': [" + operations + "]}");
                        case FILE ->
                            caller.payFile(
                                    "",
                                    BankMessage.paying(key, payer, List.of(new BankMessage.Payment(key, to, amount))));
                        case DRAFT -> caller.signed(way.path, key, Map.of("draft", draft.orElseThrow()));
                        case ROUTE -> caller.signed(way.path, key, toSign(nextTry()));
                    })
                    .join();
        }

        /** Sends what the gateway has signed, if it leaves that to others. */
        void finish(Reply signed) {
            if (signed.status() == 200 && way == Way.DRAFT) {
                var _ = gateway.post(
                        "/v1/drafts/submit", Map.of("draft", signed.json().get("draft")));
            } else if (signed.status() == 200 && way == Way.ROUTE) {
                TransactionBody body = routed.getLast();
                Transaction transaction = Transaction.signTogether(
                                network.genesis(),
                                List.of(body),
                                List.of(
                                        network.keys().account(remitter),
                                        network.keys().account(payer)))
                        .getFirst()
                        .withClaimAuthorisation(Authorisation.signClaims(
                                        network.genesis(), network.keys().memberClient(2), List.of(body.hash()))
                                .getFirst());
                var _ = gateway.post(
                        "/v1/transactions",
                        Map.of(
                                "transaction",
                                Base64.getEncoder()
                                        .encodeToString(transaction.bytes().array())));
            }
        }

        Reply pay(GatewayCaller caller) {
            Reply reply = ask(caller);
            finish(reply);
            return reply;
        }

        /** Like a bank's gateway, this makes a new body under the same payment key, and says that the key is unused now. */
        private TransactionBody nextTry() {
            long nowMillis = Instant.parse(
                            gateway.get("/health").ok().get("time").stringValue())
                    .toEpochMilli();
            long minorUnits = new BigDecimal(amount).movePointRight(2).longValueExact();
            routed.add(new TransactionBody(
                    TransactionBody.networkTag(network.genesis()),
                    TransactionId.at(nowMillis, new SecureRandom()),
                    remitter,
                    List.of(keyOf(remitter), keyOf(payer)),
                    List.of(
                            new Operation.Transfer(remitter, routeIn, minorUnits),
                            new Operation.Transfer(payer, to, minorUnits)),
                    "",
                    Bytes.EMPTY,
                    new Claim(
                            2,
                            KeyLog.REQUESTS,
                            network.keys().memberClient(2).publicKey(),
                            nowMillis,
                            List.of(new PaymentKey(key.hashCode(), 1)),
                            KeyedNote.NO_CONTENT,
                            Bytes.EMPTY)));
            return routed.getLast();
        }
    }

    Map<String, Object> toSign(TransactionBody body) {
        return Map.of(
                "key",
                keyOf(payer).toString(),
                "bodies",
                List.of(Base64.getEncoder().encodeToString(body.encode())));
    }

    /** @param fields come before the operations, with a comma after each */
    JsonNode draft(String fields, String... operations) {
        return gateway.post("/v1/drafts", "{" + fields + "'operations': [" + String.join(", ", operations) + "]}")
                .ok()
                .get("draft");
    }

    static String move(long from, long to, String amount) {
        return "{'type': 'transfer', 'from': %d, 'to': %d, 'amount': '%s', 'asset': '%s'}"
                .formatted(from, to, amount, DOLLARS);
    }

    static List<String> used(GatewayCaller caller) {
        return caller.getWithToken("/v1/token").ok().get("daily").findValuesAsString("used");
    }

    static void awaitUsed(GatewayCaller caller, String amount) {
        Supplier<Duration> timeLeft = PaymentKeys.within(TIMEOUT);
        while (!used(caller).equals(List.of(amount))) {
            assertThat(timeLeft.get())
                    .as("the time left for %s to become %s", used(caller), amount)
                    .isPositive();
            LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
        }
    }

    BigDecimal paid() {
        return new BigDecimal(gateway.balance(payee));
    }

    void setStatus(long account, String status) {
        gateway.operate("{'type': 'set-status', 'account': %d, 'status': '%s'}".formatted(account, status))
                .ok();
    }
}
