package granary.testbed.scenario.ordering;

import static org.assertj.core.api.Assertions.assertThat;

import granary.ordering.OrderingNode;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.follow.ChainFollower;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.ChainMessage.Blocks;
import granary.protocol.message.ChainMessage.BlocksRequest;
import granary.protocol.message.ExecutionMessage.Progress;
import granary.protocol.message.Message;
import granary.protocol.message.StorageMessage.Available;
import granary.protocol.port.Host;
import granary.protocol.port.Machine;
import granary.testbed.sim.Puppet;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.Size;
import granary.testbed.sim.Violation;
import granary.testbed.sim.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Real orderers, with puppets for storage and execution, and a follower that checks the chain as it grows. */
final class Cluster {
    static final long SOON_MILLIS = 20_000;

    final World world;
    final Batches batches;
    final Referee referee;

    private final List<Puppet> dispersers;
    private final List<Block> chain = new ArrayList<>();
    private final Map<Hash, Long> offeredMillis = new HashMap<>();
    private final Map<Hash, Long> orderedMillis = new HashMap<>();
    private boolean loaded;
    private long executedHeightLimit = Long.MAX_VALUE;

    Cluster(long seed, int orderers) {
        this(new World(seed, new Size(orderers, 4, 4)));
    }

    Cluster(World world) {
        this.world = world;
        batches = new Batches(world);
        referee = new Referee(world);
        world.observe(referee);
        world.genesis().ordering().nodes().forEach(id -> world.start(id, OrderingNode::new));
        dispersers = IntStream.range(0, 4)
                .mapToObj(index -> world.puppet(NodeId.storage(index)))
                .toList();
        world.genesis().execution().nodes().stream()
                .limit(world.genesis().execution().quorum())
                .forEach(id -> reportProgress(world.puppet(id)));
        world.startClient(0, Follower::new);
        awaitReady(orderers());
    }

    List<SimNode> orderers() {
        return world.nodes(Layer.ORDERING);
    }

    SimNode orderer(int index) {
        return world.node(NodeId.ordering(index));
    }

    long view() {
        return orderers().stream()
                .filter(SimNode::isHonest)
                .mapToLong(node -> node.monitor().figure("view"))
                .max()
                .orElseThrow();
    }

    SimNode leaderOf(long view) {
        int size = orderers().size();
        return world.node(world.genesis().leadersOfLap(view / size).get((int) (view % size)));
    }

    /** The current leader and those that follow it: the worst set to lose at once. */
    List<SimNode> nextLeaders(int count) {
        return LongStream.iterate(view(), view -> view + 1)
                .mapToObj(this::leaderOf)
                .distinct()
                .limit(count)
                .toList();
    }

    List<Block> chain() {
        return chain;
    }

    Puppet disperser(int index) {
        return dispersers.get(index);
    }

    AvailabilityCertificate offer() {
        return offer(
                batches.next(world.random().nextInt(3)),
                world.genesis().ordering().nodes());
    }

    AvailabilityCertificate offer(AvailabilityCertificate certificate, List<NodeId> to) {
        offeredMillis.putIfAbsent(certificate.batch(), world.elapsedMillis());
        disperser(certificate.header().disperser()).sendToAll(to, new Available(certificate));
        return certificate;
    }

    /** Forty certificates a second. */
    void startLoad() {
        loaded = true;
        offerWhileLoaded();
    }

    void stopLoad() {
        loaded = false;
    }

    void stallExecutionAt(long height) {
        executedHeightLimit = height;
    }

    boolean isOrdered(AvailabilityCertificate certificate) {
        return orderedMillis.containsKey(certificate.batch());
    }

    /** How long it took, in simulated time. */
    long awaitOrdered(AvailabilityCertificate certificate) {
        Hash batch = certificate.batch();
        world.runUntil(() -> orderedMillis.containsKey(batch), SOON_MILLIS);
        return orderedMillis.get(batch) - offeredMillis.get(batch);
    }

