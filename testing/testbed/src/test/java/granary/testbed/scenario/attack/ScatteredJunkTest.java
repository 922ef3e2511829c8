package granary.testbed.scenario.attack;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.submit.LanePace;
import granary.ordering.OrderingNode;
import granary.protocol.batch.BatchCode;
import granary.protocol.certificate.Acknowledgement;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.follow.ChainFollower;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Timing;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.ExecutionMessage.Progress;
import granary.protocol.message.StorageMessage.Acknowledged;
import granary.protocol.message.StorageMessage.Store;
import granary.storage.StorageNode;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testkit.Slow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Real orderers and forty real holders, on a ledger where one honest member sends. In the ticks of its batches, lying lanes
 * send each holder different junk. In all ticks, fourteen others send thin batches to twenty of the holders. The twenty
 * lying holders sign for those apart, and pad their acknowledgements just enough to fill every block.
 */
@Slow(seconds = 150)
class ScatteredJunkTest {
    private static final int MEMBERS = 45;
    private static final int FIRST_LIAR = 40;
    private static final int HONEST = 0;
    private static final int FILLERS = 14;
    private static final int SCATTERERS = 14;
    private static final int PADDING = 2;
    private static final int BATCHES = 15;
    private static final int CROWDED_TICKS = 12;
    private static final int LINK_MILLIS = 20;
    private static final int SLOWER_LINK_MILLIS = 45;
    private static final int TICK_MILLIS = 100;

    /** What the bound allows from the cut to the final block when no leader is faulty, which is 2T + 5δ. */
    private static final long LIMIT_MILLIS = 450;

    /** The bound on the wait in a member's own lane before execution, with no faulty leader. */
    private static final long OWN_LANE_MILLIS = 1000;

    /** The same with execution's share. */
    private static final long BOUND_MILLIS = 1520;

    private final SimWorld world = new SimWorld(
            1, new TestGenesis(new NetworkSize(7, 60, 4), Timing.STANDARD, Capacity.standard(MEMBERS, 60)));
    private final List<NodeId> orderers = world.genesis().ordering().nodes();
    private final BatchCode code = world.keys().verifier().batches().code();
    private final BatchCode.Coded contents = code.encode(new byte[200]);
    private final List<ScriptedMachine> members =
            IntStream.range(0, MEMBERS).mapToObj(world::scriptedClient).toList();
    private final List<ScriptedMachine> lyingHolders = IntStream.range(FIRST_LIAR, 60)
            .mapToObj(holder -> world.scripted(NodeId.storage(holder)))
            .toList();
    private final List<ScriptedMachine> executors =
            world.genesis().execution().nodes().stream().map(world::scripted).toList();
    private final Map<Hash, Long> cutMillis = new HashMap<>();
    private final Map<Hash, Long> orderedMillis = new HashMap<>();
    private long made;

    /** Batches that share the tick make the honest one seem cheap, although its signatures still need half a certificate. */
    @ParameterizedTest(name = "{0} other lanes share the tick")
    @ValueSource(ints = {0, 12})
    void honestBatchesAreOrderedWithinTheBound(int sharers) {
        startLedger();
        for (int tick = -10; tick < 2 * BATCHES + 10 && (tick < 2 * BATCHES || !allAreOrdered()); tick++) {
            IntStream.rangeClosed(1, FILLERS).forEach(lane -> fill(lane, PADDING));
            if (tick >= 0 && tick < 2 * BATCHES && tick % 2 == 0) {
                cutMillis.put(disperse(HONEST, 0, FIRST_LIAR).header().id(), world.elapsedMillis());
                int firstSharer = FILLERS + 1 + SCATTERERS;
                IntStream.range(FILLERS + 1, firstSharer).forEach(this::scatter);
                IntStream.range(firstSharer, firstSharer + sharers).forEach(lane -> disperse(lane, 0, FIRST_LIAR));
            }
            world.runFor(TICK_MILLIS);
        }

        assertThat(allAreOrdered()).as("whether the honest batches are ordered").isTrue();
        assertThat(cutMillis.keySet().stream().map(batch -> orderedMillis.get(batch) - cutMillis.get(batch)))
                .allMatch(waitMillis -> waitMillis <= LIMIT_MILLIS);
    }

