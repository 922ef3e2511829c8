package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.sun.net.httpserver.HttpServer;
import granary.backoffice.files.FileLog;
import granary.backoffice.files.FilePayer;
import granary.backoffice.files.Mandate;
import granary.backoffice.iso20022.IbanTable;
import granary.backoffice.iso20022.Pain001;
import granary.backoffice.iso20022.Pain002;
import granary.cli.GatewayCaller.Reply;
import granary.cli.folder.ClientSession;
import granary.cli.folder.LedgerAccess;
import granary.cli.terminal.ExitCode;
import granary.client.interbank.Netting;
import granary.client.interbank.RouteFile;
import granary.client.keys.PaymentKeys;
import granary.client.sign.Wallet;
import granary.files.settings.HostAndPort;
import granary.gateway.Credentials;
import granary.gateway.Gateway;
import granary.gateway.GatewayConfig;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.crypto.MerklePath;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signature;
import granary.protocol.crypto.Signer;
import granary.protocol.keys.KeyLog;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Authorisation;
import granary.protocol.transaction.Keyring;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Operation.Transfer;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import granary.runtime.KeyFile;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Payments between two banks that hold only their own keys, and the netting of what they then owe. Each test has a currency of its own. */
class InterbankIT extends GatewayFixture {
    private static final String SIGN = "/v1/routes/sign";

    private final List<AutoCloseable> opened = new ArrayList<>();
    private int currencies;
    private Path dir;
    private String code;
    private Bank north;
    private Bank south;

    /** A member's folder and gateway, a customer with 1,000.00, and a route that can carry 500.00 into its money. */
    private final class Bank {
        final int member;
        final String asset;
        final Terminal terminal;
        final long customer;
        final long out;
        final PublicKey key;
        final Gateway server;
        long in;

        Bank(int member) throws IOException {
            this.member = member;
            asset = code + "@" + member;
            terminal = Terminal.ofMember(dir.resolve("bank-" + member), network, member);
            gateway.operate("""
                    {'type': 'define-asset', 'asset': '%1$s', 'currency': 'money', 'scale': 2, 'issuer': %2$d, 'powers': ['consent', 'freeze']},
                    {'type': 'set-restricted', 'asset': '%1$s', 'restricted': false}""".formatted(asset, member)).ok();
            terminal.offline("key new route").done();
            KeyFile.create(
                    terminal.dir().resolve("keys/issuer.key"), network.keys().accountSeed(member));
            customer = funded(asset, "", "1000.00");
            out = funded(asset, " --owner route", "500.00");
            key = keyIn(out);
            server = serve(GatewayConfig.of(terminal.dir()).listeningAt(new HostAndPort("127.0.0.1", 0)));
        }

        Gateway serve(GatewayConfig settings) {
            try (LedgerAccess ledger = LedgerAccess.open(terminal.dir())) {
                var started = Gateway.start(
                        settings,
                        new Credentials(
                                ledger.genesis(),
                                ledger.genesisFile(),
                                member,
                                ledger.clientKey(member),
                                ledger.paymentSecret(member),
                                ledger.wallet(),
                                new RouteFile(terminal.dir())));
                opened.add(started);
                return started;
            }
        }

        /** Lets the other bank's customers pay into this bank's money. */
        void offerRouteTo(Bank other) throws IOException {
            in = open(other.asset, " --owner route");
            terminal.run("route add --in %d --out %d", in, out).done();
            Files.writeString(other.terminal.dir().resolve("token"), token("other --may route --accounts " + out));
            other.addRoute(in, out, url()).done();
        }

        Terminal.Ended addRoute(long paidIn, long paidOut, String url) {
            return terminal.run("route add --in %d --out %d --gateway %s --token-file ~/token", paidIn, paidOut, url);
        }

        String url() {
            return "http://127.0.0.1:" + server.port();
        }

        String token(String options) {
            return terminal.offline("gateway token create " + options)
                    .done()
                    .get("token")
                    .asString();
        }

        GatewayCaller caller(String options) {
            var caller = new GatewayCaller(url(), token(options));
            opened.add(caller);
            return caller;
        }

        long open(String held, String options) {
            return terminal.run("account open --asset %s%s", held, options)
                    .done()
                    .at("/accounts/0")
                    .asLong();
        }

        long funded(String held, String options, String amount) {
            long account = open(held, options);
            issueTo(account, held, amount);
            return account;
        }

        Terminal.Ended pay(long payee, String amount, String options) {
            return terminal.run(
                    "transfer --from %d --to %d --amount %s --asset %s%s", customer, payee, amount, asset, options);
        }
    }

    @BeforeEach
    void foundTwoBanks(@TempDir Path temporary) throws IOException {
        dir = temporary;
        code = "C" + currencies++;
        north = new Bank(40);
        south = new Bank(41);
    }

    @AfterEach
    void closeGateways() throws Exception {
        for (AutoCloseable each : opened) {
            each.close();
        }
        opened.clear();
    }

    @Test
    void withoutARouteEveryWayOfPayingSaysWhatToDo() throws IOException {
        Files.writeString(north.terminal.dir().resolve("pay.csv"), payments(1, "1.00"));
        Reply refused = north.caller("pay --may sign --unlimited")
                .signed(TRANSFERS, transfer(north.customer, south.customer, "1"));

        north.pay(south.customer, "1.00", "").wasBadInput("no route from " + north.asset, "granary route add");
        north.terminal.run("pay ~/pay.csv").wasStoppedInDoubt("line 2", "granary route add");
        assertThat(refused.problem("refused:wrong-asset").get("detail").asString())
                .contains("granary route");
    }

    @Test
    void oneFileTakesTwoRoutesThatHaveOneKeyAndATokenEach() throws IOException {
        south.offerRouteTo(north);
        String savings = code + "@42";
        define(savings, 42);
        long out = south.funded(savings, " --owner route", "500.00");
        long saver = south.open(savings, "");
        south.terminal.run("route add --in %d --out %d", south.in, out).done();
        Files.writeString(north.terminal.dir().resolve("second"), south.token("savings --may route --accounts " + out));
        north.terminal
                .run("route add --in %d --out %d --gateway %s --token-file ~/second", south.in, out, south.url())
                .done();
        Files.writeString(
                north.terminal.dir().resolve("pay.csv"),
                payments(1, "1.00") + "%d,%d,2.00,%s\n".formatted(north.customer, saver, north.asset));

        north.terminal.run("pay ~/pay.csv").done();

        assertThat(balances(north.customer, south.customer, saver)).containsExactly("997.00", "1001.00", "2.00");
    }

    @Test
    void aPaymentIsOneStepByCommandFileOrGatewayAndNoRetryPaysTwice() throws IOException {
        south.offerRouteTo(north);
        String id = " --reference invoice-7 --id " + TransactionId.at(System.currentTimeMillis(), new SecureRandom());
        Files.writeString(north.terminal.dir().resolve("pay.csv"), payments(300, "0.10"));
        GatewayCaller caller = north.caller("pay --may sign --accounts %d".formatted(north.customer));
        long neighbour = north.open(north.asset, "");
        String mixed =
                bulk(400, index -> transfer(north.customer, index % 2 == 0 ? south.customer : neighbour, "0.01"));

        for (int attempt = 0; attempt < 2; attempt++) {
            north.pay(south.customer, "100.00", id).done();
            north.terminal.run("pay ~/pay.csv").done();
            caller.signed(TRANSFERS, "one", transfer(north.customer, south.customer, "7.00"))
                    .join()
                    .ok();
            assertThat(caller.signed(BULK, "many", mixed)
                            .join()
                            .ok()
                            .get("settled")
                            .asInt())
                    .isEqualTo(400);
            // What was signed is on file, so a retry does not need the route's owner.
            south.server.close();
        }

        assertThat(balances(north.customer, neighbour, south.in, south.out, south.customer))
                .containsExactly("859.00", "2.00", "139.00", "361.00", "1139.00");
        south.terminal.run("statement %d --out ~/statement.csv", south.customer).done();
        assertThat(south.terminal.dir().resolve("statement.csv")).content().contains("invoice-7");
    }