    /** Offers certificates until one that is new is ordered, and says how long that took. */
    long awaitProgress() {
        long startMillis = world.elapsedMillis();
        var offered = new ArrayList<AvailabilityCertificate>();
        while (offered.stream().noneMatch(this::isOrdered)) {
            if (world.elapsedMillis() - startMillis > SOON_MILLIS) {
                throw new Violation("nothing is ordered\n" + world.describeNodes());
            }
            offered.add(offer());
            world.runFor(100);
        }
        return world.elapsedMillis() - startMillis;
    }

    /** The waits of the certificates offered in the next while, shortest first. Each must be ordered. */
    List<Long> waitsOver(long millis) {
        long fromMillis = world.elapsedMillis();
        world.runFor(millis);
        List<Hash> offered = offeredMillis.keySet().stream()
                .filter(batch -> offeredMillis.get(batch) >= fromMillis)
                .toList();
        world.runUntil(() -> orderedMillis.keySet().containsAll(offered), SOON_MILLIS);
        return offered.stream()
                .map(batch -> orderedMillis.get(batch) - offeredMillis.get(batch))
                .sorted()
                .toList();
    }

    void awaitReady(List<SimNode> nodes) {
        for (int waitedMillis = 0;
                waitedMillis < SOON_MILLIS && !nodes.stream().allMatch(SimNode::isReady);
                waitedMillis += 20) {
            world.runFor(20);
        }
        world.runUntil(() -> nodes.stream().allMatch(SimNode::isReady), 0);
    }

    /** Reads, from this node alone, every block that the follower has seen. */
    void assertHoldsWholeChain(SimNode node) {
        List<Block> expected = List.copyOf(chain);
        var served = new ArrayList<Block>();
        Puppet reader = world.puppetClient(1).on(Blocks.class, (_, answer) -> {
            BlockHeader last = served.isEmpty()
                    ? BlockHeader.first(world.genesis())
                    : served.getLast().header();
            if (world.keys()
                    .verifier()
                    .ordering()
                    .segment(last, answer.segment())
                    .holds()) {
                served.addAll(answer.segment().blocks());
            }
        });
        for (int tries = 0; served.size() < expected.size() && tries < 200; tries++) {
            reader.send(node.id(), new BlocksRequest(served.size() + 1));
            world.runFor(50);
        }
        reader.process().crash();
        assertThat(served.size()).as("blocks served by %s", node).isGreaterThanOrEqualTo(expected.size());
        assertThat(served.subList(0, expected.size())).isEqualTo(expected);
    }

    private void offerWhileLoaded() {
        if (loaded) {
            offer();
            world.after(world.random().nextInt(1, 50), this::offerWhileLoaded);
        }
    }

    private void reportProgress(Puppet executor) {
        executor.sendToAll(
                world.genesis().ordering().nodes(), new Progress(Math.min(chain.size(), executedHeightLimit)));
        world.after(500, () -> reportProgress(executor));
    }

    private void onFinal(Block block) {
        chain.add(block);
        for (AvailabilityCertificate certificate : block.certificates()) {
            if (!world.keys().verifier().storage().certificate(certificate).holds()
                    || !certificate.header().mayBeOrderedAt(block.header().timeMillis())
                    || orderedMillis.put(certificate.batch(), world.elapsedMillis()) != null) {
                throw new Violation(
                        "block " + block.height() + " orders a batch twice, uncertified or out of its time");
            }
        }
    }

    private final class Follower implements Machine {
        private final ChainFollower follower;

        Follower(Host host) {
            follower = new ChainFollower(
                    world.keys().verifier(),
                    host,
                    ChainFollower.Pace.LIVE,
                    BlockHeader.first(world.genesis()),
                    segment -> segment.value().blocks().forEach(Cluster.this::onFinal));
        }

        @Override
        public void start() {
            follower.start();
        }

        @Override
        public void receive(Peer sender, Message message) {
            follower.receive((NodeId) sender, (ChainMessage) message);
        }
    }
}
