package granary.testbed.bounds;

import granary.client.GranaryClient;
import granary.client.answer.Answer;
import granary.localnet.DemoKeys;
import granary.localnet.LocalGateway;
import granary.localnet.LocalNetwork;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Genesis;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import granary.protocol.verify.Verifier;
import granary.runtime.ClientRuntime;
import granary.runtime.DirectorySource;
import granary.runtime.KeyFile;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Honest members that pay and read at a steady rate, whatever becomes of their earlier calls. One of them does so through
 * its gateway, which has the shipped heap. They run in a process of their own, so that their waits are not the attackers'.
 */
public final class HonestTraffic {
    private static final int MEMBERS = 12;
    private static final int STEPS_PER_SECOND = 50;
    private static final int STEPS_PER_GATEWAY_CALL = 10;
    private static final long GATEWAYS_PAYER = 44;
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final Genesis genesis;
    private final List<GranaryClient> clients;
    private final List<Signer> payers;
    private final URI gateway;
    private final String token;
    private final boolean afterHalt;
    private final HttpClient http = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();
    private final RandomGenerator random = new SplittableRandom();
    private final Waits payments = new Waits("payments", STEPS_PER_SECOND);
    private final Waits reads = new Waits("reads", STEPS_PER_SECOND);
    private final Waits byGateway = new Waits("payments by the gateway", STEPS_PER_SECOND / STEPS_PER_GATEWAY_CALL);
    private int steps;

    private HonestTraffic(
            ClientRuntime runtime, Verifier verifier, DemoKeys keys, URI gateway, String token, boolean afterHalt) {
        this.afterHalt = afterHalt;
        this.gateway = gateway;
        this.token = token;
        genesis = verifier.genesis();
        clients = IntStream.range(0, MEMBERS)
                .mapToObj(member -> GranaryClient.connect(
                        runtime, DirectorySource.unstored(verifier), member, keys.memberClient(member)))
                .toList();
        payers = IntStream.range(0, MEMBERS).mapToObj(keys::account).toList();
    }

    /** Takes the network's folder, the seconds for which to run, and whether the ledger has just been halted. It exits with 0 only if every call was answered. */
    public static void main(String[] args) throws InterruptedException {
        LocalNetwork network = LocalNetwork.open(Path.of(args[0]));
        var traffic = new HonestTraffic(
                new ClientRuntime(2),
                new Verifier(network.genesis(), Ed25519.SCHEME),
                network.keys(),
                new LocalGateway(network.dir()).url().orElseThrow(),
                HexFormat.of().formatHex(KeyFile.read(network.dir().resolve("gateway/token"))),
                Boolean.parseBoolean(args[2]));
        long stepNanos = TimeUnit.SECONDS.toNanos(1) / STEPS_PER_SECOND;
        long startNanos = System.nanoTime();
        BoundsTrial.announce("Honest members begin to pay");
        for (long step = 0; step < Long.parseLong(args[1]) * STEPS_PER_SECOND; step++) {
            TimeUnit.NANOSECONDS.sleep(startNanos + step * stepNanos - System.nanoTime());
            traffic.step();
        }
        System.exit(traffic.report() ? 0 : 1);
    }

    /** Starts the process in a session of its own, as the nodes are, since Linux shares the processors among sessions. */
    static Process start(Path network, Duration length, boolean afterHalt) throws IOException {
        var command = new ProcessBuilder(
                "setsid",
                "--wait",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "--add-modules=jdk.incubator.vector",
                "-Xmx2g",
                "-XX:+ExitOnOutOfMemoryError",
                HonestTraffic.class.getName(),
                network.toString(),
                Long.toString(length.toSeconds()),
                Boolean.toString(afterHalt));
        command.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        return command.inheritIO().start();
    }

    /** The next member pays once, and reads once. */
    private void step() {
        int member = steps % MEMBERS;
        Signer payer = payers.get(member);
        TransactionBody body = TransactionBody.transfer(
                genesis,
                TransactionId.at(System.currentTimeMillis(), random),
                payer.publicKey(),
                new Operation.Transfer(member, member + 1, 1),
                Bytes.EMPTY);
        GranaryClient client = clients.get(member);
        payments.add(
                client.submit(Transaction.signAlone(genesis, body, payer), TIMEOUT), Answer.Settled.class::isInstance);
        reads.add(client.account(member, TIMEOUT), _ -> true);
        if (steps++ % STEPS_PER_GATEWAY_CALL == 0) {
            payByGateway();
        }
    }

    /** Waits for every call, prints the waits, and says whether all were answered. */
    private boolean report() {
        return !Stream.of(payments, reads, byGateway)
                .map(Waits::report)
                .toList()
                .contains(false);
    }

    private void payByGateway() {
        HttpRequest request = HttpRequest.newBuilder(gateway.resolve("/v1/transfers?wait=" + TIMEOUT.toSeconds()))
                .header("Authorization", "Bearer " + token)
                .header("Idempotency-Key", new UUID(random.nextLong(), random.nextLong()).toString())
                .timeout(TIMEOUT.multipliedBy(2))
                .POST(HttpRequest.BodyPublishers.ofString(
                        "{\"from\": " + GATEWAYS_PAYER + ", \"to\": 1, \"amount\": \"1\"}"))
                .build();
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        byGateway.add(
                send(request, deadlineNanos),
                status -> status == HttpURLConnection.HTTP_OK && System.nanoTime() - deadlineNanos < 0);
    }

    /** In a halt a gateway answers 503 without waiting, and its caller must repeat the request. */
    private CompletableFuture<Integer> send(HttpRequest request, long deadlineNanos) {
        return http.sendAsync(request, HttpResponse.BodyHandlers.ofString()).thenCompose(answer -> {
            boolean isHalted = afterHalt
                    && answer.statusCode() == HttpURLConnection.HTTP_UNAVAILABLE
                    && answer.body().contains("\"unanswered\"");
            return isHalted && System.nanoTime() - deadlineNanos < 0
                    ? CompletableFuture.supplyAsync(
                                    () -> request, CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS))
                            .thenCompose(again -> send(again, deadlineNanos))
                    : CompletableFuture.completedFuture(answer.statusCode());
        });
    }
}