    @Test
    void aPaymentInitiationTakesTheRouteAndARepeatIsCalledOneThoughTheRouteIsEmpty() throws IOException {
        var first = new BankMessage.Payment("A", south.customer, "400.00");
        var second = new BankMessage.Payment("B", south.customer, "100.01");
        var third = new BankMessage.Payment("C", south.customer, "100.00");
        assertThat(initiate("one", first, second)).isEqualTo("PDNG PDNG AC11 PDNG AC11");
        south.offerRouteTo(north);

        assertThat(initiate("one", first, second)).isEqualTo("PART ACSC RJCT ED05");
        assertThat(initiate("one", first, second)).isEqualTo("PART ACSC RJCT ED05");
        assertThat(initiate("two", first, third)).isEqualTo("PART RJCT AM05 ACSC");

        assertThat(balances(north.customer, south.out, south.customer)).containsExactly("500.00", "0.00", "1500.00");
    }

    /** The payer asks its mandate about the repeat in the middle of planning, which is when the other file pays. */
    @Test
    void aPaymentThatAnotherFilePaysMeanwhileIsARepeat() throws IOException {
        var shared = new BankMessage.Payment("A", south.customer, "300.00");
        var repeat = new BankMessage.Payment("B", south.customer, "1.00");
        south.offerRouteTo(north);
        initiate("earlier", repeat, new BankMessage.Payment("C", south.customer, "999.00"));
        var overtaken = new Mandate() {
            int checks;
            String urgent = "";

            @Override
            public void requireInForce() {
                checks++;
            }

            @Override
            public void requireDebtor(long account) {
                if (checks > 0 && urgent.isEmpty()) {
                    urgent = assertDoesNotThrow(() -> initiate("urgent", shared, repeat));
                }
            }
        };
        String day = BankMessage.paying(code + "-day", north.customer, List.of(shared, repeat));

        try (LedgerAccess ledger = LedgerAccess.open(north.terminal.dir());
                var session = new ClientSession(ledger, ledger.defaultMember())) {
            var payer = new FilePayer(
                    new FileLog(session.paymentKeys(KeyLog.FILES, TIMEOUT, _ -> {})),
                    session.client(),
                    ledger.wallet(),
                    IbanTable.read(dir.resolve(IbanTable.FILE)),
                    new RouteFile(ledger.dir()).read(),
                    overtaken,
                    Clock.systemUTC(),
                    PaymentKeys.within(TIMEOUT));
            var report = payer.pay(Pain001.read(day.replace("USD", "XXX").getBytes(StandardCharsets.UTF_8)));

            assertThat(overtaken.urgent).isEqualTo("PART ACSC RJCT AM05");
            assertThat(BankMessage.of(Pain002.write(report, 0)).statuses()).isEqualTo("RJCT RJCT AM05 RJCT AM05");
        }
    }

    /** B2042. */
    @Test
    void anOwnerThatDeclinesOneRouteOfABulkEndsNoOtherTransfer() throws IOException {
        south.offerRouteTo(north);
        String savings = code + "@42";
        define(savings, 42);
        long out = south.funded(savings, " --owner route", "500.00");
        long saver = south.open(savings, "");
        south.terminal.run("route add --in %d --out %d", south.in, out).done();
        Files.writeString(north.terminal.dir().resolve("token"), south.token("both --may route --unlimited"));
        north.addRoute(south.in, out, south.url()).done();
        GatewayCaller caller = north.caller("pay --may sign --unlimited");
        String orders = bulk(2, place -> transfer(north.customer, place == 0 ? saver : south.customer, "1.00"));
        caller.signed(BULK, orders).ok();
        openWithoutPaying(caller, code, orders);

        south.terminal.offline("route remove " + north.asset + " " + savings).done();

        assertThat(caller.signed(BULK, code, orders).join().ok().findValuesAsString("outcome"))
                .containsExactly("refused:no-route", "settled");
    }

    /** B2260. */
    @Test
    void anOwnerThatDeclinesLeavesOnlyItsOwnPaymentsOfAFilePending() throws IOException {
        south.offerRouteTo(north);
        var routed = new BankMessage.Payment("A", south.customer, "1.00");
        var domestic = new BankMessage.Payment("B", north.open(north.asset, ""), "1.00");
        var tooLarge = new BankMessage.Payment("C", south.customer, "600.00");
        south.terminal.offline("route remove %s %s", north.asset, south.asset).done();

        assertThat(initiate("declined", routed, domestic, tooLarge)).isEqualTo("PDNG PDNG ED05 ACSC RJCT ED05");
        south.terminal.run("route add --in %d --out %d", south.in, south.out).done();
        assertThat(initiate("declined", routed, domestic, tooLarge)).isEqualTo("PART ACSC ACSC RJCT ED05");
    }

    @Test
    void aFileBeyondARouteTokensCeilingIsPendingUntilTheOwnerAllowsIt() throws IOException {
        south.offerRouteTo(north);
        Path token = north.terminal.dir().resolve("token");
        var first = new BankMessage.Payment("A", south.customer, "2.00");
        var second = new BankMessage.Payment("B", south.customer, "2.00");
        var tooLarge = new BankMessage.Payment("C", south.customer, "600.00");

        Files.writeString(token, south.token("low --may route --ceiling " + south.asset + "=3"));
        assertThat(initiate("ceiling", first, second, tooLarge)).isEqualTo("PDNG PDNG ED05 PDNG ED05 RJCT ED05");
        Files.writeString(token, south.token("high --may route --ceiling " + south.asset + "=4"));
        assertThat(initiate("ceiling", first, second, tooLarge)).isEqualTo("PART ACSC ACSC RJCT ED05");
    }

    /** B2371. */
    @Test
    void anOwnerThatIsAwayHoldsUpNoPaymentWithinTheBank() throws IOException {
        south.offerRouteTo(north);
        long neighbour = north.open(north.asset, "");
        GatewayCaller caller = north.caller("pay --may sign --unlimited");
        String file = BankMessage.paying(
                        code + "-away",
                        north.customer,
                        List.of(
                                new BankMessage.Payment("A", south.customer, "1.00"),
                                new BankMessage.Payment("B", neighbour, "2.00")))
                .replace("USD", "XXX");
        south.server.close();

        caller.payFile("?wait=120", file).join().problem("signer-unavailable");
        assertThat(balances(north.customer, neighbour)).containsExactly("998.00", "2.00");

        Gateway back = south.serve(GatewayConfig.of(south.terminal.dir()).listeningAt(new HostAndPort("127.0.0.1", 0)));
        north.addRoute(south.in, south.out, "http://127.0.0.1:" + back.port()).done();
        assertThat(BankMessage.of(caller.payFile("?wait=120", file).join().text())
                        .all("//TxSts"))
                .containsExactly("ACSC", "ACSC");
        assertThat(balances(north.customer, neighbour)).containsExactly("997.00", "2.00");
    }

    /** B3267. The routed payments fill the file's first part. */
    @Test
    void anOwnerThatIsAwayHoldsUpNoLaterPartOfALargeFile() throws IOException {
        south.offerRouteTo(north);
        long neighbour = north.open(north.asset, "");
        List<BankMessage.Payment> payments = IntStream.rangeClosed(0, FilePayer.AT_ONCE)
                .mapToObj(row -> new BankMessage.Payment(
                        "R" + row, row < FilePayer.AT_ONCE ? south.customer : neighbour, "0.01"))
                .toList();
        String file =
                BankMessage.paying(code + "-large", north.customer, payments).replace("USD", "XXX");
        GatewayCaller caller = north.caller("pay --may sign --unlimited");
        south.server.close();

        caller.payFile("?wait=120", file).join().problem("signer-unavailable");
        assertThat(balances(north.customer, neighbour)).containsExactly("999.99", "0.01");
    }

