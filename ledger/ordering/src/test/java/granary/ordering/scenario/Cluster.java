package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.ordering.OrderingNode;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.chain.LeaderOrder;
import granary.protocol.crypto.Hash;
import granary.protocol.follow.ChainFollower;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Principal;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.ChainMessage.Blocks;
import granary.protocol.message.ChainMessage.BlocksRequest;
import granary.protocol.message.ExecutionMessage.Progress;
import granary.protocol.message.Message;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.Host;
import granary.protocol.port.Machine;
import granary.testbed.byzantine.plan.Tactic;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimAdversary;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.Violation;
import granary.testbed.sim.check.OrderingCheckers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;

/** Real orderers, with puppets for storage and execution, a follower of the chain, and the checkers of ordering. */
final class Cluster {
    final SimWorld world;
    final Batches batches;
    final OrderingCheckers checkers;

    private final SimAdversary adversary;
    private final List<ScriptedMachine> holders;
    private final List<ScriptedMachine> executors;
    private final List<Block> chain = new ArrayList<>();
    private final Map<Hash, Long> offeredMillis = new HashMap<>();
    private final Map<Hash, Long> orderedMillis = new HashMap<>();
    private final List<ChainSegment> segments = new ArrayList<>();
    private final Set<SignedHeader> everOffered = new LinkedHashSet<>();
    private boolean loaded;
    private long executedHeightLimit = Long.MAX_VALUE;

    Cluster(long seed, int orderers) {
        this(new SimWorld(seed, new NetworkSize(orderers, 4, 4)));
    }

    Cluster(SimWorld world) {
        this.world = world;
        batches = new Batches(world);
        checkers = OrderingCheckers.strict(world);
        adversary = new SimAdversary(world);
        for (NodeId id : world.genesis().ordering().nodes()) {
            SimNode node = world.create(id, OrderingNode::new);
            adversary.enlist(node);
            node.start();
        }
        holders =
                world.genesis().storage().nodes().stream().map(world::scripted).toList();
        executors = world.genesis().execution().nodes().stream()
                .map(world::scripted)
                .toList();
        keepReportingProgress();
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
                .mapToLong(node -> node.monitor().metric("view"))
                .max()
                .orElseThrow();
    }

    SimNode leaderOf(long view) {
        var order = new LeaderOrder(world.genesis());
        if (!chain.isEmpty()) {
            order.follow(
                    chain.getLast().header(),
                    view,
                    height -> chain.get((int) height - 1).header());
        }
        if (!order.isSettled(view)) {
            throw new IllegalStateException("the chain has not chosen the leader of view " + view + " yet");
        }
        return world.node(order.leaderOf(view));
    }

    /** The current leader and those that follow it: the worst set to lose at once. */
    List<SimNode> nextLeaders(int count) {
        return LongStream.iterate(view(), view -> view + 1)
                .mapToObj(this::leaderOf)
                .distinct()
                .limit(count)
                .toList();
    }

    /** The orderers tell this lie in collusion, until the rule is lifted. */
    SimNetwork.Rule lie(Tactic tactic, List<SimNode> liars) {
        liars.forEach(liar -> adversary.begin(tactic, liar));
        return () -> liars.forEach(liar -> adversary.end(tactic.lie(), liar));
    }

    List<Block> chain() {
        return chain;
    }

    /** What the follower has verified, which stands for the executors' logs. */
    List<ChainSegment> segments() {
        return segments;
    }

    ScriptedMachine holder(int index) {
        return holders.get(index);
    }

    ScriptedMachine executor(int index) {
        return executors.get(index);
    }

    List<SimNode> honest() {
        return orderers().stream().filter(SimNode::isHonest).toList();
    }

    /** A batch of one of the first four members. The fifth member's lane and the shared lanes are left to the tests. */
    SignedHeader offer() {
        return offer(batches.next(world.random().nextInt(4)));
    }

    SignedHeader offer(SignedHeader batch) {
        return offer(batch, world.genesis().ordering().nodes());
    }

    /** Just a quorum of holders acknowledge it. They are the first in the committee, so the last f are free to lie. */
    SignedHeader offer(SignedHeader batch, List<NodeId> to) {
        everOffered.add(batch);
        offeredMillis.putIfAbsent(batch.header().id(), world.elapsedMillis());
        for (int holder = 0; holder < world.genesis().storage().quorum(); holder++) {
            holder(holder).sendToAll(to, batches.acknowledged(holder, List.of(batch)));
        }
        return batch;
    }

