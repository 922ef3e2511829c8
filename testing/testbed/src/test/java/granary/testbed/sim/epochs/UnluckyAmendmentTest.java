package granary.testbed.sim.epochs;

import static granary.testbed.sim.epochs.Boundaries.deleteLeavers;
import static granary.testbed.sim.epochs.Boundaries.everySeat;
import static granary.testbed.sim.epochs.Boundaries.replayFromGenesis;
import static granary.testbed.sim.epochs.Boundaries.running;
import static granary.testbed.sim.epochs.Boundaries.thirdOfEachLayer;
import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Role;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimAmendment;
import granary.testbed.sim.SimDisk;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimRecovery;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.ledger.Simulation;
import granary.testkit.Slow;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What the chaos runs leave out: rival amendments, and faults of newcomers and of leavers. Each seed draws other moments. */
@Slow(seconds = 40)
class UnluckyAmendmentTest {
    static IntStream seeds() {
        return IntStream.rangeClosed(1, 3);
    }

    @Test
    void oneOfTwoRivalsIsEnactedHoweverLateTheSecondComes() {
        Simulation rehearsal = running(1, NetworkSize.SMALL);
        var _ = new Payers(rehearsal, 50);
        long beganMillis = rehearsal.world().elapsedMillis();
        rivalsOn(rehearsal).getFirst().begin();
        rehearsal.world().runUntil(() -> rehearsal.checkers().chain().tip().epoch() == 1);
        long finalMillis = rehearsal.world().elapsedMillis() - beganMillis;

        List<Boolean> firstWon = LongStream.of(64, 32, 24, 16, 8, 2)
                .mapToObj(earlyMillis -> firstWinsIfRivalComesAfter(finalMillis - earlyMillis))
                .toList();

        assertThat(firstWon).contains(false, true);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyNewcomerIsDownAtTheHandoverAndOneLeaverOfEachLayerIsLost(int seed) {
        Simulation ledger = running(seed, NetworkSize.SMALL);
        SimWorld world = ledger.world();
        var payers = new Payers(ledger, 50);
        List<SimNode> lost =
                thirdOfEachLayer(ledger, seed).stream().map(world::node).toList();
        SimAmendment amendment = ledger.replacing(everySeat(ledger)).begin();
        world.runUntil(() -> ledger.checkers().chain().tip().epoch() == 1);
        amendment.newcomers().forEach(SimNode::cutPower);
        lost.forEach(node -> node.replaceDisk(SimDisk.Copy.EMPTY));
        world.runFor(world.random().nextInt(1000));
        var others = new ArrayList<>(amendment.leavers());
        others.removeAll(lost);
        others.forEach(SimNode::cutPower);

        amendment.newcomers().forEach(SimNode::start);
        world.runFor(world.random().nextInt(2000));
        others.forEach(SimNode::start);

        deleteAsTheyRetire(world, others);
        world.runUntil(others::isEmpty);
        payers.finish();
        replayFromGenesis(ledger);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void leaversThatAreStillNeededOutlastTwoRecoveries(int seed) {
        Simulation ledger = running(seed, NetworkSize.SMALL);
        ledger.checkers().chain().allowRecoveries();
        SimWorld world = ledger.world();
        SimAmendment amendment = ledger.replacing(everySeat(ledger)).begin();
        do {
            var _ = ledger.submit(ledger.transfer(0, 1, 1), Simulation.TIMEOUT_MILLIS);
        } while (!world.reaches(() -> ledger.checkers().chain().tip().epoch() == 1, 20));
        List<SimNode> oldHolders = amendment.leavers().stream()
                .filter(node -> node.isIn(Layer.STORAGE))
                .toList();
        oldHolders.forEach(SimNode::cutPower);
        world.runUntil(() ->
                amendment.newcomers().stream().allMatch(node -> node.epoch().number() == 1));

        for (int recoveries = 0; recoveries < 2; recoveries++) {
            ledger.ordering().forEach(SimNode::wipe);
            new SimRecovery(world, 1).carryOut(false);
        }
        oldHolders.forEach(SimNode::start);

        deleteLeavers(ledger, amendment);
        replayFromGenesis(ledger);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyNodeIsReplacedThreeTimesWithoutAPause(int seed) {
        Simulation ledger = running(seed, NetworkSize.SMALL);
        SimWorld world = ledger.world();
        var payers = new Payers(ledger, 50);
        var leavers = new ArrayList<SimNode>();
        deleteAsTheyRetire(world, leavers);

        for (int epoch = 1; epoch <= 3; epoch++) {
            leavers.addAll(ledger.replacing(everySeat(ledger)).enact().leavers());
            world.runFor(100);
        }

        world.runUntil(leavers::isEmpty);
        thirdOfEachLayer(ledger, seed).forEach(seat -> world.node(seat).wipe());
        payers.finish();
        ledger.awaitReady();
        replayFromGenesis(ledger);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void wholeMachinesGoBackTwoEpochsWithTheirDirectories(int seed) {
        Simulation ledger = running(seed, NetworkSize.SMALL);
        SimWorld world = ledger.world();
        var payers = new Payers(ledger, 50);
        SimNode node = world.nodes(Layer.values()[seed % 3]).getLast();
        SimAmendment first = ledger.replacing(thirdOfEachLayer(ledger, 0)).begin();
        world.runFor(world.random().nextInt(1500));
        SimNode.Snapshot old = node.snapshot();
        world.runUntil(first::isEnacted);
        deleteLeavers(ledger, first);
        deleteLeavers(ledger, ledger.replacing(thirdOfEachLayer(ledger, 1)).enact());

        node.rollBack(old);

        ledger.awaitReady();
        assertThat(node.epoch().number()).isEqualTo(2);
        world.nodes(node.id().layer()).getFirst().wipe();
        payers.finish();
        ledger.awaitReady();
        replayFromGenesis(ledger);
    }

    private static boolean firstWinsIfRivalComesAfter(long millis) {
        Simulation ledger = running(1, NetworkSize.SMALL);
        SimWorld world = ledger.world();
        var payers = new Payers(ledger, 50);
        List<SimAmendment> rivals = rivalsOn(ledger);
        rivals.getFirst().begin();
        world.runFor(millis);

        rivals.getLast().begin();
        world.runUntil(() -> world.epoch().number() == 1);

        List<SimAmendment> winnerFirst = rivals.getFirst().isEnacted() ? rivals : rivals.reversed();
        winnerFirst.getLast().newcomers().forEach(SimNode::crash);
        deleteLeavers(ledger, winnerFirst.getFirst());
        payers.finish();
        replayFromGenesis(ledger);
        return rivals.getFirst().isEnacted();
    }

    /** The second has the later deadline. */
    private static List<SimAmendment> rivalsOn(Simulation ledger) {
        return List.of(
                ledger.replacing(everySeat(ledger)).lapsingAfter(60_000),
                ledger.replacing(thirdOfEachLayer(ledger, 0)).lapsingAfter(70_000));
    }

    private static void deleteAsTheyRetire(SimWorld world, List<SimNode> leavers) {
        for (SimNode leaver : List.copyOf(leavers)) {
            if (leaver.role() == Role.RETIRED) {
                leavers.remove(leaver);
                leaver.replaceDisk(SimDisk.Copy.EMPTY);
            }
        }
        world.after(1, () -> deleteAsTheyRetire(world, leavers));
    }
}
