package granary.testbed.sim.epochs;

import static granary.testbed.sim.epochs.Boundaries.deleteLeavers;
import static granary.testbed.sim.epochs.Boundaries.replayFromGenesis;
import static granary.testbed.sim.epochs.Boundaries.running;
import static granary.testbed.sim.epochs.Boundaries.saveInNewestEpoch;
import static granary.testbed.sim.epochs.Boundaries.thirdOfEachLayer;
import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.Answer;
import granary.protocol.chain.ChainSegment;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.ExecutionMessage;
import granary.protocol.message.MembershipMessage;
import granary.protocol.message.Message;
import granary.protocol.message.OrderingMessage;
import granary.protocol.port.Writes;
import granary.protocol.state.Receipt;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.Observer;
import granary.testbed.sim.SimAmendment;
import granary.testbed.sim.SimDisk;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.ledger.Simulation;
import granary.testbed.sim.ledger.Workload;
import granary.testkit.Slow;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes fail, sleep or fall behind just as an epoch ends. */
class BoundaryFaultTest {
    /** A node fails at each of its first so many writes after the opening block is final. */
    private static final int WRITES_AT_A_BOUNDARY = 8;

    private enum Mishap {
        POWER_CUT,
        WIPE,
        ROLLBACK
    }

    @ParameterizedTest
    @Slow(seconds = 60)
    @EnumSource(Layer.class)
    void aNodeFailsAtEachWriteOfTheBoundary(Layer layer) {
        for (Mishap mishap : Mishap.values()) {
            for (int write = 1; write <= WRITES_AT_A_BOUNDARY; write++) {
                failAt(write, mishap, layer, true);
                failAt(write, mishap, layer, false);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3, 6, 10, 15, 25, 50, 100})
    void everyNodeLosesPowerJustAfterTheOpeningBlockIsFinal(int afterMillis) {
        Simulation ledger = running(afterMillis, NetworkSize.SMALL);
        var workload = new Workload(ledger).start(50);
        SimAmendment amendment = ledger.replacing(thirdOfEachLayer(ledger, 0)).begin();
        List<SimNode> all = Stream.concat(ledger.world().nodes().stream(), amendment.newcomers().stream())
                .toList();
        awaitOpeningBlock(ledger);
        ledger.world().runFor(afterMillis);

        all.forEach(SimNode::cutPower);
        all.forEach(SimNode::start);

        deleteLeavers(ledger, amendment);
        workload.finish();
        replayFromGenesis(ledger);
    }

    @Test
    @Slow
    void anOrdererIsNotReadyWhileTheBoundaryIsStillToFenceItAgain() {
        for (int wipeMillis = 0; wipeMillis < 400; wipeMillis += 20) {
            Simulation ledger = running(wipeMillis, NetworkSize.SMALL);
            SimWorld world = ledger.world();
            var payers = new Payers(ledger, 50);
            SimNetwork.Rule noHandover = world.links()
                    .drop(sent -> sent.message() instanceof MembershipMessage.Notice notice && notice.echo() != null);
            var amendment = new SimAmendment(world);
            world.after(wipeMillis, ledger.ordering().getFirst()::wipe);
            world.after(250, amendment::begin);
            awaitOpeningBlock(ledger);
            world.runFor(200);

            if (ledger.ordering().getFirst().isReady()) {
                ledger.ordering().getLast().replaceDisk(SimDisk.Copy.EMPTY);
            }
            noHandover.lift();

            world.runUntil(amendment::isEnacted);
            ledger.start();
            payers.finish();
            saveInNewestEpoch(ledger);
        }
    }

    /** B941. The checkers fail the run if an honest node is blamed. */
    @Test
    void aLeaverIsNotBlamedForAnAnswerThatItBeganWhileSeated() {
        Simulation ledger = running(3, NetworkSize.SMALL);
        SimWorld world = ledger.world();
        var answers = new LinkedHashMap<Class<?>, Message>();
        world.links().rewrite(sent -> {
            switch (sent.message()) {
                case OrderingMessage.History _, ExecutionMessage.Attested _ ->
                    answers.put(sent.message().getClass(), sent.message());
                default -> {}
            }
            return sent.message();
        });
        world.runFor(3000);
        List<SimNode> leavers = ledger.replacing(List.of(NodeId.ordering(0), NodeId.execution(0)))
                .enact()
                .leavers();
        world.runUntil(() -> leavers.stream().allMatch(leaver -> leaver.epoch().number() == 1));

        for (SimNode leaver : leavers) {
            boolean orders = leaver.isIn(Layer.ORDERING);
            Message late = Objects.requireNonNull(
                    answers.get(orders ? OrderingMessage.History.class : ExecutionMessage.Attested.class));
            world.links()
                    .inject(new SimMessage(
                            leaver, world.node(new NodeId(leaver.id().layer(), 1)), late));
        }

        assertThat(saveInNewestEpoch(ledger).receipt().seal().epoch()).isEqualTo(1);
    }

    @Test
    void oneNodeOfEachLayerSleepsThroughFiveEpochs() {
        Simulation ledger = running(3, NetworkSize.SMALL);
        SimWorld world = ledger.world();
        List<SimNode> sleepers =
                thirdOfEachLayer(ledger, 3).stream().map(world::node).toList();
        sleepers.forEach(SimNode::crash);
        for (int epoch = 0; epoch < 5; epoch++) {
            deleteLeavers(
                    ledger,
                    ledger.replacing(thirdOfEachLayer(ledger, epoch % 2)).enact());
            saveInNewestEpoch(ledger);
        }

        sleepers.forEach(SimNode::start);
        world.runUntil(() -> sleepers.stream().allMatch(node -> node.epoch().number() == 5));
        ledger.awaitReady();

        thirdOfEachLayer(ledger, 2).forEach(seat -> world.node(seat).crash());
        assertThat(saveInNewestEpoch(ledger).receipt().seal().epoch()).isEqualTo(5);
    }

    @Test
    void noEpochBeginsUntilEnoughOfTheOldExecutorsHaveLoggedItsOpeningBlock() {
        Simulation ledger = running(4, NetworkSize.SMALL);
        SimAmendment amendment =
                ledger.replacing(ledger.world().epoch().execution().nodes()).begin();
        List<SimNode> down = ledger.execution().subList(0, 2);
        awaitOpeningBlock(ledger);
        down.forEach(SimNode::cutPower);

        assertThat(ledger.world().reaches(amendment::isEnacted, 5000)).isFalse();

        down.getFirst().start();
        ledger.world().runUntil(amendment::isEnacted);
        saveInNewestEpoch(ledger);
    }

    @Test
    void whatTheOldExecutorsNeverSealedIsProvenUnderTheNewEpochsFirstSeal() {
        Simulation ledger = running(5, NetworkSize.SMALL);
        SimWorld world = ledger.world();
        world.links().drop(sent -> sent.epoch() == 0 && sent.message() instanceof ExecutionMessage.Attested);
        CompletableFuture<Answer> answer = ledger.submit(ledger.transfer(0, 1, 5), Simulation.TIMEOUT_MILLIS);
        world.runFor(500);
        assertThat(answer).isNotDone();

        new SimAmendment(world).enact();

        Receipt receipt = ((Answer.Saved) ledger.await(answer)).receipt();
        assertThat(receipt.height()).isLessThan(world.epoch().start().height());
        assertThat(receipt.seal().epoch()).isEqualTo(1);
    }

    @Test
    void newExecutorsTakeTheLastOldBlocksFromTheLeaversIfNoOrdererServesThem() {
        Simulation ledger = running(6, NetworkSize.SMALL);
        SimWorld world = ledger.world();
        SimAmendment amendment =
                ledger.replacing(world.epoch().execution().nodes()).begin();
        awaitOpeningBlock(ledger);
        long openingHeight = ledger.checkers().chain().tip().height();
        world.links()
                .drop(sent -> amendment.newcomers().contains(sent.to())
                        && switch (sent.message()) {
                            case ChainMessage.Blocks(ChainSegment segment) ->
                                segment.blocks().getFirst().height() <= openingHeight;
                            case ChainMessage.Ancestors _ -> sent.from().isIn(Layer.ORDERING);
                            default -> false;
                        });

        deleteLeavers(ledger, amendment);

        saveInNewestEpoch(ledger);
    }

    private static void failAt(int write, Mishap mishap, Layer layer, boolean isNewcomer) {
        Simulation ledger = running(write, NetworkSize.SMALL);
        SimWorld world = ledger.world();
        var workload = new Workload(ledger).start(100);
        SimAmendment amendment = ledger.replacing(List.of(new NodeId(layer, 0))).begin();
        SimNode victim = isNewcomer ? amendment.newcomers().getFirst() : world.node(new NodeId(layer, 1));
        awaitOpeningBlock(ledger);
        SimDisk.Copy backup = victim.disk().copy();
        var writes = new ArrayList<SimNode>();
        world.observe(new Observer() {
            @Override
            public void madeDurable(SimNode node, Writes made) {
                writes.add(node);
            }
        });
        world.runUntil(() -> Collections.frequency(writes, victim) >= write);

        switch (mishap) {
            case POWER_CUT -> victim.cutPower();
            case WIPE -> victim.replaceDisk(SimDisk.Copy.EMPTY);
            case ROLLBACK -> victim.replaceDisk(backup);
        }
        victim.start();

        deleteLeavers(ledger, amendment);
        workload.finish();
        ledger.awaitReady();
        world.node(new NodeId(layer, 2)).crash();
        saveInNewestEpoch(ledger);
    }

    private static void awaitOpeningBlock(Simulation ledger) {
        ledger.world().runUntil(() -> ledger.checkers().chain().tip().epoch() == 1);
    }
}
