package granary.localnet;

import granary.client.GranaryClient;
import granary.client.sign.SigningMode;
import granary.client.sign.SigningQueue;
import granary.member.node.NodeConfig;
import granary.member.node.ProductionNode;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import granary.protocol.port.NodeIdentity;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import granary.protocol.verify.Verifier;
import granary.runtime.ClientRuntime;
import granary.runtime.DirectorySource;
import granary.runtime.NodeFiles;
import granary.runtime.NodeHost;
import granary.runtime.NodeProcess;
import granary.runtime.disk.VoteMarkFile;
import java.lang.annotation.Annotation;
import java.lang.invoke.MethodHandles;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The training run for the {@link ClassCache}: a small network in one process, which settles some transfers. */
public final class ClassCacheTraining {
    private static final NetworkPlan PLAN =
            new NetworkPlan(NetworkPlan.Size.SMALL, 1000, 1_000_000, NetworkPlan.Signing.SHARED);
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final int ROUNDS = 16;
    private static final int TRANSFERS_PER_ROUND = 40;
    private static final int TRANSACTION_BYTES = 500;
    private static final int MEMBER = 0;
    private static final long PAYER = 0;

    private ClassCacheTraining() {}

    /** The only argument is an empty folder to work in. */
    public static void main(String[] args) throws IllegalAccessException {
        twice(Path.of(args[0]), ClassCacheTraining::settleSome);
    }

    /** Founds a network in the folder, and does the work in each of two lives of its nodes. */
    public static void twice(Path folder, Consumer<LocalNetwork> work) throws IllegalAccessException {
        // The JVM of 25.0.3 leaves this class out if it finds it unlinked, and then crashes as it assembles the cache.
        MethodHandles.lookup().ensureInitialized(Annotation.class);
        try (var network = LocalNetwork.create(folder, PLAN)) {
            // The second incarnation of each node reads the first one's disk, as after a crash.
            live(network, work);
            live(network, work);
            VoteMarkFile.forget(network.genesis().network());
        }
    }

    private static void live(LocalNetwork network, Consumer<LocalNetwork> work) {
        List<NodeHost> hosts = network.genesis().nodes().stream()
                .map(node -> start(node, new NetworkFolder(network.dir())))
                .toList();
        try {
            work.accept(network);
        } finally {
            hosts.parallelStream().forEach(NodeHost::close);
        }
    }

    private static NodeHost start(NodeId node, NetworkFolder networkFolder) {
        NodeConfig config = NodeConfig.read(networkFolder.founder(node).config());
        NodeFiles files = config.files();
        NodeIdentity identity = files.identity();
        NodeHost host = NodeHost.start(
                identity,
                files.dataDir(),
                // Nobody attacks a training run, so its executors need no heap in reserve.
                ProductionNode.machine(identity, config, Long.MAX_VALUE),
                _ -> Runtime.getRuntime().halt(1));
        host.serveOperator(NodeProcess.usualOperatorAddress(
                identity.genesis().seat(identity.self()).port()));
        return host;
    }

    private static void settleSome(LocalNetwork network) {
        Genesis genesis = network.genesis();
        Signer payer = network.keys().account(PAYER);
        var queue = new SigningQueue(genesis, SigningMode.SHARED, TRANSACTION_BYTES, ForkJoinPool.commonPool());
        var verifier = new Verifier(genesis, Ed25519.SCHEME);
        var random = new SecureRandom();
        try (var runtime = new ClientRuntime(1);
                var client = GranaryClient.connect(
                        runtime,
                        DirectorySource.unstored(verifier),
                        MEMBER,
                        network.keys().memberClient(MEMBER))) {
            for (int round = 0; round < ROUNDS; round++) {
                IntStream.rangeClosed(1, TRANSFERS_PER_ROUND)
                        .mapToObj(payee -> TransactionBody.transfer(
                                genesis,
                                TransactionId.at(System.currentTimeMillis(), random),
                                payer.publicKey(),
                                new Operation.Transfer(PAYER, payee, 1),
                                Bytes.EMPTY))
                        .map(body -> queue.sign(body, payer).thenCompose(signed -> client.submit(signed, TIMEOUT)))
                        .toList()
                        .forEach(CompletableFuture::join);
                client.account(PAYER, TIMEOUT).join();
            }
        }
    }
}