    /** B2372. An opening has room for three routes. */
    @Test
    void aBegunBulkWithFourRoutesEndsWhatOneCannotCarry() throws IOException {
        var payees = new ArrayList<Long>();
        long in = north.open(north.asset, "");
        long out = 0;
        for (int issuer = 0; issuer < 4; issuer++) {
            String money = code + "@" + issuer;
            define(money, issuer);
            out = north.funded(money, "", "2.00");
            north.terminal.run("route add --in %d --out %d", in, out).done();
            payees.add(south.open(money, ""));
        }
        GatewayCaller caller = north.caller("pay --may sign --unlimited");
        long neighbour = north.open(north.asset, "");
        String orders = bulk(5, place -> transfer(north.customer, place < 4 ? payees.get(place) : neighbour, "1.00"));
        caller.signed(BULK, orders).ok();
        openWithoutPaying(caller, code, orders);
        caller.signed(TRANSFERS, transfer(north.customer, payees.getLast(), "1.00"))
                .ok();

        north.terminal
                .run("route add --in %d --out %d", in, north.open(code + "@3", ""))
                .done();
        caller.signed(BULK, code, orders).join().problem("signer-unavailable");
        north.terminal.run("route add --in %d --out %d", in, out).done();

        assertThat(caller.signed(BULK, code, orders).join().ok().findValuesAsString("outcome"))
                .containsExactly("settled", "settled", "settled", "refused:no-route", "settled");
    }

    /** B2373. The sibling opens the bulk while the replica, which has no routes, is looking for the payer's key. */
    @Test
    void aReplicaThatLosesTheOpeningKeepsToTheWinnersRoutes() throws IOException {
        south.offerRouteTo(north);
        GatewayCaller sibling = north.caller("pay --may sign --unlimited");
        String orders = bulk(2, _ -> transfer(north.customer, south.customer, "1.00"));
        sibling.signed(BULK, orders).ok();
        Terminal folder = Terminal.ofMember(dir.resolve("replica"), network, north.member);
        GatewayConfig config = GatewayConfig.of(folder.dir()).listeningAt(new HostAndPort("127.0.0.1", 0));
        var overtaken = new AtomicBoolean();

        try (LedgerAccess ledger = LedgerAccess.open(north.terminal.dir())) {
            var wallet = new Wallet() {
                @Override
                public Optional<Signer> signer(long account, PublicKey key) {
                    if (!overtaken.getAndSet(true)) {
                        openWithoutPaying(sibling, code, orders);
                    }
                    return ledger.wallet().signer(account, key);
                }

                @Override
                public Optional<Signer> memberKey(int member) {
                    return ledger.wallet().memberKey(member);
                }
            };
            var credentials = new Credentials(
                    ledger.genesis(),
                    ledger.genesisFile(),
                    north.member,
                    ledger.clientKey(north.member),
                    ledger.paymentSecret(north.member),
                    wallet,
                    new RouteFile(folder.dir()));
            try (var replica = Gateway.start(config, credentials);
                    var caller = new GatewayCaller("http://127.0.0.1:" + replica.port(), config.tokenFile())) {
                caller.signed(BULK + "?wait=120", code, orders).join().problem("signer-unavailable");
            }
        }

        assertThat(sibling.signed(BULK, code, orders).join().ok().findValuesAsString("outcome"))
                .containsExactly("settled", "settled");
    }

    /** B2377. Each of the two owners is away in turn, so the test does not depend on which is asked first. */
    @Test
    void repeatsOfABulkWhoseOneOwnerIsAwayWasteNoOthersSignatures() throws IOException {
        south.offerRouteTo(north);
        String savings = code + "@42";
        define(savings, 42);
        List<Long> outs = List.of(south.out, south.funded(savings, " --owner route", "500.00"));
        long saver = south.open(savings, "");
        south.terminal
                .run("route add --in %d --out %d", south.in, outs.getLast())
                .done();
        Files.writeString(north.terminal.dir().resolve("token"), south.token("both --may route --unlimited"));
        GatewayCaller caller = north.caller("pay --may sign --unlimited");
        String orders = bulk(2, place -> transfer(north.customer, place == 0 ? saver : south.customer, "1.00"));
        var signatures = new AtomicInteger();
        HttpServer healthy = delaying(south.url(), Duration.ZERO, signatures::incrementAndGet);
        HttpServer away = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        away.start();
        opened.addAll(List.of(() -> healthy.stop(0), () -> away.stop(0)));

        for (long broken : outs) {
            for (long out : outs) {
                north.addRoute(
                                south.in,
                                out,
                                "http://127.0.0.1:"
                                        + (out == broken ? away : healthy)
                                                .getAddress()
                                                .getPort())
                        .done();
            }
            signatures.set(0);
            for (int repeat = 0; repeat < 3; repeat++) {
                caller.signed(BULK, code, orders).join().problem("signer-unavailable");
            }
            assertThat(signatures).hasValueLessThanOrEqualTo(1);
        }
    }

    /** B2378, and B2379: the proxy passes on none of the owner's headers. */
    @Test
    void aPayersRekeyWhileTheOwnerIsAskedEndsNoTransfer() throws IOException {
        south.offerRouteTo(north);
        GatewayCaller caller = north.caller("pay --may sign --unlimited");
        String orders = bulk(2, _ -> transfer(north.customer, south.customer, "1.00"));
        caller.signed(BULK, orders).ok();
        openWithoutPaying(caller, code, orders);
        north.terminal.offline("key new next").done();
        var asked = new CompletableFuture<Void>();
        // This runs on the owner's thread, before it reads the payer's keys.
        var rekeyed = asked.thenApply(_ -> north.terminal.run("account rekey %d --owner next", north.customer));
        HttpServer owner = delaying(south.url(), Duration.ZERO, () -> asked.complete(null));
        opened.add(() -> owner.stop(0));
        String url = "http://127.0.0.1:" + owner.getAddress().getPort();
        north.addRoute(south.in, south.out, url).done();

        caller.signed(BULK + "?wait=120", code, orders).join();
        rekeyed.join().done();

        assertThat(caller.signed(BULK, code, orders).join().ok().findValuesAsString("outcome"))
                .containsExactly("settled", "settled");
    }

    /** B2261. */
    @Test
    void routesThatAreAddedAtOnceAreAllKept() {
        List<Long> accounts = IntStream.range(0, 8)
                .mapToObj(issuer -> {
                    define(code + "@" + issuer, issuer);
                    return south.open(code + "@" + issuer, " --owner route");
                })
                .toList();

        try (var threads = Executors.newCachedThreadPool()) {
            accounts.stream()
                    .map(in -> CompletableFuture.supplyAsync(
                            () -> south.terminal.run("route add --in %d --out %d", in, south.out), threads))
                    .toList()
                    .forEach(added -> added.join().done());
        }

        assertThat(new RouteFile(south.terminal.dir()).read().all()).hasSize(8);
    }

    /** B2374. */
    @Test
    void aKeyFileThatCannotBeReadCostsAGatewayOnlyThatKey() throws IOException {
        GatewayCaller caller = north.caller("pay --may sign --unlimited");
        north.terminal.offline("key new later").done();
        long later = north.funded(north.asset, " --owner later", "1.00");
        for (char name = 'a'; name <= 'z'; name++) {
            Path file = north.terminal.dir().resolve("keys/" + name + ".key");
            Files.setPosixFilePermissions(
                    Files.writeString(file, "07".repeat(32)), PosixFilePermissions.fromString("rw-r--r--"));
        }

        caller.signed("/v1/drafts", "{'operations': [%s]}".formatted(move(south.customer, south.out, "1", south.asset)))
                .ok();
        caller.signed(TRANSFERS, transfer(later, north.customer, "1.00")).ok();
    }

    /** B2375. */
    @Test
    void aMemberThatHasOpenedItsHighestNumberIsGivenALowerOne() {
        String opening =
                "{'type': 'open-account', %%s, 'asset': '%s', 'keys': ['%s']}".formatted(north.asset, north.key);
        long highest = (1L << 53) - 1;
        long member = highest % 45;
        gateway.operate(opening.formatted("'account': " + highest)).ok();

        for (int count = 0; count < 2; count++) {
            assertThat(gateway.operate(opening.formatted("'member': " + member))
                                    .ok()
                                    .at("/accounts/0")
                                    .asLong()
                            % 45)
                    .isEqualTo(member);
        }
    }

