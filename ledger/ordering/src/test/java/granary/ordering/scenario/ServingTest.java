package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.chain.Vote;
import granary.protocol.chain.Vote.Choice;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Principal;
import granary.protocol.genesis.Signed;
import granary.protocol.message.ChainMessage.Blocks;
import granary.protocol.message.ChainMessage.BlocksRequest;
import granary.protocol.message.Message;
import granary.protocol.message.OrderingMessage.Cast;
import granary.protocol.verify.Fault;
import granary.protocol.wire.Wire;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.Observer;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.SimWorld;
import granary.testkit.Slow;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

@Slow
class ServingTest {
    @Test
    void blocksBelowALongRunWithoutFinalizationsAreServedWithABridge() {
        var cluster = new Cluster(new SimWorld(1, new NetworkSize(4, 60, 4)));
        SimNetwork.Rule noFinality = cluster.world
                .links()
                .drop(envelope -> envelope.message() instanceof Cast(var vote)
                        && vote.statement().choice() == Choice.FINALIZE);
        var bridged = new ArrayList<ChainSegment>();
        cluster.world.observe(new Observer() {
            @Override
            public void delivered(SimMessage envelope) {
                if (envelope.message() instanceof Blocks(var segment)
                        && !segment.bridge().isEmpty()) {
                    bridged.add(segment);
                }
            }
        });
        // While nothing is final each lane has only 64 places, and back-pressure lets only light batches through.
        List<Principal> lanes = cluster.world.genesis().lanes();
        cluster.every(
                25,
                () -> cluster.offer(cluster.batches.next(
                        lanes.get(cluster.world.random().nextInt(lanes.size())), BatchHeader.MIN_WEIGHT)));
        cluster.world.runFor(25_000);

        noFinality.lift();
        cluster.awaitProgress();
        cluster.orderer(0).wipe();
        cluster.awaitReady(cluster.orderers());

        cluster.assertHoldsWholeChain(cluster.orderer(0));
        assertThat(bridged).isNotEmpty().allMatch(segment -> segment.encode().length < 1_300_000);
    }

    @Test
    void greedyClientIsHeldToItsBudgetAndOthersAreStillServed() {
        var cluster = new Cluster(new SimWorld(1, new NetworkSize(4, 60, 4)));
        cluster.startLoad();
        cluster.world.runFor(12_000);
        NodeId victim = cluster.orderer(0).id();
        ScriptedMachine greedy = cluster.world.scriptedClient(2);
        for (int millis = 0; millis < 1000; millis++) {
            cluster.world.after(millis, () -> greedy.send(victim, new BlocksRequest(1)));
        }

        assertThat(cluster.waitsOver(1000).getLast()).isLessThan(200);

        assertThat(greedy.received(Blocks.class)).hasSizeBetween(5, 22);
    }

    @Test
    void membersWithManyConnectionsDoNotKeepAnotherMemberFromFollowingTheChain() {
        var cluster = new Cluster(new SimWorld(1, new NetworkSize(4, 60, 4)));
        cluster.startLoad();
        cluster.world.runFor(12_000);
        NodeId victim = cluster.orderer(0).id();
        List<ScriptedMachine> greedy = IntStream.range(0, 64)
                .mapToObj(_ -> cluster.world.scriptedClient(2))
                .toList();
        ScriptedMachine modest = cluster.world.scriptedClient(3);
        cluster.world.runFor(100);
        askWithoutEnd(greedy, victim);
        cluster.world.runFor(500);

        modest.send(victim, new BlocksRequest(1));
        long askedMillis = cluster.world.elapsedMillis();
        cluster.world.runUntil(() -> !modest.received(Blocks.class).isEmpty());

        assertThat(cluster.world.elapsedMillis() - askedMillis).isLessThan(50);
    }

    /** Every answer is encoded on the thread that votes. */
    @Test
    void aThirdOfStorageAskingForTheChainWithoutEndSharesOneRate() {
        var cluster = new Cluster(new SimWorld(1, new NetworkSize(4, 60, 4)));
        cluster.startLoad();
        cluster.world.runFor(12_000);
        List<ScriptedMachine> liars = IntStream.range(40, 60)
                .mapToObj(index -> cluster.world.scripted(NodeId.storage(index)))
                .toList();
        cluster.world.runFor(100);
        askWithoutEnd(liars, cluster.orderer(0).id());
        cluster.world.runFor(1000);
        liars.forEach(ScriptedMachine::forgetReceived);

        cluster.world.runFor(1000);

        assertThat(liars.stream()
                        .mapToInt(liar -> liar.received(Blocks.class).size())
                        .sum())
                .as("segments of a megabyte")
                .isBetween(20, 80);
    }

    private static void askWithoutEnd(List<ScriptedMachine> peers, NodeId orderer) {
        for (ScriptedMachine peer : peers) {
            peer.on(Blocks.class, (_, _) -> peer.send(orderer, new BlocksRequest(1)));
            peer.send(orderer, new BlocksRequest(1));
        }
    }

    @Test
    void ordererSendsAFewHundredKilobytesASecondAtFullSize() {
        var cluster = new Cluster(new SimWorld(1, NetworkSize.FULL));
        var bytes = new LongSummaryStatistics();
        cluster.world.observe(new Observer() {
            @Override
            public void sent(SimProcess from, Collection<? extends Peer> to, Message message) {
                if (from.isIn(Layer.ORDERING)) {
                    bytes.accept((long) to.size() * Wire.encode(message).length);
                }
            }
        });
        cluster.startLoad();

        cluster.world.runFor(3000);

        assertThat(bytes.getSum() / 31 / 3).isLessThan(400_000);
    }

    @Test
    void onlyOrderersMayTakePartInOrdering() {
        var cluster = new Cluster(1, 4);
        // It has given its key to a storage node.
        cluster.orderer(1).markFaulty();
        Signed<Vote> vote = cluster.orderer(1).identity().signed(Vote.toNullify(cluster.view()));

        cluster.holder(1).send(NodeId.ordering(0), new Cast(vote));
        cluster.world.runFor(50);

        assertThat(cluster.orderer(0).monitor().hasBlamed(NodeId.storage(1), Fault.UNEXPECTED_MESSAGE))
                .isTrue();
    }
}
