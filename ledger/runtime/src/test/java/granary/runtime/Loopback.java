package granary.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Member;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.OpeningAccountsDigest;
import granary.protocol.genesis.Seat;
import granary.protocol.genesis.Timing;
import granary.protocol.membership.Address;
import granary.protocol.membership.Roster;
import granary.protocol.message.OperatorMessage.Status;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.port.NodeMachine;
import granary.protocol.verify.Verifier;
import granary.runtime.disk.BlockingStore;
import granary.runtime.disk.DataFolder;
import granary.runtime.link.ConnectionHook;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A 4/4/4 genesis on free loopback ports, and whichever of its nodes and clients a test starts. */
public final class Loopback implements AutoCloseable {
    public static final Duration TIMEOUT = Duration.ofSeconds(60);

    private static final int BLOCK = 16;
    private static final AtomicInteger NEXT_BLOCK =
            new AtomicInteger(ThreadLocalRandom.current().nextInt(128));

    public final Genesis genesis;
    private final ServerSocket guard = guardFreeBlock();
    private final Path dir;
    private final ClientRuntime clients = new ClientRuntime(1);
    private final List<NodeHost> hosts = new ArrayList<>();
    private OperatorClient operator;

    public Loopback(Path dir) {
        this(dir, UnaryOperator.identity());
    }

    public Loopback(Path dir, UnaryOperator<Genesis> change) {
        this(dir, change, _ -> 0);
    }

    /** @param ownerOf gives the member that has the seat with that index, in each layer */
    public Loopback(Path dir, UnaryOperator<Genesis> change, IntUnaryOperator ownerOf) {
        this.dir = dir;
        var members = List.of(
                new Member("first", member(0).publicKey()),
                new Member("second", member(1).publicKey()));
        var committees = Stream.of(Layer.values())
                .map(layer -> committee(layer, ownerOf))
                .toList();
        genesis = change.apply(
                new Genesis("test", 0, Timing.STANDARD, members, committees, new OpeningAccountsDigest(1, Hash.ZERO)));
    }

    public static Signer key(Object name) {
        return Ed25519.SCHEME.signer(Arrays.copyOf(name.toString().getBytes(StandardCharsets.UTF_8), 32));
    }

    public static Signer member(int member) {
        return key("member " + member);
    }

    public static void await(BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(System.nanoTime() - deadlineNanos)
                    .as("the condition came true in time")
                    .isNegative();
            LockSupport.parkNanos(10_000_000);
        }
    }

    public Path dataDir(NodeId node) {
        return dir.resolve(node.layer() + "-" + node.index());
    }

    public NodeIdentity identity(NodeId node) {
        return new NodeIdentity(node, key(node), new Verifier(genesis, Ed25519.SCHEME));
    }

    public static Roster rosterOf(Genesis genesis) {
        return new Roster(DirectorySource.of(genesis).directory(), member(0).publicKey());
    }

    public Node start(NodeId node) {
        return start(node, dataDir(node), DataFolder::open);
    }

    public Node start(NodeId node, Path dataDir, Function<DataFolder, BlockingStore> opener) {
        return start(identity(node), DirectorySource.of(genesis), dataDir, opener);
    }

    /** One of three ports that genesis gives to no node. */
    public int sparePort(int index) {
        return guard.getLocalPort() + 13 + index;
    }

    /** The node listens at its address in the directory. */
    public Node start(
            NodeIdentity identity, DirectorySource source, Path dataDir, Function<DataFolder, BlockingStore> opener) {
        Address address =
                source.directory().addressOf(identity.signer().publicKey()).orElseThrow();
        return start(identity, source, dataDir, opener, address);
    }

    /** The node listens at a port that is not the one in genesis. */
    public Node startAt(NodeId node, int port) {
        return start(
                identity(node),
                DirectorySource.of(genesis),
                dataDir(node),
                DataFolder::open,
                new Address("127.0.0.1", port));
    }

    private Node start(
            NodeIdentity identity,
            DirectorySource source,
            Path dataDir,
            Function<DataFolder, BlockingStore> opener,
            Address address) {
        var incarnations = new LinkedBlockingQueue<Probe>();
        var failure = new CompletableFuture<Throwable>();
        BiFunction<Host, Disk, NodeMachine> factory = (host, disk) -> new Probe(host, disk, incarnations::add);
        NodeHost host = NodeHost.start(
                identity,
                source,
                dataDir,
                new InetSocketAddress(address.host(), address.port()),
                ConnectionHook.NONE,
                opener,
                factory,
                failure::complete);
        hosts.add(host);
        return new Node(host, incarnations, failure);
    }

    public Probe client(Genesis believed, Signer key, NodeId dialed) {
        return client(DirectorySource.of(believed), key, dialed);
    }

    public Probe client(DirectorySource believed, Signer key, NodeId dialed) {
        var incarnations = new LinkedBlockingQueue<Probe>();
        clients.host(believed, key, dialed::equals, host -> new Probe(host, null, incarnations::add));
        return Probe.next(incarnations);
    }

    /** Returns once the link is up. */
    public Probe client(int member, NodeId dialed) {
        Probe client = client(genesis, member(member), dialed);
        client.nextConnected();
        return client;
    }

    public OperatorClient operator() {
        if (operator == null) {
            operator = OperatorClient.connect(clients, genesis, member(1));
        }
        return operator;
    }

    public Status status(NodeId node) {
        return operator().status(node, TIMEOUT).join();
    }

    public long metric(NodeId node, String name) {
        return status(node).metrics().getOrDefault(name, 0L);
    }

    public Socket socketTo(NodeId node) throws IOException {
        var socket = new Socket(genesis.seat(node).host(), genesis.seat(node).port());
        socket.setSoTimeout((int) TIMEOUT.toMillis());
        return socket;
    }

    @Override
    public void close() {
        clients.close();
        hosts.forEach(NodeHost::close);
        try {
            guard.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public record Node(NodeHost host, BlockingQueue<Probe> incarnations, CompletableFuture<Throwable> failure) {
        public Probe nextIncarnation() {
            return Probe.next(incarnations);
        }
    }

    private Committee committee(Layer layer, IntUnaryOperator ownerOf) {
        int firstPort = guard.getLocalPort() + 1 + 4 * layer.ordinal();
        return new Committee(
                layer,
                IntStream.range(0, 4)
                        .mapToObj(index -> new Seat(
                                ownerOf.applyAsInt(index),
                                key(new NodeId(layer, index)).publicKey(),
                                "127.0.0.1",
                                firstPort + index))
                        .toList());
    }

    /**
     * Whoever listens on the first port of a block owns the block, so tests in other JVMs keep off it. The blocks lie
     * below the ports of local networks and of outgoing connections, so that neither takes one meanwhile.
     */
    private static ServerSocket guardFreeBlock() {
        while (true) {
            int first = 2048 + NEXT_BLOCK.incrementAndGet() * BLOCK % 2048;
            try {
                var guard = listen(first);
                try {
                    for (int port = first + 1; port < first + BLOCK; port++) {
                        listen(port).close();
                    }
                    return guard;
                } catch (IOException inUse) {
                    guard.close();
                }
            } catch (IOException guarded) {
                continue;
            }
        }
    }

    private static ServerSocket listen(int port) throws IOException {
        return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
    }
}