    /** B2262. */
    @Test
    void aRouteWithSeveralKeysIsSignedByThoseThatItsOwnersGatewayHas() throws IOException {
        south.offerRouteTo(north);
        PublicKey elsewhere = keyIn(0);
        for (long account : List.of(south.in, south.out)) {
            south.terminal
                    .run("account rekey %d --owner %s --owner route --threshold 1", account, elsewhere)
                    .done();
        }
        assertThat(keyIn(south.out)).isEqualTo(elsewhere);
        String id = " --id " + TransactionId.at(System.currentTimeMillis(), new SecureRandom());

        north.pay(south.customer, "1.00", id).done();
        north.pay(south.customer, "1.00", id).done();
        north.caller("pay --may sign --unlimited")
                .signed(BULK, bulk(2, _ -> transfer(north.customer, south.customer, "1.00")))
                .ok();

        assertThat(balances(south.customer)).containsExactly("1003.00");
    }

    /** B2043. */
    @Test
    void aGatewayThatLacksARouteOrItsTokenLeavesABulkForOneThatHasThem() throws IOException {
        south.offerRouteTo(north);
        GatewayCaller caller = north.caller("pay --may sign --unlimited");
        String orders = bulk(2, _ -> transfer(north.customer, south.customer, "1.00"));
        caller.signed(BULK, orders).ok();
        openWithoutPaying(caller, code, orders);

        for (String name : List.of("routes.json", "token")) {
            Path file = north.terminal.dir().resolve(name);
            String content = Files.readString(file);
            Files.writeString(file, "[]");
            caller.signed(BULK, code, orders).join().problem("signer-unavailable");
            Files.writeString(file, content);
        }
        Path owners = south.terminal.dir().resolve("routes.json");
        Path aside = Files.move(owners, dir.resolve("aside"));
        caller.signed(BULK, code, orders).join().problem("signer-unavailable");
        Files.move(aside, owners);

        assertThat(caller.signed(BULK, code, orders).join().ok().get("settled").intValue())
                .isEqualTo(2);
    }

    /** B2214. An owner signs once for each payer, and only so often before some of those payments have run. */
    @Test
    void aBulkOfManyPayersIsSentInLotsAsItsRoutesOwnerSigns() throws IOException {
        importPayersWithARoute(5000);
        // B3215: the limit has no room for a lot that is signed twice.
        Files.writeString(
                north.terminal.dir().resolve("token"),
                south.token("daily --may route --daily %s=2.57 --zone UTC".formatted(south.asset)));

        JsonNode answer = gateway.signed(
                        BULK + "?wait=120",
                        bulk(257, place -> transfer(45L * (5000 + place) + 40, south.customer, "0.01")))
                .ok();

        assertThat(answer.get("settled").intValue()).isEqualTo(257);
        assertThat(TransactionId.parse(answer.at("/results/256/id").asString()).timeMillis())
                .isGreaterThan(TransactionId.parse(answer.at("/results/0/id").asString())
                        .timeMillis());
    }

    /** B2219. */
    @Test
    void aPaymentInitiationOfManyPayersIsSentInLotsToo() throws IOException {
        importPayersWithARoute(6000);
        var signatures = new AtomicInteger();
        var balance = new AtomicLong();
        HttpServer owner = delaying(south.url(), Duration.ZERO, () -> {
            if (signatures.incrementAndGet() > 256) {
                balance.set(client.account(south.customer, TIMEOUT)
                        .join()
                        .account()
                        .orElseThrow()
                        .balance());
            }
        });
        opened.add(() -> owner.stop(0));
        demo().run(
                        "route add --in %d --out %d --gateway http://127.0.0.1:%d --token-file %s/token",
                        south.in, south.out, owner.getAddress().getPort(), north.terminal.dir())
                .done();
        String one = cents("lots", 1, south.customer);
        String part = one.substring(one.indexOf("<PmtInf>"), one.indexOf("</CstmrCdtTrfInitn>"));
        String parts = IntStream.range(6000, 6257)
                .mapToObj(serial -> part.replace("<PmtInfId>1<", "<PmtInfId>" + serial + "<")
                        .replace("<Id>" + north.customer + "<", "<Id>" + (45L * serial + 40) + "<"))
                .collect(Collectors.joining());

        Reply report = gateway.payFile("?wait=120", one.replace(part, parts).replace("<NbOfTxs>1<", "<NbOfTxs>257<"))
                .join();

        assertThat(BankMessage.of(report.text()).all("//TxSts")).hasSize(257).containsOnly("ACSC");
        assertThat(signatures).hasValueGreaterThan(256);
        assertThat(balance.get())
                .as("the payee's balance at the last signature")
                .isGreaterThan(100_000);
    }

    /** Gives the network's own gateway a route to South, and 257 customers of North with a key each. */
    private void importPayersWithARoute(int firstSerial) throws IOException {
        south.offerRouteTo(north);
        Path token = north.terminal.dir().resolve("token");
        demo().run("route add --in %d --out %d --gateway %s --token-file %s", south.in, south.out, south.url(), token)
                .done();
        Path accounts = Files.writeString(
                dir.resolve("payers.csv"),
                IntStream.range(firstSerial, firstSerial + 257)
                        .mapToObj(serial -> serial + "," + code + ",1.00\n")
                        .collect(Collectors.joining("", "serial,asset,balance\n", "")));
        demo().run("account import %s --member 40", accounts).done();
    }

    /** The owner's folder stands for a replica whose file is from before the route was added. */
    @Test
    void anOwnersReplicaThatLacksOneRouteLeavesABulkForOneThatHasIt() throws IOException {
        String savings = code + "@42";
        define(savings, 42);
        south.terminal
                .run("route add --in %d --out %d", south.open(savings, " --owner route"), south.out)
                .done();
        Path routes = south.terminal.dir().resolve("routes.json");
        String outdated = Files.readString(routes);
        south.offerRouteTo(north);
        String current = Files.readString(routes);
        GatewayCaller caller = north.caller("pay --may sign --unlimited");
        String orders = bulk(2, _ -> transfer(north.customer, south.customer, "1.00"));
        caller.signed(BULK, orders).ok();
        openWithoutPaying(caller, code, orders);

        Files.writeString(routes, outdated);
        caller.signed(BULK, code, orders).join();
        Files.writeString(routes, current);

        assertThat(caller.signed(BULK, code, orders).join().ok().findValuesAsString("outcome"))
                .containsExactly("settled", "settled");
    }

    /** B2014. */
    @Test
    void aTokenCannotFindARoutesBalanceWithRequestsThatCannotPay() throws IOException {
        south.offerRouteTo(north);
        GatewayCaller caller = north.caller("pay --may sign --accounts " + north.customer);

        caller.signed(BULK, bulk(2, place -> transfer(north.customer, south.customer, place == 0 ? "500.01" : "0.001")))
                .problem("wrong-scale");
        caller.signed(TRANSFERS, transfer(north.customer, south.customer, "1000.01"))
                .problem("refused:insufficient-funds");
        caller.signed(TRANSFERS, transfer(north.customer, south.customer, "500.01"))
                .problem("no-route");
        assertThat(caller.signed(BULK, bulk(2, _ -> transfer(north.customer, south.customer, "400.00")))
                        .problem("no-route")
                        .get("detail")
                        .asString())
                .doesNotContain("transfers[");
    }

    /** B2043 and B2215. */
    @Test
    void neitherAnOutdatedRouteNorAnUnfundedTransferEndsOneThatItsRouteCanCarry() throws IOException {
        south.offerRouteTo(north);
        long poor = north.open(north.asset, "");
        long empty = south.open(south.asset, " --owner route");
        GatewayCaller caller = north.caller("pay --may sign --unlimited");
        String orders = bulk(2, place -> transfer(place == 0 ? poor : north.customer, south.customer, "200.00"));
        caller.signed(TRANSFERS, transfer(north.customer, south.customer, "1.00"))
                .ok();
        openWithoutPaying(caller, code, orders);
        caller.signed(TRANSFERS, transfer(north.customer, south.customer, "200.00"))
                .ok();

        north.addRoute(south.in, empty, south.url()).done();
        caller.signed(BULK, code, orders).join().problem("signer-unavailable");
        north.addRoute(south.in, south.out, south.url()).done();

        assertThat(caller.signed(BULK, code, orders).join().ok().findValuesAsString("outcome"))
                .containsExactly("refused:insufficient-funds", "settled");
    }

