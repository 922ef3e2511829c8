package granary.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import granary.cli.terminal.ExitCode;
import granary.client.GranaryClient;
import granary.client.answer.Answer;
import granary.client.sign.SigningMode;
import granary.client.sign.SigningQueue;
import granary.localnet.LocalGateway;
import granary.localnet.LocalNetwork;
import granary.localnet.NodeProgram;
import granary.localnet.NodeReport;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Seat;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import granary.protocol.verify.Verifier;
import granary.runtime.ClientRuntime;
import granary.runtime.DirectorySource;
import granary.runtime.OperatorClient;
import granary.runtime.disk.Folders;
import granary.testbed.bench.fault.DiskImage;
import granary.testkit.Slow;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One small network of real processes, which every test leaves with its data whole. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(600)
class LocalNetworkIT {
    private static final Duration TIMEOUT = Duration.ofSeconds(150);
    private static final long OPENING_BALANCE = 1_000_000;

    private Path dir;
    private LocalNetwork network;
    private ClientRuntime runtime;
    private GranaryClient client;

    private record Run(int exitCode, String out, String err) {
        JsonNode json() {
            assertThat(exitCode).as(err).isZero();
            return JsonMapper.shared().readTree(out);
        }

        void wasBadInput(String because) {
            assertThat(exitCode).as(err).isEqualTo(ExitCode.BAD_INPUT);
            assertThat(err).contains(because).doesNotContain("\tat ");
        }
    }

    @BeforeAll
    void up(@TempDir Path temporary) {
        dir = temporary;
        granary("up", "--accounts", "100", "--opening-balance", Long.toString(OPENING_BALANCE), "--json")
                .json();
        network = LocalNetwork.open(dir);
        runtime = new ClientRuntime(1);
        client = GranaryClient.connect(
                runtime, DirectorySource.unstored(verifier()), 0, network.keys().memberClient(0));
    }

    @BeforeEach
    void everyNodeIsReady() {
        network.start(network.genesis().nodes(), NodeProgram.PRODUCTION);
        assertThat(network.awaitReady(network.genesis().nodes(), TIMEOUT)).isEmpty();
    }

    @AfterAll
    void down() {
        assertThat(granary("down").exitCode()).isZero();
        runtime.close();
        network.close();
        assertThat(network.genesis().nodes())
                .allMatch(node -> network.process(node).isEmpty());
        assertThat(network.lastLogLine(NodeId.ordering(0))).endsWith("ordering:0 has stopped");
    }

    @Test
    void upOnARunningNetworkStartsNothingAndLeavesTheBalancesAlone() {
        JsonNode before = granary("status", "--json").json();
        JsonNode after = granary("up", "--json").json();

        assertThat(after.findValues("pid")).hasSize(12).isEqualTo(before.findValues("pid"));
        assertThat(Path.of(before.get("genesis").asString())).isRegularFile();
        for (JsonNode node : before.get("nodes")) {
            assertThat(node.propertyNames()).contains("layer", "index", "height");
            assertThat(node.get("state").asString()).isEqualTo("ready");
            assertThat(Path.of(node.get("data_dir").asString())).isDirectory();
            assertThat(Integer.parseInt(node.get("address").asString().replace("127.0.0.1:", "")))
                    .isLessThan(16384);
        }
        assertThat(List.of(balance(0), balance(1))).containsOnly(OPENING_BALANCE);
    }