    /** Repeats the progress and the outstanding acknowledgements, as real nodes do for an orderer that has connected. */
    void remind(SimNode orderer) {
        reportProgress();
        List.copyOf(everOffered).stream()
                .filter(batch -> !isOrdered(batch))
                .forEach(batch -> offer(batch, List.of(orderer.id())));
    }

    /** Runs the action now, and again at this interval for ever. */
    void every(long millis, Runnable action) {
        action.run();
        world.after(millis, () -> every(millis, action));
    }

    /** Keeps as many batches of this weight waiting in the lane as a disperser may have under way. */
    void saturate(Principal lane, int weight) {
        var waiting = new ArrayList<SignedHeader>();
        every(20, () -> {
            waiting.removeIf(batch -> isOrdered(batch) || batch.header().expiryMillis() < world.wallMillis());
            while (waiting.size() < StorageMessage.MAX_OFFERED) {
                waiting.add(offer(batches.next(lane, weight)));
            }
        });
    }

    /** The weight that the chain has ordered in this lane. */
    long weightOf(Principal lane) {
        return chain.stream()
                .flatMap(block -> block.batches().stream())
                .filter(batch -> batch.disperser().equals(lane))
                .mapToLong(BatchHeader::weight)
                .sum();
    }

    /** The views up to the last final block that added no block to the chain. */
    long failedViews() {
        return chain.isEmpty() ? 0 : chain.getLast().header().view() - chain.size();
    }

    /** Forty batches a second. */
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

    boolean isOrdered(SignedHeader batch) {
        return orderedMillis.containsKey(batch.header().id());
    }

    /** How long it took, in simulated time. */
    long awaitOrdered(SignedHeader signed) {
        Hash batch = signed.header().id();
        world.runUntil(() -> orderedMillis.containsKey(batch));
        return orderedMillis.get(batch) - offeredMillis.get(batch);
    }

    /** Offers batches until one that is new is ordered, and says how long that took. */
    long awaitProgress() {
        long startMillis = world.elapsedMillis();
        var offered = new ArrayList<SignedHeader>();
        while (offered.stream().noneMatch(this::isOrdered)) {
            if (world.elapsedMillis() - startMillis > world.deadlineMillis()) {
                throw new Violation("nothing is ordered\n" + world.describeNodes());
            }
            offered.add(offer());
            world.runFor(100);
        }
        return world.elapsedMillis() - startMillis;
    }

    /** The waits of the batches offered in the next while, shortest first. Each must be ordered. */
    List<Long> waitsOver(long millis) {
        long fromMillis = world.elapsedMillis();
        world.runFor(millis);
        List<Hash> offered = offeredMillis.keySet().stream()
                .filter(batch -> offeredMillis.get(batch) >= fromMillis)
                .toList();
        world.runUntil(() -> orderedMillis.keySet().containsAll(offered));
        return offered.stream()
                .map(batch -> orderedMillis.get(batch) - offeredMillis.get(batch))
                .sorted()
                .toList();
    }

    void awaitReady(List<SimNode> nodes) {
        for (int waitedMillis = 0;
                waitedMillis < world.deadlineMillis() && !nodes.stream().allMatch(SimNode::isVerified);
                waitedMillis += 20) {
            world.runFor(20);
        }
        world.runUntil(() -> nodes.stream().allMatch(SimNode::isVerified), 0);
    }

    /** Reads, from this node alone, every block that the follower has seen. */
    void assertHoldsWholeChain(SimNode node) {
        List<Block> expected = List.copyOf(chain);
        var served = new ArrayList<Block>();
        ScriptedMachine reader = world.scriptedClient(1).on(Blocks.class, (_, answer) -> {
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

    private void keepReportingProgress() {
        reportProgress();
        world.after(500, this::keepReportingProgress);
    }

    private void reportProgress() {
        var progress = new Progress(Math.min(chain.size(), executedHeightLimit));
        executors.forEach(
                executor -> executor.sendToAll(world.genesis().ordering().nodes(), progress));
    }

    private void onFinal(Block block) {
        chain.add(block);
        block.batches().forEach(batch -> orderedMillis.put(batch.id(), world.elapsedMillis()));
        if (!block.isEmpty()) {
            world.after(0, this::reportProgress);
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
                    segment -> {
                        segments.add(segment.value());
                        segment.value().blocks().forEach(Cluster.this::onFinal);
                    });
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