    @Test
    void anOfferedRouteNeverPaysOutOfThePayersOwnAccount() throws IOException {
        south.offerRouteTo(north);
        long theirsWithUs = north.open(north.asset, "");
        long ourStock = north.open(south.asset, "");
        south.terminal
                .run("transfer --from %d --to %d --amount 900.00 --asset %s", south.customer, ourStock, south.asset)
                .done();

        Terminal.Ended offered = north.addRoute(theirsWithUs, ourStock, south.url());
        Path routes = new RouteFile(north.terminal.dir()).path();
        Files.writeString(
                routes,
                Files.readString(routes)
                        .replaceFirst("\"in\" : \\d+", "\"in\" : " + theirsWithUs)
                        .replaceFirst("\"out\" : \\d+", "\"out\" : " + ourStock));
        Terminal.Ended byAnOlderRoute = north.pay(south.customer, "900.00", "");

        assertThat(balances(north.customer, ourStock)).containsExactly("1000.00", "900.00");
        assertThat(byAnOlderRoute.err()).contains("shares a key with the route");
        offered.wasBadInput("account " + ourStock, "your own");
    }

    @Test
    void aPaymentThatTheLedgerRefusesTakesNoRoomInItsRoute() throws IOException {
        south.offerRouteTo(north);
        long frozen = south.open(south.asset, "");
        south.terminal.run("account freeze %d", frozen).done();

        assertThat(initiate(
                        "behind",
                        new BankMessage.Payment("A", frozen, "450.00"),
                        new BankMessage.Payment("B", south.customer, "100.00")))
                .isEqualTo("PART RJCT AC06 ACSC");
    }

    @Test
    void aPaymentThatEitherLegCannotMakeMovesNothing() throws IOException {
        south.offerRouteTo(north);
        long poor = north.funded(north.asset, "", "1.00");
        Files.writeString(north.terminal.dir().resolve("pay.csv"), payments(2, "250.01"));

        north.terminal
                .run("transfer --from %d --to %d --amount 1.01 --asset %s", poor, south.customer, north.asset)
                .wasRefused("insufficient-funds");
        north.pay(south.customer, "500.01", "").wasBadInput("cannot carry that much", "account " + south.out);
        north.terminal.run("pay ~/pay.csv").wasStoppedInDoubt("line 3", "cannot carry that much");
        south.terminal.run("account freeze %d", south.customer).done();
        north.pay(south.customer, "1.00", "").wasRefused("account-frozen");

        assertThat(balances(north.customer, poor, south.in, south.out, south.customer))
                .containsExactly("1000.00", "1.00", "0.00", "500.00", "1000.00");
    }

    @Test
    void aFileWaitsForARouteWhoseOwnerIsAwayOrLiesAndIsThenPaidOnce() throws IOException {
        south.offerRouteTo(north);
        Files.writeString(north.terminal.dir().resolve("pay.csv"), payments(3, "1.00"));
        HttpServer liar = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        liar.createContext("/", exchange -> {
            byte[] answer = ("{\"signature\": \"" + "00".repeat(64) + "\"}").getBytes(StandardCharsets.UTF_8);
            exchange.sendResponseHeaders(200, answer.length);
            exchange.getResponseBody().write(answer);
            exchange.close();
        });
        liar.start();
        north.addRoute(
                        south.in,
                        south.out,
                        "http://127.0.0.1:" + liar.getAddress().getPort())
                .done();

        try {
            assertThat(north.terminal
                            .run("pay ~/pay.csv")
                            .json(ExitCode.UNKNOWN)
                            .get("error")
                            .asString())
                    .contains("its signature is false");
        } finally {
            liar.stop(0);
        }
        north.terminal.run("pay ~/pay.csv").json(ExitCode.UNKNOWN);
        assertThat(balances(north.customer)).containsExactly("1000.00");
        north.addRoute(south.in, south.out, south.url()).done();
        north.terminal.run("pay ~/pay.csv").done();

        assertThat(balances(north.customer, south.customer)).containsExactly("997.00", "1003.00");
    }

    @Test
    void aRoutesOwnerThatIsSlowHoldsUpNoOtherSendersFile() throws IOException {
        south.offerRouteTo(north);
        long neighbour = north.open(north.asset, "");
        GatewayCaller exports = north.caller("exports --may sign --unlimited");
        GatewayCaller payroll = north.caller("payroll --may sign --unlimited");
        var asked = new CompletableFuture<Void>();
        HttpServer slow = delaying(south.url(), Duration.ofSeconds(12), () -> asked.complete(null));
        north.addRoute(
                        south.in,
                        south.out,
                        "http://127.0.0.1:" + slow.getAddress().getPort())
                .done();
        try {
            assertThat(payroll.payFile("?wait=60", cents("before", 1, neighbour))
                            .join()
                            .status())
                    .isEqualTo(200);
            // Each 128 payments need one of the owner's signatures, so the largest file would take 79 of them.
            String file = cents("routed", 5 * 128, south.customer);
            CompletableFuture<Reply> routed = exports.payFile("?wait=5", file);
            CompletableFuture.anyOf(asked, routed).join();
            // A slow ledger may take the whole wait to open the file. The owner is then asked by a repeat.
            for (long endNanos = System.nanoTime() + TIMEOUT.toNanos();
                    !asked.isDone() && System.nanoTime() < endNanos; ) {
                assertThat(routed.join().status()).isIn(202, 503);
                routed = exports.payFile("?wait=5", file);
                CompletableFuture.anyOf(asked, routed).join();
            }
            assertThat(asked)
                    .as("asked before the answer %s", routed.getNow(null))
                    .isDone();

            long beganNanos = System.nanoTime();
            payroll.payFile("?wait=5", cents("local", 1, neighbour)).join();
            Duration taken = Duration.ofNanos(System.nanoTime() - beganNanos);

            assertThat(routed.join().status())
                    .as("the routed file, with wait=5")
                    .isEqualTo(503);
            assertThat(taken).as("a file that takes no route, with wait=5").isLessThan(Duration.ofSeconds(30));
        } finally {
            slow.stop(0);
        }
    }

    @Test
    void anotherSendersFileIsPaidWhileARoutesOwnerIsBeingAsked() throws IOException {
        south.offerRouteTo(north);
        long neighbour = north.open(north.asset, "");
        GatewayCaller exports = north.caller("exports --may sign --unlimited");
        GatewayCaller payroll = north.caller("payroll --may sign --unlimited");
        var asked = new CompletableFuture<Void>();
        // This runs on the owner's thread, which thus answers only once the other file has been paid.
        CompletableFuture<Reply> local = asked.thenApply(
                _ -> payroll.payFile("?wait=60", cents("local", 1, neighbour)).join());
        HttpServer owner = delaying(south.url(), Duration.ZERO, () -> asked.complete(null));
        north.addRoute(
                        south.in,
                        south.out,
                        "http://127.0.0.1:" + owner.getAddress().getPort())
                .done();
        try {
            assertThat(exports.payFile("?wait=60", cents("routed", 1, south.customer))
                            .join()
                            .status())
                    .isEqualTo(200);
            assertThat(local.join().status()).isEqualTo(200);
        } finally {
            owner.stop(0);
        }
    }

    @Test
    void twoFilesThatWaitTogetherForARoutesOwnerPayTheirCommonPaymentOnce() throws IOException {
        south.offerRouteTo(north);
        GatewayCaller exports = north.caller("exports --may sign --ceiling %s=0.01".formatted(north.asset));
        HttpServer slow = delaying(south.url(), Duration.ofSeconds(1), () -> {});
        north.addRoute(
                        south.in,
                        south.out,
                        "http://127.0.0.1:" + slow.getAddress().getPort())
                .done();
        String file = cents("first", 1, south.customer);
        try {
            CompletableFuture<Reply> one = exports.payFile("?wait=60", file);
            CompletableFuture<Reply> other = exports.payFile("?wait=60", file.replace("-first<", "-second<"));

            assertThat(Stream.of(one, other).map(reply -> reply.join().text()))
                    .satisfiesOnlyOnce(report -> assertThat(report).contains("<TxSts>ACSC"))
                    .satisfiesOnlyOnce(report -> assertThat(report).contains("AM05"));
        } finally {
            slow.stop(0);
        }
        assertThat(balances(north.customer, south.customer)).containsExactly("999.99", "1000.01");
    }

