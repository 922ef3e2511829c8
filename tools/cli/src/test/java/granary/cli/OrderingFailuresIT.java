package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.terminal.ExitCode;
import granary.client.GranaryClient;
import granary.client.answer.Answer;
import granary.localnet.LocalNetwork;
import granary.localnet.NetworkPlan;
import granary.localnet.NodeProgram;
import granary.member.node.NodeConfig;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Vote;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.Signature;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Principal;
import granary.protocol.port.NodeIdentity;
import granary.protocol.state.Receipt;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import granary.protocol.verify.Verifier;
import granary.runtime.ClientRuntime;
import granary.runtime.DirectorySource;
import granary.runtime.NodeHost;
import granary.runtime.disk.Folders;
import granary.testbed.byzantine.ordering.ForkingOrdering;
import granary.testbed.byzantine.ordering.ForkingOrdering.Branch;
import granary.testbed.byzantine.ordering.ForkingOrdering.Growth;
import granary.testkit.Slow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** On real processes, ordering loses all its disks or forks, and no saved transfer is undone. */
@Slow
@Timeout(600)
class OrderingFailuresIT {
    private static final Duration TIMEOUT = Duration.ofSeconds(150);
    private static final long OPENING_BALANCE = 1_000_000;

    private final Terminal granary;
    private final LocalNetwork network;
    private final Verifier verifier;
    private final ClientRuntime runtime = new ClientRuntime(1);
    private final List<NodeId> orderers;
    private final List<NodeId> executors;

    OrderingFailuresIT(@TempDir Path dir) {
        granary = new Terminal(dir);
        network = LocalNetwork.create(
                dir, new NetworkPlan(NetworkPlan.Size.SMALL, 100, OPENING_BALANCE, NetworkPlan.Signing.EACH));
        verifier = new Verifier(network.genesis(), Ed25519.SCHEME);
        orderers = network.genesis().ordering().nodes();
        executors = network.genesis().execution().nodes();
    }

    @BeforeEach
    void up() {
        start(network.genesis().nodes());
        assertThat(network.awaitReady(network.genesis().nodes(), TIMEOUT)).isEmpty();
    }

    @AfterEach
    void down() {
        runtime.close();
        network.kill(network.genesis().nodes());
        network.close();
    }

    /** The executors are killed first, so the orderers finalize blocks that only storage nodes see. One executor stays down. */
    @Test
    void everyReceiptSurvivesTheLossOfAllOrderersDisksUnderLoad() throws IOException, InterruptedException {
        GranaryClient client = clientOf(0);
        var sent = new LinkedHashMap<Transaction, CompletableFuture<Answer>>();
        var inFlight = new Semaphore(50);
        while (sent.size() < 500) {
            inFlight.acquire();
            Transaction transfer = transfer(10, 11, 1);
            sent.put(transfer, client.submit(transfer, TIMEOUT).whenComplete((_, _) -> inFlight.release()));
        }
        network.kill(executors);
        network.kill(orderers);
        for (NodeId orderer : orderers) {
            Files.delete(NodeConfig.read(network.configFile(orderer)).files().voteMarkFile(orderer));
            Folders.delete(network.dataDir(orderer));
        }

        start(executors.subList(1, 4));
        assertThat(granary.offline("amend --recover").done().get("epoch").asLong())
                .isOne();

        GranaryClient newcomer = clientOf(0);
        var again = new HashMap<Transaction, CompletableFuture<Answer>>();
        sent.keySet().forEach(transfer -> again.put(transfer, newcomer.submit(transfer, TIMEOUT)));
        sent.forEach((transfer, first) -> assertThat(place(again.get(transfer))).isEqualTo(place(first)));
        assertThat(granary.run("balance 11").done().get("balance").asLong()).isEqualTo(OPENING_BALANCE + sent.size());
        start(executors);
        assertThat(network.awaitReady(
                        Stream.concat(orderers.stream(), executors.stream()).toList(), TIMEOUT))
                .isEmpty();
        assertThat(granary.run("audit").done().get("ok").asBoolean()).isTrue();
    }

