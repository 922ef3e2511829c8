package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import granary.cli.GatewayCaller.Reply;
import granary.cli.SoftHsm.Fault;
import granary.custody.KeyFiles;
import granary.custody.Pkcs11Uri;
import granary.localnet.NodeProgram;
import granary.protocol.genesis.NodeId;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A member's own gateway, with the member's key and its accounts' key in an HSM that fails. */
class HsmGatewayIT extends GatewayFixture {
    private static final int MEMBER = 2;
    private static final String PKCS8_PREFIX = "302e020100300506032b657004220420";

    private SoftHsm hsm;
    private Path folder;
    private Process own;
    private GatewayCaller caller;
    private long payer;

    /** The member has no other shared disperser to turn to. */
    @Override
    int dispersers() {
        return 1;
    }

    @BeforeAll
    void startTheMembersGateway(@TempDir Path dir) throws IOException {
        hsm = new SoftHsm(dir.resolve("hsm"));
        folder = Files.createDirectory(
                dir.resolve("member"),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        Files.copy(network.genesisFile(), folder.resolve("genesis.json"));
        importMemberKey(dir.resolve("member.pem"));
        granary(folder, "ceremony", "key", folder.resolve("accounts.key").toString(), "--hsm", hsm.uri());

        long treasury = issue("USD@2", 0, 2, "1000000");
        payer = new Terminal(folder)
                .run("account open --asset USD@2")
                .done()
                .at("/accounts/0")
                .asLong();
        gateway.signed(TRANSFERS, transfer(treasury, payer, "1000000")).ok();

        String address = freeAddress();
        own = gatewayProcess(address);
        await(() -> log().contains("The gateway is at") || !own.isAlive());
        assertThat(own.isAlive()).as(log()).isTrue();
        caller = new GatewayCaller("http://" + address, folder.resolve("gateway/token"));
    }

    @AfterAll
    void stopIt() {
        if (own != null) {
            own.destroyForcibly().onExit().join();
            caller.close();
            assertThat(log()).doesNotContain(SoftHsm.PIN);
        }
    }

    @Test
    void underLoadEachFaultCostsTimeAndEveryPaymentIsMadeOnce() throws IOException {
        long payee = open("USD@2", 3);
        var paid = new AtomicLong();
        var turnedAway = new AtomicLong();
        var paying = new AtomicBoolean(true);
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<CompletableFuture<Void>> payers = IntStream.range(0, 48)
                    .mapToObj(index -> CompletableFuture.runAsync(
                            () -> {
                                for (int next = 0; paying.get(); next++) {
                                    payUntilSettled("load-" + index + "-" + next, payee, turnedAway);
                                    paid.incrementAndGet();
                                }
                            },
                            threads))
                    .toList();
            try {
                for (Fault fault : Fault.values()) {
                    long paidBefore = paid.get();
                    await(() -> paid.get() > paidBefore + 100);
                    long turnedAwayBefore = turnedAway.get();
                    hsm.begin(fault);
                    await(() -> turnedAway.get() > turnedAwayBefore + 10 || !hsm.has(fault));
                    caller.getWithToken("/v1/accounts/" + payee).ok();
                    hsm.end(fault);
                }
            } finally {
                for (Fault fault : Fault.values()) {
                    hsm.end(fault);
                }
                paying.set(false);
            }
            payers.forEach(CompletableFuture::join);
        }

        assertThat(balanceOf(payee)).isEqualTo(paid.get());
    }

    @Test
    void ownLaneWaitsForTheHsmAndMeanwhileTheShortcutServes() throws IOException {
        long payee = open("USD@2", 3);
        List<String> signed =
                IntStream.range(0, 4).mapToObj(_ -> signedPaymentTo(payee)).toList();
        List<NodeId> disperser = List.of(network.genesis().disperserOf(MEMBER).orElseThrow());
        network.kill(disperser);
        hsm.begin(Fault.UNPLUGGED);

        assertThat(submit(signed.get(0), 3).status()).isEqualTo(202);
        hsm.end(Fault.UNPLUGGED);
        submit(signed.get(0), 100).ok();

        hsm.begin(Fault.UNPLUGGED);
        network.start(disperser, NodeProgram.PRODUCTION);
        // A receipt has just been late, so the client goes on trying its own lane first.
        signed.forEach(transaction -> submit(transaction, 100).ok());
        hsm.end(Fault.UNPLUGGED);

        assertThat(balanceOf(payee)).isEqualTo(signed.size());
    }