    /** In the ticks between, every other lane has batches that need the lying holders, and so stay dear. */
    @Test
    void theyAreWhileEveryLaneWantsTurnsToBeSignedAlone() {
        startLedger();
        for (int tick = -10; tick < CROWDED_TICKS + 20 && (tick < CROWDED_TICKS || !allAreOrdered()); tick++) {
            IntStream.rangeClosed(1, FILLERS).forEach(lane -> fill(lane, PADDING));
            if (tick % 2 != 0) {
                int half = Math.floorMod(tick, 4) / 2;
                IntStream.range(1, MEMBERS).filter(lane -> lane % 2 == half).forEach(lane -> fill(lane, 3 * PADDING));
            } else if (tick >= 0 && tick < CROWDED_TICKS) {
                cutMillis.put(disperse(HONEST, 0, FIRST_LIAR).header().id(), world.elapsedMillis());
                IntStream.rangeClosed(FILLERS + 1, FILLERS + SCATTERERS).forEach(this::scatter);
            }
            world.runFor(TICK_MILLIS);
        }

        assertThat(allAreOrdered()).as("whether the honest batches are ordered").isTrue();
        assertThat(cutMillis.keySet().stream().map(batch -> orderedMillis.get(batch) - cutMillis.get(batch)))
                .allMatch(waitMillis -> waitMillis <= OWN_LANE_MILLIS);
    }

    @Test
    void aLaneOfTwoProcessesIsOrderedWithinTheBoundWhileAllOthersFillTheBlocks() {
        startLedger();
        world.links().delay(envelope -> envelope.from() == envelope.to() ? 0 : LINK_MILLIS);

        sendFromTwoProcesses(30, world.elapsedMillis());
    }

    @Test
    void soIsALaneOfThreeReplicas() {
        sendFromThreeReplicas(LINK_MILLIS, 0, BOUND_MILLIS);
    }

    @Test
    void soIsALaneOfThreeReplicasTwoTicksApartOnSlowerLinks() {
        sendFromThreeReplicas(SLOWER_LINK_MILLIS, 2, BOUND_MILLIS);
    }

    @Test
    void soIsALaneOfThreeReplicasOnSlowerLinks() {
        // The waits lie close to the bound, so whether one case exceeds it depends on the draws.
        for (int linkMillis : new int[] {50, SLOWER_LINK_MILLIS}) {
            for (int ticksToTheLast : new int[] {0, 2}) {
                new ScatteredJunkTest().sendFromThreeReplicas(linkMillis, ticksToTheLast, BOUND_MILLIS);
            }
        }
    }

    /** A lane that is once taken for a flood stays so, and waits over ten seconds. */
    @Test
    void threeReplicasOnSlowerLinksAreNotTakenForAFlood() {
        sendFromThreeReplicas(SLOWER_LINK_MILLIS, 0, 2 * BOUND_MILLIS);
    }

    /** Only the batches that are cut a second or more after the stall count. */
    @Test
    void soItIsAfterOrderingHasStalled() {
        startLedger();
        long stallMillis = world.elapsedMillis() + 2000;
        long resumeMillis = stallMillis + 2000;
        world.links().delay(envelope -> {
            boolean ordering =
                    envelope.from().isIn(Layer.ORDERING) && envelope.to().isIn(Layer.ORDERING);
            long heldMillis = ordering && world.elapsedMillis() >= stallMillis
                    ? Math.max(0, resumeMillis - world.elapsedMillis())
                    : 0;
            return envelope.from() == envelope.to() ? 0 : LINK_MILLIS + heldMillis;
        });

        sendFromTwoProcesses(55, resumeMillis + 1000);
    }

    private void sendFromThreeReplicas(int linkMillis, int ticksToTheLast, long limitMillis) {
        startLedger();
        world.links().delay(envelope -> envelope.from() == envelope.to() ? 0 : linkMillis);

        sendFromProcesses(new long[] {0, 0, ticksToTheLast}, 100, world.elapsedMillis(), limitMillis);
    }

    private void sendFromTwoProcesses(int ticks, long countedFromMillis) {
        sendFromProcesses(new long[2], ticks, countedFromMillis, BOUND_MILLIS);
    }

    /** No junk is scattered. Each process first cuts at its tick, and then at a client's pace. */
    private void sendFromProcesses(long[] nextTicks, int ticks, long countedFromMillis, long limitMillis) {
        List<List<Hash>> cutBy = Stream.<List<Hash>>generate(ArrayList::new)
                .limit(nextTicks.length)
                .toList();
        for (int tick = -10; tick < ticks || !allAreOrdered(); tick++) {
            IntStream.rangeClosed(1, FILLERS).forEach(lane -> fill(lane, PADDING));
            if (tick % 2 != 0) {
                int half = Math.floorMod(tick, 4) / 2;
                IntStream.range(1, MEMBERS).filter(lane -> lane % 2 == half).forEach(lane -> fill(lane, 3 * PADDING));
            }
            for (int process = 0; process < cutBy.size(); process++) {
                if (tick >= nextTicks[process] && tick < ticks && !holdsBack(cutBy, process)) {
                    Hash batch = disperse(HONEST, 0, FIRST_LIAR).header().id();
                    cutMillis.put(batch, world.elapsedMillis());
                    cutBy.get(process).add(batch);
                    nextTicks[process] = tick + 2L * LanePace.periods(cutBy.size(), underWay(cutBy.get(process)));
                }
            }
            world.runFor(TICK_MILLIS);

            assertThat(longestWaitMillis(countedFromMillis))
                    .as("the longest wait of %s processes", cutBy.size() == 2 ? "two" : "three")
                    .isLessThanOrEqualTo(limitMillis);
        }
    }