    /** Each pair of executors is enough for a seal. It is shown its own branch while the other pair is down, so that no block passes between them. */
    @Test
    void rivalTransfersInConflictingFinalizationsAreNotBothSaved(@TempDir Path liarsData) throws IOException {
        List<GranaryClient> clients = List.of(clientOf(0), clientOf(1));
        place(clients.getFirst().submit(transfer(10, 11, 1), TIMEOUT));
        network.kill(orderers);
        var ordering = new ForkingOrdering(verifier, this::signedByAll, loggedChain(), ordersOnlyMember(0));
        Branch first = ordering.branches().getFirst();
        Branch rival = ordering.fork(first, first.tip().height(), ordersOnlyMember(1));
        List<List<NodeId>> pairs = List.of(executors.subList(0, 2), executors.subList(2, 4));
        pairs.getLast().forEach(executor -> ordering.show(executor, rival));
        var failures = new ConcurrentLinkedQueue<Throwable>();
        var answers = new ArrayList<CompletableFuture<Answer>>();

        network.kill(pairs.getLast());
        for (NodeId orderer : orderers) {
            Files.createDirectory(liarsData.resolve("" + orderer.index()));
        }
        List<NodeHost> seats = orderers.stream()
                .map(orderer -> NodeHost.start(
                        identityOf(orderer),
                        liarsData.resolve("" + orderer.index()),
                        (host, _) -> ordering.seat(host),
                        failures::add))
                .toList();
        try {
            for (int side = 0; side < 2; side++) {
                network.kill(pairs.get(1 - side));
                start(pairs.get(side));
                Branch branch = side == 0 ? first : rival;
                int before = branch.orderedBatches();
                answers.add(clients.get(side).submit(transfer(20, 21 + side, OPENING_BALANCE), TIMEOUT));
                await(() -> branch.orderedBatches() > before);
                long height = branch.tip().height() + 5;
                pairs.get(side)
                        .forEach(executor -> await(() -> logEndOf(executor).height() >= height));
            }
            start(executors);
            await(() -> granary.offline("evidence")
                    .done()
                    .findValuesAsString("kind")
                    .contains("fork"));
        } finally {
            seats.forEach(NodeHost::close);
        }

        assertThat(failures).isEmpty();
        assertThat(answers).noneMatch(answer -> answer.getNow(null) instanceof Answer.Saved);
        assertThat(network.status(executors, TIMEOUT))
                .anyMatch(report -> report.metrics().getOrDefault("alarm.fork", 0L) > 0);
        assertThat(granary.offline("status")
                        .done()
                        .get("convicted")
                        .valueStream()
                        .map(JsonNode::asString))
                .allMatch(node -> node.startsWith("ordering:"));

        assertThat(granary.offline("amend --recover --timeout 20")
                        .json(ExitCode.UNKNOWN)
                        .has("epoch"))
                .isFalse();
        granary.offline("amend --recover --force").done();
        assertThat(granary.run("audit").done().get("ok").asBoolean()).isTrue();
    }

    private List<Block> loggedChain() {
        await(() -> executors.stream()
                        .map(executor -> logEndOf(executor).digest())
                        .distinct()
                        .count()
                == 1);
        return LongStream.rangeClosed(1, logEndOf(executors.getFirst()).height())
                .mapToObj(height -> network.operator()
                        .block(executors.getFirst(), height, TIMEOUT)
                        .join()
                        .blocks()
                        .getFirst())
                .toList();
    }

    private BlockHeader logEndOf(NodeId executor) {
        return network.operator().tip(executor, TIMEOUT).join().header();
    }

    /** The first two members have different dispersers. */
    private Growth ordersOnlyMember(int member) {
        List<Principal> lanes = List.of(
                new MemberId(member), network.genesis().disperserOf(member).orElseThrow());
        return new Growth(batch -> lanes.contains(batch.disperser()), 1, 0);
    }

    private CommitteeSignatures signedByAll(Vote vote) {
        var signatures = new TreeMap<Integer, Signature>();
        orderers.forEach(
                orderer -> signatures.put(orderer.index(), identityOf(orderer).sign(vote)));
        return CommitteeSignatures.of(signatures);
    }

    private NodeIdentity identityOf(NodeId node) {
        return new NodeIdentity(node, network.keys().node(node), verifier);
    }

    private void start(List<NodeId> nodes) {
        network.start(nodes, NodeProgram.PRODUCTION);
    }

    private GranaryClient clientOf(int member) {
        return GranaryClient.connect(
                runtime,
                DirectorySource.unstored(verifier),
                member,
                network.keys().memberClient(member));
    }

    private Transaction transfer(long from, long to, long amount) {
        Signer signer = network.keys().account(from);
        TransactionBody body = TransactionBody.transfer(
                network.genesis(),
                TransactionId.at(System.currentTimeMillis(), RandomGenerator.getDefault()),
                signer.publicKey(),
                new Operation.Transfer(from, to, amount),
                Bytes.EMPTY);
        return Transaction.signAlone(network.genesis(), body, signer);
    }

    private static List<Long> place(CompletableFuture<Answer> answer) {
        assertThat(answer.join()).isInstanceOf(Answer.Settled.class);
        Receipt receipt = ((Answer.Saved) answer.join()).receipt();
        return List.of(receipt.height(), (long) receipt.position());
    }

    private void await(BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(System.nanoTime() - deadlineNanos)
                    .as(() -> "time left, with " + network.status())
                    .isNegative();
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(50));
        }
    }
}