    /** B2252. */
    @Test
    void aGatewayIsNotReadyWhileItsMembersKeyCannotSign() throws IOException {
        await(() -> caller.get("/ready").status() == 200);
        hsm.begin(Fault.UNPLUGGED);
        try {
            await(() -> caller.get("/ready").text().contains("the member's key cannot sign"));
            assertThat(caller.get("/ready").status()).isEqualTo(503);
        } finally {
            hsm.end(Fault.UNPLUGGED);
        }
        await(() -> caller.get("/ready").status() == 200);
    }

    @Test
    void wrongPinEndsAGatewayWithTheCodeThatForbidsARestart() throws IOException {
        SoftHsm.writePrivate(hsm.pinFile(), "not-the-pin");
        try {
            assertThat(gatewayProcess(freeAddress()).onExit().join().exitValue())
                    .isEqualTo(77);
            assertThat(log()).contains("is wrong for").doesNotContain("not-the-pin");
        } finally {
            SoftHsm.writePrivate(hsm.pinFile(), SoftHsm.PIN);
        }
    }

    @Test
    void wrongPinEndsAFollowerWithTheSameCode() throws IOException, InterruptedException {
        SoftHsm.writePrivate(hsm.pinFile(), "not-the-pin");
        try {
            Terminal.Ended ended = new Terminal(folder)
                    .asProcess(TIMEOUT, "follow", "postgresql://127.0.0.1:1/none", "--dir=" + folder);

            assertThat(ended.exitCode()).as(ended.err()).isEqualTo(77);
        } finally {
            SoftHsm.writePrivate(hsm.pinFile(), SoftHsm.PIN);
        }
    }

    /** Genesis has this member's key already, so here it cannot be made in the token. */
    private void importMemberKey(Path pem) throws IOException {
        String seed = HexFormat.of().formatHex(network.keys().clientSeed(MEMBER));
        String der = Base64.getEncoder().encodeToString(HexFormat.of().parseHex(PKCS8_PREFIX + seed));
        Files.writeString(pem, "-----BEGIN %1$s-----\n%2$s\n-----END %1$s-----\n".formatted("PRIVATE KEY", der));
        hsm.tool("softhsm2-util --import %s --token bank --label member --id 01 --pin %s", pem, SoftHsm.PIN);
        KeyFiles.attach(folder.resolve("member.key"), Pkcs11Uri.parse(hsm.uri(";id=%01")));
    }

    private void payUntilSettled(String key, long payee, AtomicLong turnedAway) {
        while (true) {
            Reply reply =
                    caller.signed(TRANSFERS, key, transfer(payer, payee, "1")).join();
            if (reply.status() == 200) {
                return;
            }
            if (reply.status() != 202) {
                assertThat(reply.problem("signer-unavailable").get("retry").asString())
                        .isEqualTo("same");
                turnedAway.incrementAndGet();
            }
        }
    }

    private String signedPaymentTo(long payee) {
        String operation = "{'type': 'transfer', 'from': %d, 'to': %d, 'amount': '1', 'asset': 'USD@2'}";
        var draft = caller.signed("/v1/drafts", "{'operations': [" + operation.formatted(payer, payee) + "]}")
                .ok();
        return caller.signed("/v1/drafts/sign", Map.of("draft", draft.get("draft")))
                .ok()
                .get("transaction")
                .asString();
    }

    private Reply submit(String transaction, int waitSeconds) {
        return caller.signed("/v1/transactions?wait=" + waitSeconds, "{'transaction': '" + transaction + "'}");
    }

    private long balanceOf(long account) {
        return Long.parseLong(caller.getWithToken("/v1/accounts/" + account)
                .ok()
                .get("balance")
                .asString());
    }

    private Process gatewayProcess(String address) throws IOException {
        return new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Granary.class.getName(),
                        "gateway",
                        "run",
                        "--dir=" + folder,
                        "--listen=" + address)
                .redirectErrorStream(true)
                .redirectOutput(
                        ProcessBuilder.Redirect.appendTo(folder.resolve("log").toFile()))
                .start();
    }

    private String log() {
        return contentOf(folder.resolve("log").toFile());
    }

    private static String freeAddress() throws IOException {
        try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return "127.0.0.1:" + socket.getLocalPort();
        }
    }

    private static void await(BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(System.nanoTime() - deadlineNanos)
                    .as("the time that is overdue")
                    .isNegative();
            LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
        }
    }
}