    @Test
    void everySavedTransferKeepsItsPlaceWhenAllNodesAreKilledUnderLoad() throws InterruptedException {
        var sent = new LinkedHashMap<Transaction, CompletableFuture<Answer>>();
        var answered = new AtomicInteger();
        var inFlight = new Semaphore(50);
        while (answered.get() < 200) {
            inFlight.acquire();
            Transaction transfer = transfer(10, 11);
            sent.put(transfer, client.submit(transfer, TIMEOUT).whenComplete((_, _) -> {
                answered.incrementAndGet();
                inFlight.release();
            }));
        }

        network.kill(network.genesis().nodes());
        assertThat(granary("status", "--json").json().findValuesAsString("state"))
                .containsOnly("stopped");
        granary("up", "--json").json();

        try (var newcomer = GranaryClient.connect(
                runtime, DirectorySource.unstored(verifier()), 0, network.keys().memberClient(0))) {
            var again = new HashMap<Transaction, CompletableFuture<Answer>>();
            sent.keySet().forEach(transfer -> again.put(transfer, newcomer.submit(transfer, TIMEOUT)));
            sent.forEach((transfer, first) ->
                    assertThat(place(again.get(transfer).join())).isEqualTo(place(first.join())));
        }
        assertThat(balance(10)).isEqualTo(OPENING_BALANCE - sent.size());
        assertThat(balance(11)).isEqualTo(OPENING_BALANCE + sent.size());
    }

    @Test
    void withoutAQuorumTheAnswerIsUnknownAndTheLedgerGoesOnByItselfAfterwards() {
        network.kill(List.of(NodeId.ordering(3), network.genesis().dispersers().getFirst(), NodeId.execution(0)));
        assertThat(send(transfer(20, 21), TIMEOUT)).isInstanceOf(Answer.Settled.class);
        assertThat(granary("status").out()).contains("NO MARGIN");

        network.kill(List.of(NodeId.ordering(2)));
        Transaction stuck = transfer(20, 21);
        assertThat(send(stuck, Duration.ofSeconds(3))).isInstanceOf(Answer.Unknown.class);
        assertThat(granary("status").out()).containsPattern("ordering.*NO QUORUM");

        assertThat(granary("node", "start", "ordering:2").exitCode()).isZero();
        assertThat(send(stuck, TIMEOUT)).isInstanceOf(Answer.Settled.class);
        assertThat(balance(21)).isEqualTo(OPENING_BALANCE + 2);
    }

    @Test
    void aPausedNodeIsReportedAndNotWaitedFor() {
        List<NodeId> paused = List.of(NodeId.ordering(1), NodeId.storage(1), NodeId.execution(1));
        network.pause(paused);
        try {
            assertThat(send(transfer(30, 31), TIMEOUT)).isInstanceOf(Answer.Settled.class);
            assertThat(network.status(paused, TIMEOUT))
                    .extracting(NodeReport::state)
                    .containsOnly("paused");
        } finally {
            network.resume(paused);
        }
    }

    @Test
    @Slow
    void aNodeWhoseFolderIsGoneKnowsThatItHasLostItsDisk() throws IOException {
        NodeId node = NodeId.ordering(1);
        network.kill(List.of(node));
        Folders.delete(network.dataDir(node));

        assertThat(granary("node", "start", node.toString()).exitCode()).isZero();

        assertThat(network.awaitReady(List.of(node), TIMEOUT)).isEmpty();
        assertThat(network.logFile(node)).content().contains("has lost its disk");
    }

    /** The other orderers are paused, so none of them can show it a vote that it has lost. */
    @Test
    @Slow
    void anOrdererNoticesByItselfThatItsDataWasRestored(@TempDir Path backups) {
        NodeId orderer = NodeId.ordering(3);
        List<NodeId> others = network.genesis().ordering().nodesExcept(orderer);
        network.stop(List.of(orderer));
        DiskImage.copy(network.dataDir(orderer), backups.resolve("data"));
        assertThat(voteMarkOf(orderer)).isEqualTo("matches");
        everyNodeIsReady();
        long viewBefore = metricOf(orderer, "view");
        network.kill(List.of(orderer));
        DiskImage.delete(network.dataDir(orderer));
        DiskImage.copy(backups.resolve("data"), network.dataDir(orderer));
        assertThat(voteMarkOf(orderer)).isEqualTo("does not match");

        network.pause(others);
        try {
            network.start(List.of(orderer), NodeProgram.PRODUCTION);
            assertTimeoutPreemptively(TIMEOUT, () -> {
                while (metricOf(orderer, "disk_losses") == 0) {
                    TimeUnit.MILLISECONDS.sleep(50);
                }
            });
        } finally {
            network.resume(others);
        }
        everyNodeIsReady();

        assertThat(metricOf(orderer, "fence")).isGreaterThanOrEqualTo(viewBefore);
    }