    private boolean holdsBack(List<List<Hash>> cutBy, int process) {
        List<Hash> own = cutBy.get(process);
        return !own.isEmpty()
                && LanePace.holdsBack(
                        cutBy.size(),
                        underWay(own),
                        world.elapsedMillis() - cutMillis.get(own.getLast()),
                        Timing.STANDARD);
    }

    private int underWay(List<Hash> batches) {
        return (int) batches.stream()
                .filter(each -> !orderedMillis.containsKey(each))
                .count();
    }

    private long longestWaitMillis(long countedFromMillis) {
        return cutMillis.entrySet().stream()
                .filter(cut -> cut.getValue() >= countedFromMillis)
                .mapToLong(cut -> orderedMillis.getOrDefault(cut.getKey(), world.elapsedMillis()) - cut.getValue())
                .max()
                .orElse(0);
    }

    private boolean allAreOrdered() {
        return orderedMillis.keySet().containsAll(cutMillis.keySet());
    }

    /** Returns at the start of a tick. */
    private void startLedger() {
        var nodes = new ArrayList<SimNode>();
        orderers.forEach(orderer -> nodes.add(world.start(orderer, OrderingNode::new)));
        IntStream.range(0, FIRST_LIAR)
                .forEach(holder -> nodes.add(world.start(NodeId.storage(holder), StorageNode::new)));
        ScriptedMachine reader = executors.getFirst();
        world.runFor(10);
        var follower = new ChainFollower(
                world.keys().verifier(),
                reader.host(),
                ChainFollower.Pace.LIVE,
                BlockHeader.first(world.genesis()),
                segment -> segment.value().blocks().forEach(this::onFinal));
        reader.on(ChainMessage.class, (orderer, message) -> follower.receive((NodeId) orderer, message));
        follower.start();
        world.pollUntil(() -> "nodes to be ready", () -> nodes.stream().allMatch(SimNode::isReady));
        world.runFor(2000 + Math.floorMod(-world.wallMillis(), TICK_MILLIS));
    }

    private void onFinal(Block block) {
        block.batches().forEach(batch -> orderedMillis.put(batch.id(), world.elapsedMillis()));
        executors.forEach(executor ->
                executor.sendToAll(orderers, new Progress(block.header().height())));
    }

    private void scatter(int lane) {
        IntStream.range(0, FIRST_LIAR).forEach(holder -> disperse(lane, holder, holder + 1));
    }

    private void fill(int lane, int padding) {
        SignedHeader thin = disperse(lane, 0, FIRST_LIAR / 2);
        for (int holder = FIRST_LIAR; holder < 60; holder++) {
            List<SignedHeader> named = Stream.concat(
                            Stream.of(thin),
                            Stream.generate(() -> cut(MEMBERS - 1, -60_000)).limit(padding))
                    .toList();
            var signature = world.keys()
                    .identity(NodeId.storage(holder))
                    .sign(Acknowledgement.held(
                            named.stream().map(signed -> signed.header().id()).toList()));
            lyingHolders
                    .get(holder - FIRST_LIAR)
                    .sendToAll(orderers, new Acknowledged(new Acknowledgement(named, holder, signature)));
        }
    }

    private SignedHeader disperse(int lane, int firstHolder, int endHolder) {
        SignedHeader signed = cut(lane, 0);
        for (int holder = firstHolder; holder < endHolder; holder++) {
            var store = new Store(
                    signed,
                    contents.pieces().get(code.pieceOf(holder, signed.header().id())));
            members.get(lane).send(NodeId.storage(holder), store);
        }
        return signed;
    }

    /** Batches of one lane and tick differ only in their expiry. */
    private SignedHeader cut(int lane, long shiftMillis) {
        long millis = world.wallMillis() + shiftMillis;
        long expiryMillis = millis + world.genesis().timing().batchLifetimeMillis() - made++ % 10_000;
        var header = new BatchHeader(
                new MemberId(lane), contents.batch().length(), 1, contents.root(), millis, expiryMillis);
        return new SignedHeader(
                header,
                world.keys().memberSigner(lane).sign(world.genesis().bytesToSign(SignedHeader.cut(header.id()))));
    }
}