    @Test
    void aBankThatMakesItsPaymentsHasMoreSignedThanItsAllowance() throws IOException {
        south.offerRouteTo(north);
        GatewayCaller exports = north.caller("exports --may sign --unlimited");

        for (String messageId : List.of("first", "second")) {
            Reply reply = exports.payFile("?wait=120", cents(messageId, 10_000, south.customer))
                    .join();
            assertThat(reply.status()).isEqualTo(200);
        }

        assertThat(balances(north.customer, south.customer)).containsExactly("800.00", "1200.00");
    }

    /** Passes on the owner's true answers, each later than it need be, but within the 15 s that it is allowed. */
    private static HttpServer delaying(String owner, Duration delay, Runnable onRequest) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            onRequest.run();
            long dueNanos = System.nanoTime() + delay.toNanos();
            var request = HttpRequest.newBuilder(URI.create(owner + SIGN))
                    .header("Authorization", exchange.getRequestHeaders().getFirst("Authorization"))
                    .POST(HttpRequest.BodyPublishers.ofByteArray(
                            exchange.getRequestBody().readAllBytes()));
            try (exchange;
                    var http = HttpClient.newHttpClient()) {
                HttpResponse<byte[]> answer = http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray())
                        .join();
                while (System.nanoTime() - dueNanos < 0) {
                    LockSupport.parkNanos(dueNanos - System.nanoTime());
                }
                exchange.sendResponseHeaders(answer.statusCode(), answer.body().length);
                exchange.getResponseBody().write(answer.body());
            }
        });
        server.start();
        return server;
    }

    private String cents(String messageId, int count, long payee) {
        List<BankMessage.Payment> payments = IntStream.range(0, count)
                .mapToObj(index -> new BankMessage.Payment(messageId + index, payee, "0.01"))
                .toList();
        // The tests share their members, and a message id serves once in all of a member's folders.
        return BankMessage.paying(code + "-" + messageId, north.customer, payments)
                .replace("Ccy=\"USD\"", "Ccy=\"XXX\"");
    }

    @Test
    void aRoutesDailyLimitCountsWhatItPaysAndGetsBackWhatIsRefused() throws IOException {
        south.offerRouteTo(north);
        Files.writeString(
                north.terminal.dir().resolve("token"),
                south.token("daily --may route --daily %s=100 --zone UTC".formatted(south.asset)));
        GatewayCaller payer = north.caller("pay --may pay --unlimited");
        long empty = north.open(north.asset, "");

        payer.signed(TRANSFERS, transfer(north.customer, south.customer, "20")).ok();
        payer.signed(BULK, bulk(4000, _ -> transfer(north.customer, south.customer, "0.01")))
                .ok();
        assertThat(payer.signed(TRANSFERS, transfer(north.customer, south.customer, "40.01"))
                        .problem("no-route")
                        .get("detail")
                        .asString())
                .contains("daily limit")
                .doesNotContain("/v1/token");
        payer.signed(TRANSFERS, transfer(empty, south.customer, "40")).problem("refused:insufficient-funds");
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (payer.signed(TRANSFERS, transfer(north.customer, south.customer, "40"))
                        .status()
                != 200) {
            assertThat(System.nanoTime() - deadlineNanos)
                    .as("the time past its deadline")
                    .isNegative();
        }

        payer.signed(TRANSFERS, transfer(north.customer, south.customer, "0.01"))
                .problem("no-route");
        assertThat(balances(south.out)).containsExactly("400.00");
    }

    @Test
    void aRoutesOwnerSignsNothingThatCouldCostIt() throws IOException {
        south.offerRouteTo(north);
        GatewayCaller thief = south.caller("thief --may route --ceiling %s=400".formatted(south.asset));
        long underTheRoutesKey = south.funded(north.asset, " --owner route", "50.00");
        long notYetOpened =
                gateway.get("/v1/members/41").ok().get("next_account").longValue();
        var pays = new Transfer(north.customer, south.in, 100);
        var isPaid = new Transfer(south.out, south.customer, 100);
        TransactionBody fair = body(north.customer, pays, isPaid);
        var later = TransactionId.at(
                System.currentTimeMillis() + Duration.ofHours(1).toMillis(), new SecureRandom());

        ask(thief, south.key, fair).ok();
        Stream.of(
                        body(south.out, isPaid),
                        body(north.customer, new Transfer(north.customer, south.in, 99), isPaid),
                        body(north.customer, new Transfer(north.customer, north.out, 100), isPaid),
                        body(north.customer, pays, isPaid, isPaid),
                        body(north.customer, pays, new Transfer(south.in, north.customer, 100), isPaid),
                        body(north.customer, pays, new Operation.Rekey(south.out, Keyring.of(north.key)), isPaid),
                        body(
                                north.customer,
                                pays,
                                new Operation.Issue(AssetId.parse(south.asset), south.customer, 100)),
                        body(
                                north.customer,
                                new Transfer(north.customer, south.in, -1),
                                new Transfer(south.out, 1, -1)),
                        body(south.out, pays, isPaid),
                        body(south.in, new Transfer(south.in, south.in, 100), isPaid),
                        body(underTheRoutesKey, new Transfer(underTheRoutesKey, south.in, 100), isPaid),
                        new TransactionBody(
                                fair.networkTag(),
                                later,
                                fair.origin(),
                                fair.signers(),
                                fair.operations(),
                                Bytes.EMPTY))
                .forEach(unfair -> ask(thief, south.key, fair, unfair).problem("no-route"));
        ask(thief, south.key, body(notYetOpened, new Transfer(notYetOpened, south.in, 100), isPaid))
                .problem("unknown-account");
        PublicKey customersKey = keyIn(south.customer);
        ask(
                        thief,
                        customersKey,
                        new TransactionBody(
                                fair.networkTag(),
                                fair.id(),
                                fair.origin(),
                                List.of(customersKey),
                                fair.operations(),
                                Bytes.EMPTY))
                .problem("no-route");
        TransactionBody half = body(
                north.customer, new Transfer(north.customer, south.in, 20_001), new Transfer(south.out, 1, 20_001));
        ask(thief, south.key, half, half).problem("not-granted");
        ask(south.caller("elsewhere --may route --accounts 1"), south.key, fair).problem("not-granted");
        thief.signed(TRANSFERS, transfer(south.out, south.customer, "1")).problem("not-granted");
        south.terminal.offline("route remove %s %s", north.asset, south.asset).done();
        ask(thief, south.key, fair).problem("no-route");
    }

    @Test
    void aTokenForARouteCannotFillItsOwnersDiskWithPaymentsThatItNeverMakes() throws IOException {
        south.offerRouteTo(north);
        GatewayCaller stranger =
                south.caller("stranger --may route --accounts %d --ceiling %s=2".formatted(south.out, south.asset));
        // It has neither the key of the account that it names as the payer, nor any money.
        var pays = new Transfer(north.customer, south.in, 1);
        var isPaid = new Transfer(south.out, south.customer, 1);
        Path data = GatewayConfig.of(south.terminal.dir()).accessLog().resolve("signatures");

        for (int request = 0; request < 200; request++) {
            ask(
                    stranger,
                    south.key,
                    Stream.generate(() -> body(north.customer, pays, isPaid))
                            .limit(128)
                            .toArray(TransactionBody[]::new));
        }

        try (Stream<Path> files = Files.list(data)) {
            assertThat(files.mapToLong(file -> file.toFile().length()).sum())
                    .as("bytes kept for ever beside the journal, for 200 requests that paid nothing")
                    .isLessThan(1 << 20);
        }
    }

    @Test
    void aRoutesOwnerDoesNotPayBothLegsFromAnAccountThatItThenPutsUnderTheRoutesKey() throws IOException {
        south.offerRouteTo(north);
        long reserve = south.funded(north.asset, "", "50.00");
        TransactionBody fair =
                body(reserve, new Transfer(reserve, south.in, 100), new Transfer(south.out, south.customer, 100));
        var unpaid = new TransactionBody(
                fair.networkTag(), fair.id(), reserve, List.of(south.key), fair.operations(), Bytes.EMPTY);

        Reply signed = ask(south.caller("thief --may route --unlimited"), south.key, unpaid);
        south.terminal.run("account rekey %d --owner route", reserve).done();
        if (signed.status() == 200) {
            byte[] bytes =
                    HexFormat.of().parseHex(signed.json().get("signature").stringValue());
            var alone = new Authorisation(LayoutReader.decode(bytes, Signature::read), 0, 1, MerklePath.EMPTY);
            client.submit(Transaction.of(unpaid, List.of(alone)), TIMEOUT).join();
        }

        assertThat(balances(reserve, south.out, south.customer)).containsExactly("50.00", "500.00", "1000.00");
        signed.problem("no-route");
    }

    @Test
    void aFolderTakesNoRouteByWhichItWouldPayBothLegsOrPayInOtherGoods() {
        long nostro = north.funded(south.asset, "", "100.00");
        long thiefs = north.open(north.asset, " --owner " + south.key);
        long own = north.open(north.asset, "");
        demo().run("asset define %s@42 --currency money --scale 0 --issuer 42", code)
                .done();
        long coarse = north.open(code + "@42", "");

        north.terminal.run("route add --in %d --out %d", thiefs, nostro).wasBadInput("needs one owner");
        north.terminal.run("route add --in %d --out %d", own, coarse).wasBadInput("not one currency with one scale");
        north.terminal.run("route add --in %d --out %d", own, nostro).done();
        north.pay(south.customer, "1.00", "").done();
        north.terminal.run("account rekey %d --owner %s", own, south.key).done();
        north.pay(south.customer, "1.00", "").wasBadInput("needs one owner");

        assertThat(balances(north.customer, nostro, south.customer)).containsExactly("999.00", "99.00", "1001.00");
    }

    @Test
    void theExchangeSettlesADayNetAndNeitherAReplayNorASecondDraftSettlesItTwice() throws IOException {
        List<Long> settlement = aDayOfPayments("100.00");
        JsonNode drafted = demo().run("netting draft %1$s/scheme.json --out %1$s/first.json", dir)
                .done();
        demo().run("netting draft %1$s/scheme.json --out %1$s/second.json --reference day-7 --memo late", dir)
                .done();
        assertThat(north.terminal
                        .run("netting sign %1$s/scheme.json %1$s/second.json", dir)
                        .done()
                        .toString())
                .as("the drafter's text, which the bank has signed too (B2645)")
                .contains("day-7", "late");
        for (String draft : List.of("first", "second")) {
            north.terminal
                    .run("netting sign %1$s/scheme.json %1$s/%2$s.json", dir, draft)
                    .done();
            submit(draft).wasStoppedInDoubt("not yet signed");
            south.terminal
                    .run("netting sign %1$s/scheme.json %1$s/%2$s.json", dir, draft)
                    .done();
        }

        submit("first").done();
        submit("first").done();
        submit("second").wasRefused("insufficient-funds");

        assertThat(List.of(drafted.get("gross").asString(), drafted.get("net").asString()))
                .containsExactly("550.00", "50.00");
        assertThat(balances(settlement.getFirst(), settlement.getLast(), north.in, south.in, north.out, south.out))
                .containsExactly("50.00", "150.00", "0.00", "0.00", "550.00", "450.00");
        assertThat(demo().run("netting draft %1$s/scheme.json --out %1$s/third.json", dir)
                        .done()
                        .get("gross")
                        .asString())
                .isEqualTo("0.00");
    }

    @Test
    void aNettingThatMissedItsWindowIsRenewedUnderAnIdThatTheBanksSign() throws IOException {
        aDayOfPayments("100.00");
        Path netting = dir.resolve("renewed.json");
        demo().run("netting draft %s/scheme.json --out %s", dir, netting).done();
        TransactionBody body = bodyIn(netting);
        long yesterday = body.id().timeMillis() - Duration.ofDays(1).toMillis();
        relabel(netting, body.origin(), Netting.idAt(yesterday, body.operations()));

        demo().run("trade renew %s", netting).done();

        for (Bank bank : List.of(north, south)) {
            bank.terminal.run("netting sign %s/scheme.json %s", dir, netting).done();
        }
        submit("renewed").done();
    }

    @Test
    void aNettingCannotTakeTheIdOfACustomersTradeOrOfABanksOwn() throws IOException {
        aDayOfPayments("100.00");
        Path netting = dir.resolve("netting.json");
        demo().run("netting draft %s/scheme.json --out %s", dir, netting).done();
        Bank first = bodyIn(netting).origin() == north.in ? north : south;
        Bank other = first.equals(north) ? south : north;
        Map<Long, String> trades = Map.of(
                north.customer, move(north.customer, north.out, "10", north.asset),
                first.in, move(first.in, other.customer, "10", other.asset));

        for (Map.Entry<Long, String> terms : trades.entrySet()) {
            Files.writeString(dir.resolve("terms.json"), "[" + terms.getValue() + "]");
            Path trade = dir.resolve(terms.getKey() + ".json");
            demo().run("trade draft %s/terms.json --out %s", dir, trade).done();
            // The exchange, which is no party to the trade but has seen it, gives the netting that trade's id.
            relabel(netting, terms.getKey(), bodyIn(trade).id());

            for (Bank bank : List.of(north, south)) {
                bank.terminal
                        .run("netting sign %s/scheme.json %s", dir, netting)
                        .wasBadInput("is not");
            }
        }
    }

    @Test
    void aDraftIsNotSignedUnderTheOriginOfAnAccountThatHasNoPartInIt() throws IOException {
        long payer = north.funded(north.asset, "", "1.00");
        Path trade = dir.resolve("trade.json");
        Files.writeString(dir.resolve("terms.json"), "[" + move(payer, north.out, "1", north.asset) + "]");
        north.terminal.run("trade draft %s/terms.json --out %s", dir, trade).done();

        relabel(trade, north.customer, bodyIn(trade).id());

        north.terminal.offline("trade sign %s --yes", trade).wasBadInput("its origin is not");
    }

    private static void relabel(Path draft, long origin, TransactionId id) throws IOException {
        TransactionBody old = bodyIn(draft);
        var body = new TransactionBody(old.networkTag(), id, origin, old.signers(), old.operations(), Bytes.EMPTY);
        Base64.Encoder base64 = Base64.getEncoder();
        Files.writeString(
                draft,
                Files.readString(draft)
                        .replace(base64.encodeToString(old.encode()), base64.encodeToString(body.encode())));
    }

    private static TransactionBody bodyIn(Path draft) throws IOException {
        String body = JsonMapper.shared()
                .readTree(Files.readString(draft))
                .get("body")
                .stringValue();
        return LayoutReader.decode(Base64.getDecoder().decode(body), TransactionBody::read);
    }

    @Test
    void aBankSignsNoNettingThatTheExchangeHasBentAndOneThatIsShortIsNamed() throws IOException {
        List<Long> settlement = aDayOfPayments("49.00");
        String money = code + "@44";
        String bySouth = move(south.in, north.out, "300", north.asset);
        String byNorth = move(north.in, south.out, "250", south.asset);
        // A netting lists these by account, and the numbers depend on how many accounts other tests have opened.
        String handBack = south.in < north.in ? bySouth + "," + byNorth : byNorth + "," + bySouth;
        String difference = move(settlement.getFirst(), settlement.getLast(), "50", money);
        long exchanges = open(money, 44);
        List<String> bent = List.of(
                handBack,
                handBack + "," + move(settlement.getFirst(), settlement.getLast(), "50.01", money),
                handBack + "," + move(settlement.getFirst(), exchanges, "50", money),
                handBack + "," + difference + "," + difference,
                handBack + "," + difference + "," + move(north.customer, north.out, "1", north.asset),
                handBack.replace("\"to\": " + north.out, "\"to\": " + north.customer) + "," + difference);

        demo().run("netting draft %1$s/scheme.json --out %1$s/short.json", dir)
                .wasBadInput("Bank 1 needs 1.00 " + money, "--without 40");
        for (String terms : bent) {
            signAsNorth(terms).wasBadInput("is not a netting");
        }
        signAsNorth(handBack + "," + difference).done();
    }

    @Test
    void aBankConsentsToOneAccountBySigningItsOpeningWithTheRightToIssue() throws IOException {
        north.terminal.run("asset restrict " + north.asset).done();
        south.terminal.run("account open --asset " + north.asset).wasBadInput(north.asset + " is restricted");
        Files.writeString(
                south.terminal.dir().resolve("accounts.csv"), "serial,asset,balance\n900000," + north.asset + ",0\n");
        south.terminal
                .run("account import ~/accounts.csv")
                .wasStoppedInDoubt("asset consent give " + north.asset + " --member 41");
        south.terminal
                .run("account open --asset %s --draft ~/opening.json", north.asset)
                .done();
        var request = Map.of(
                "draft", JsonMapper.shared().readTree(south.terminal.dir().resolve("opening.json")));

        north.caller("onboarding --may open --unlimited")
                .signed("/v1/drafts/sign", request)
                .problem("not-granted");
        JsonNode consented = north.caller("treasury --may open,issue --unlimited")
                .signed("/v1/drafts/sign", request)
                .ok();
        JsonNode signed = south.caller("onboarding --may open --unlimited")
                .signed("/v1/drafts/sign", Map.of("draft", consented.get("draft")))
                .ok();
        Files.writeString(
                south.terminal.dir().resolve("signed.json"), signed.get("draft").toString());
        south.terminal.run("trade submit ~/signed.json").done();

        south.terminal.run("account open --asset " + north.asset).wasBadInput(north.asset + " is restricted");
        north.terminal.run("asset unrestrict " + north.asset).done();
        south.terminal.run("account open --asset " + north.asset).done();
    }

    @Test
    void aHoldShowsThatItsIssuerKeepsItFromBeingPaidOut() {
        long payer = north.funded(north.asset, "", "10.00");
        String hold = north.terminal
                .run(
                        "hold place --from %1$d --to %2$d --poster %2$d --releaser %2$d --amount 5.00 --asset %3$s",
                        payer, north.customer, north.asset)
                .done()
                .at("/holds/0")
                .asString();
        assertThat(north.terminal
                        .run("hold show " + hold)
                        .done()
                        .get("payer_frozen_by_issuer")
                        .asBoolean())
                .isFalse();

        north.terminal.run("account freeze --as-issuer " + payer).done();

        assertThat(north.terminal
                        .run("hold show " + hold)
                        .done()
                        .get("payer_frozen_by_issuer")
                        .asBoolean())
                .isTrue();
        north.terminal.run("hold post " + hold).wasRefused("frozen-by-issuer");
    }

    @Test
    void anIssuerStopsARouteByItsFreezeOrItsWithdrawalAndTheMoneyStillComesBack() throws IOException {
        aDayOfPayments("100.00");
        String drafting = "netting draft %1$s/scheme.json --out %1$s/net.json".formatted(dir);

        north.terminal.run("account freeze " + south.in).done();
        south.terminal.run("account thaw " + south.in).done();
        south.terminal.run("account thaw --as-issuer " + south.in).wasBadInput("does not have the key");
        north.pay(south.customer, "1.00", "").wasBadInput("is frozen by the issuer");
        demo().run(drafting).wasBadInput("account %d of member 41 is frozen by the issuer".formatted(south.in));
        assertThat(south.terminal
                        .run("account show " + south.in)
                        .done()
                        .get("frozen_by_issuer")
                        .asBoolean())
                .isTrue();

        north.terminal.run("account thaw " + south.in).done();
        north.terminal.run("asset consent withdraw %s --member 41", north.asset).done();
        north.pay(south.customer, "1.00", "").wasBadInput("lacks the consent of the issuer");
        demo().run(drafting).done();
        for (Bank bank : List.of(north, south)) {
            bank.terminal
                    .run("netting sign %1$s/scheme.json %1$s/net.json", dir)
                    .done();
        }
        submit("net").done();
        assertThat(balances(south.in)).containsExactly("0.00");
    }

    /** North's customer pays 300.00 and South's 250.00. Returns the banks' accounts at the exchange. */
    private List<Long> aDayOfPayments(String deposit) throws IOException {
        south.offerRouteTo(north);
        north.offerRouteTo(south);
        north.pay(south.customer, "300.00", "").done();
        south.pay(north.customer, "250.00", "").done();
        String money = code + "@44";
        define(money, 44);
        List<Long> settlement = List.of(north.funded(money, "", deposit), south.funded(money, "", deposit));
        Files.writeString(
                dir.resolve("scheme.json"),
                "{\"settlement_asset\": \"%s\", \"accounts\": %s}"
                        .formatted(
                                money,
                                List.of(
                                        north.in,
                                        north.out,
                                        south.in,
                                        south.out,
                                        settlement.getFirst(),
                                        settlement.getLast())));
        return settlement;
    }

    /** Has North pay a {@code pain.001} of which some payment is rejected, and returns the statuses. */
    private String initiate(String messageId, BankMessage.Payment... payments) throws IOException {
        String file = BankMessage.paying(code + "-" + messageId, north.customer, List.of(payments));
        Files.writeString(north.terminal.dir().resolve("file.xml"), file.replace("Ccy=\"USD\"", "Ccy=\"XXX\""));
        Terminal.Ended ended = north.terminal.run("pay ~/file.xml --report ~/report.xml");
        String statuses = BankMessage.of(Files.readString(north.terminal.dir().resolve("report.xml")))
                .statuses();
        ended.json(statuses.startsWith("PDNG") ? ExitCode.UNKNOWN : ExitCode.REFUSED);
        return statuses;
    }

    private Terminal.Ended signAsNorth(String terms) throws IOException {
        Files.writeString(dir.resolve("terms.json"), "[" + terms + "]");
        Files.deleteIfExists(dir.resolve("draft.json"));
        demo().run("trade draft %1$s/terms.json --out %1$s/draft.json", dir).done();
        TransactionBody body = bodyIn(dir.resolve("draft.json"));
        relabel(dir.resolve("draft.json"), body.origin(), Netting.idAt(body.id().timeMillis(), body.operations()));
        return north.terminal.run("netting sign %1$s/scheme.json %1$s/draft.json", dir);
    }

    private Terminal.Ended submit(String draft) {
        return demo().run("trade submit %s/%s.json", dir, draft);
    }

    private static String move(long from, long to, String amount, String asset) {
        return "{\"type\": \"transfer\", \"from\": %d, \"to\": %d, \"amount\": \"%s\", \"asset\": \"%s\"}"
                .formatted(from, to, amount, asset);
    }

    private TransactionBody body(long origin, Operation... operations) {
        return new TransactionBody(
                TransactionBody.networkTag(network.genesis()),
                TransactionId.at(System.currentTimeMillis(), new SecureRandom()),
                origin,
                List.of(keyIn(north.customer), south.key),
                List.of(operations),
                Bytes.EMPTY);
    }

    private static Reply ask(GatewayCaller caller, PublicKey key, TransactionBody... bodies) {
        List<String> encoded = Stream.of(bodies)
                .map(body -> Base64.getEncoder().encodeToString(body.encode()))
                .toList();
        return caller.signed(SIGN, Map.of("key", key.toString(), "bodies", encoded));
    }

    private PublicKey keyIn(long account) {
        return client.account(account, TIMEOUT)
                .join()
                .account()
                .orElseThrow()
                .keys()
                .keys()
                .getFirst();
    }

    private String payments(int rows, String amount) {
        String row = "%d,%d,%s,%s\n".formatted(north.customer, south.customer, amount, north.asset);
        return "from,to,amount,asset\n" + String.join("", Collections.nCopies(rows, row));
    }

    private List<String> balances(long... accounts) {
        // The banks' own folders have seen more than this gateway has, and a payment of its own catches it up.
        gateway.signed(TRANSFERS, transfer(1, 2, "1")).ok();
        return LongStream.of(accounts).mapToObj(gateway::balance).toList();
    }

    private void define(String asset, int issuer) {
        gateway.operate("{'type': 'define-asset', 'asset': '%s', 'currency': 'money', 'scale': 2, 'issuer': %d}"
                        .formatted(asset, issuer))
                .ok();
    }

    private void issueTo(long account, String asset, String amount) {
        gateway.operate("{'type': 'issue', 'asset': '%s', 'to': %d, 'amount': '%s'}".formatted(asset, account, amount))
                .ok();
    }

    private Terminal demo() {
        return new Terminal(network.dir());
    }
}