    @Test
    void strangersAndGarbageAreRefusedAndChangeNothing() throws IOException {
        byte[] garbage = new byte[4096];
        new Random(1).nextBytes(garbage);
        List<Long> pids = pids();
        for (NodeId node : network.genesis().nodes()) {
            Seat seat = network.genesis().seat(node);
            try (var socket = new Socket(seat.host(), seat.port())) {
                socket.getOutputStream().write(garbage);
            }
        }
        try (var stranger = OperatorClient.connect(runtime, network.genesis(), Ed25519.SCHEME.signer(new byte[32]))) {
            assertThatThrownBy(stranger.status(NodeId.storage(0), Duration.ofSeconds(2))::join)
                    .hasCauseInstanceOf(TimeoutException.class);
        }

        assertThat(send(transfer(40, 41), TIMEOUT)).isInstanceOf(Answer.Settled.class);
        assertThat(network.logFile(NodeId.storage(0))).content().contains("refused a connection from 127.0.0.1");
        assertThat(pids()).isEqualTo(pids);
    }

    @Test
    @Slow
    void aPortInUseIsNamed() throws IOException {
        NodeId node = NodeId.storage(2);
        int port = network.genesis().seat(node).port();
        network.stop(List.of(node));
        try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            granary("node", "start", "storage:2").wasBadInput("storage:2 cannot listen on 127.0.0.1:" + port);
        }
        assertThat(granary("node", "start", "storage:2").exitCode()).isZero();
        assertThat(network.logFile(node)).content().doesNotContain("lost its disk");
    }

    @Test
    @Slow
    void onlyAStoppedOrderersOwnDataCanBeFencedAndItThenSitsOutItsOldViews() {
        NodeId orderer = NodeId.ordering(2);
        String genesis = network.genesisFile().toString();
        String data = network.dataDir(orderer).toString();
        long viewBefore = metricOf(orderer, "view");
        granary("node", "fence", "ordering:2").wasBadInput("is in use");
        granary("node", "fence", "storage:2").wasBadInput("only orderers");
        network.stop(List.of(orderer));
        granary("node", "fence", "ordering:1", "--genesis", genesis, "--data", data)
                .wasBadInput("belongs to another node");
        granary("node", "fence", "ordering:2", "--genesis", genesis, "--data", data + "-typo")
                .wasBadInput("holds no data");

        assertThat(granary("node", "fence", "ordering:2", "--json")
                        .json()
                        .get("fenced")
                        .asBoolean())
                .isTrue();
        everyNodeIsReady();

        assertThat(metricOf(orderer, "disk_losses")).isOne();
        assertThat(metricOf(orderer, "fence")).isGreaterThanOrEqualTo(viewBefore);
        assertThat(send(transfer(60, 61), TIMEOUT)).isInstanceOf(Answer.Settled.class);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void noNodeOrGatewayHasTheTestbedOnItsClassPath() throws IOException {
        var processes = new ArrayList<>(
                new LocalGateway(network.dir()).process().stream().toList());
        assertThat(processes).hasSize(1);
        network.genesis()
                .nodes()
                .forEach(node -> processes.add(network.process(node).orElseThrow()));

        assertThat(System.getProperty("java.class.path"))
                .contains("/testing/testbed/target/", "/testing/simulator/target/");
        for (ProcessHandle process : processes) {
            String environment = Files.readString(Path.of("/proc/" + process.pid(), "environ"), ISO_8859_1);
            assertThat(Stream.of(environment.split("\0")).filter(variable -> variable.startsWith("CLASSPATH=")))
                    .singleElement(STRING)
                    .contains("/tools/member/target/")
                    .doesNotContain("/testing/testbed/target/", "/testing/simulator/target/");
        }
    }

    @Test
    void aSecondNodeOnAFolderIsRefused() throws Exception {
        String config = network.configFile(NodeId.storage(3)).toString();

        new Terminal(network.dir())
                .asProcess(TIMEOUT, "node", "run", "--config", config)
                .wasBadInput("is in use by another node");

        assertThat(network.awaitReady(List.of(NodeId.storage(3)), TIMEOUT)).isEmpty();
    }

    @Test
    void aBrokenOrMissingGenesisFileIsNamedAndTheLedgerIsNotReplaced() throws IOException {
        String whole = Files.readString(network.genesisFile());
        try {
            Files.writeString(network.genesisFile(), whole.substring(0, whole.length() / 2));
            granary("up").wasBadInput("genesis.json is broken");
            Files.writeString(network.genesisFile(), whole.replace("Bank 1", "Bank 9"));
            granary("status").wasBadInput("it has been changed");
            Files.delete(network.genesisFile());
            granary("up").wasBadInput("genesis.json");
        } finally {
            Files.writeString(network.genesisFile(), whole);
        }
        assertThat(send(transfer(50, 51), TIMEOUT)).isInstanceOf(Answer.Settled.class);
    }

    @Test
    void mistakenOptionsAreExplained() {
        granary("up", "--accounts", "101").wasBadInput("was created with --size small --accounts 100");
        granary("up", "--size", "huge").wasBadInput("--size");
        granary("node", "start", "storage:4").wasBadInput("storage:0 to storage:3");
        granary("node", "start", "leader").wasBadInput("is not a node");
    }

    private Run granary(String... words) {
        var out = new StringWriter();
        var err = new StringWriter();
        String[] args = Stream.concat(Stream.of(words), Stream.of("--dir", dir.toString()))
                .toArray(String[]::new);
        int exitCode = Granary.commandLine()
                .setOut(new PrintWriter(out))
                .setErr(new PrintWriter(err))
                .execute(args);
        return new Run(exitCode, out.toString(), err.toString());
    }

    private long metricOf(NodeId node, String name) {
        return network.status(List.of(node), TIMEOUT).getFirst().metrics().getOrDefault(name, 0L);
    }

    private Verifier verifier() {
        return new Verifier(network.genesis(), Ed25519.SCHEME);
    }

    private Transaction transfer(long from, long to) {
        Signer payer = network.keys().account(from);
        TransactionId id = TransactionId.at(System.currentTimeMillis(), ThreadLocalRandom.current());
        TransactionBody body = TransactionBody.transfer(
                network.genesis(), id, payer.publicKey(), new Operation.Transfer(from, to, 1), Bytes.EMPTY);
        return new SigningQueue(network.genesis(), SigningMode.EACH, 0, Runnable::run)
                .sign(body, payer)
                .join();
    }

    private Answer send(Transaction transfer, Duration timeout) {
        return client.submit(transfer, timeout).join();
    }

    private long balance(long account) {
        return client.account(account, TIMEOUT).join().account().orElseThrow().balance();
    }

    private List<Long> pids() {
        return network.genesis().nodes().stream()
                .map(node -> network.process(node).orElseThrow().pid())
                .toList();
    }

    private static String place(Answer answer) {
        assertThat(answer).isInstanceOf(Answer.Settled.class);
        var settled = (Answer.Settled) answer;
        return settled.height() + "/" + settled.position();
    }

    private String voteMarkOf(NodeId orderer) {
        return granary("inspect", orderer.toString(), "--json")
                .json()
                .get("vote_mark")
                .asString();
    }
}
