package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.GranaryClient;
import granary.gateway.GatewayConfig;
import granary.localnet.LocalGateway;
import granary.localnet.LocalNetwork;
import granary.protocol.codec.LayoutReader;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.NodeId;
import granary.protocol.verify.Verifier;
import granary.runtime.ClientRuntime;
import granary.runtime.DirectorySource;
import granary.runtime.disk.Folders;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One small network and its gateway, for all the tests of a class, and the steps that those tests share. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class GatewayFixture {
    static final Duration TIMEOUT = Duration.ofSeconds(120);
    static final long OPENING = 1_000_000;
    static final String TRANSFERS = "/v1/transfers";
    static final String BULK = "/v1/transfers/bulk";
    static final String OPERATIONS_BULK = "/v1/operations/bulk";

    LocalNetwork network;
    Verifier verifier;
    LocalGateway process;
    GatewayCaller gateway;
    private ClientRuntime runtime;
    GranaryClient client;

    @BeforeAll
    void up(@TempDir Path dir) {
        JsonNode status = granary(dir, "up", "--accounts", "1000", "--dispersers", Integer.toString(dispersers()));
        network = LocalNetwork.open(dir);
        verifier = new Verifier(network.genesis(), Ed25519.SCHEME);
        process = new LocalGateway(dir);
        gateway = callerFor(status);
        runtime = new ClientRuntime(1);
        client = GranaryClient.connect(
                runtime, DirectorySource.unstored(verifier), 0, network.keys().memberClient(0));
    }

    int dispersers() {
        return Capacity.STANDARD_DISPERSERS;
    }

    @AfterAll
    void down() {
        // The nodes are stopped even if the start failed before it had made the others.
        try (var _ = network;
                var _ = runtime;
                var _ = gateway) {
            granary(network.dir(), "down");
        }
        assertThat(process.process()).isEmpty();
    }

    void awaitAPaymentTo(long payee) {
        awaitABalanceOtherThan(OPENING, payee);
    }

    void awaitABalanceOtherThan(long minorUnits, long payee) {
        while (client.account(payee, TIMEOUT).join().account().orElseThrow().balance() == minorUnits) {
            LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
        }
    }

    /** Returns the height of the first read after a kill, which nothing on the gateway's disk survives but its tokens. */
    long floorAfterAKill() throws IOException {
        process.kill();
        Folders.delete(GatewayConfig.of(network.dir()).keyCache());
        killAndStartAgain();
        return gateway.get("/health").ok().get("height").longValue();
    }

    void killAndStartAgain() {
        process.kill();
        gateway.close();
        gateway = callerFor(granary(network.dir(), "gateway", "start"));
    }

    /** Returns a new account that holds all of it. */
    long issue(String asset, int scale, long issuer, String amount) {
        gateway.operate("{'type': 'define-asset', 'asset': '%s', 'currency': 'money', 'scale': %d, 'issuer': %d}"
                        .formatted(asset, scale, issuer))
                .ok();
        long holder = open(asset, 2);
        gateway.operate("{'type': 'issue', 'asset': '%s', 'to': %d, 'amount': '%s'}".formatted(asset, holder, amount))
                .ok();
        return holder;
    }

    long open(String asset, int member) {
        long number =
                gateway.get("/v1/members/" + member).ok().get("next_account").longValue();
        gateway.operate("{'type': 'open-account', 'account': %d, 'asset': '%s', 'keys': ['%s']}"
                        .formatted(number, asset, keyOf(number)))
                .ok();
        return number;
    }

    PublicKey keyOf(long account) {
        return network.keys().account(account).publicKey();
    }

    static String transfer(long from, long to, String amount) {
        return "{'from': %d, 'to': %d, 'amount': '%s'}".formatted(from, to, amount);
    }

    static String bulk(int transfers, IntFunction<String> transfer) {
        return IntStream.range(0, transfers)
                .mapToObj(transfer)
                .collect(Collectors.joining(", ", "{'transfers': [", "]}"));
    }

    static String pathOf(JsonNode key) {
        return Stream.of("origin", "id", "body_hash")
                .map(name -> key.get(name).stringValue())
                .collect(Collectors.joining("/", "/v1/transactions/", ""));
    }

    /** All that is the same in every proof of one result. */
    static String gist(JsonNode outcome) {
        return pathOf(outcome) + outcome.get("outcome") + outcome.get("height") + ":" + outcome.get("position");
    }

    static Stream<Long> sequencesIn(JsonNode page) {
        return page.get("entries")
                .valueStream()
                .map(entry -> entry.get("sequence").longValue());
    }

    static <T> T proofIn(JsonNode answer, Function<LayoutReader, T> read) {
        return LayoutReader.decode(
                Base64.getDecoder().decode(answer.get("proof").stringValue()), read);
    }

    static GatewayCaller callerFor(JsonNode status) {
        return new GatewayCaller(
                status.get("gateway").stringValue(),
                Path.of(status.get("gateway_token_file").stringValue()));
    }

    static JsonNode granary(Path dir, String... words) {
        var out = new StringWriter();
        String[] all = Stream.concat(Stream.of(words), Stream.of("--json", "--dir", dir.toString()))
                .toArray(String[]::new);
        assertThat(Granary.commandLine().setOut(new PrintWriter(out)).execute(all))
                .isZero();
        return JsonMapper.shared().readTree(out.toString());
    }

    /** The caller gives up while the ledger is halted, and the bulk's opening is saved afterwards. */
    void openWithoutPaying(GatewayCaller caller, String key, String orders) {
        openWithoutPaying(caller, BULK, key, orders);
    }

    void openWithoutPaying(GatewayCaller caller, String route, String key, String orders) {
        GatewayCaller.Reply reply = whileHalted(
                () -> caller.signedUntilSent(route + "?wait=2", key, orders).join());
        assertThat(reply.status()).as(reply.text()).isEqualTo(202);
        while (caller.getWithToken("/v1/keys/" + key).status() == 404) {
            Thread.onSpinWait();
        }
        assertThat(caller.getWithToken("/v1/keys/" + key).ok().get("outcome").asString())
                .isEqualTo("unknown");
    }

    /** Any orderer that ran on could lead, and its block could be finalized later with the time at which it was proposed. */
    <T> T whileHalted(Supplier<T> step) {
        List<NodeId> orderers = network.genesis().ordering().nodes();
        network.pause(orderers);
        try {
            return step.get();
        } finally {
            network.resume(orderers);
        }
    }

    GatewayCaller callerWith(String options) {
        JsonNode made = granary(network.dir(), ("gateway token create " + options).split(" "));
        return new GatewayCaller(
                process.url().orElseThrow().toString(), made.get("token").stringValue());
    }
}
