package granary.testbed.sim.epochs;

import static granary.testbed.sim.epochs.Boundaries.PROMISED_WAIT_MILLIS;
import static granary.testbed.sim.epochs.Boundaries.deleteLeavers;
import static granary.testbed.sim.epochs.Boundaries.everySeat;
import static granary.testbed.sim.epochs.Boundaries.replayFromGenesis;
import static granary.testbed.sim.epochs.Boundaries.running;
import static granary.testbed.sim.epochs.Boundaries.saveInNewestEpoch;
import static granary.testbed.sim.epochs.Boundaries.thirdOfEachLayer;
import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.state.Receipt;
import granary.protocol.transaction.Transaction;
import granary.testbed.byzantine.plan.Lie;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimAdversary;
import granary.testbed.sim.SimAmendment;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.ledger.Simulation;
import granary.testbed.sim.ledger.Workload;
import granary.testkit.Slow;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Seats change hands while members go on paying. */
class ReplacementTest {
    @ParameterizedTest
    @EnumSource(Layer.class)
    void oneNodeIsReplacedAndItsSuccessorCarriesTheLayer(Layer layer) {
        Simulation ledger = running(1, NetworkSize.SMALL);
        var payers = new Payers(ledger, 50);

        deleteLeavers(ledger, ledger.replacing(List.of(new NodeId(layer, 0))).enact());

        assertThat(payers.finish()).isLessThan(PROMISED_WAIT_MILLIS);
        ledger.awaitReady();
        ledger.world().node(new NodeId(layer, 1)).crash();
        saveInNewestEpoch(ledger);
    }

    @Test
    @Slow
    void aThirdOfEachFullLayerIsReplacedAtOnceAndNoTransferWaitsLong() {
        Simulation ledger = running(2, NetworkSize.FULL);
        var payers = new Payers(ledger, 20);

        SimAmendment amendment = ledger.replacing(thirdOfEachLayer(ledger, 0)).enact();
        ledger.world().runFor(1000);

        assertThat(payers.finish()).isLessThan(PROMISED_WAIT_MILLIS);
        assertThat(amendment.newcomers()).hasSize(10 + 20 + 4);
        deleteLeavers(ledger, amendment);
        saveInNewestEpoch(ledger);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void everyNodeIsReplacedAtOnce(long seed) {
        Simulation ledger = running(seed, NetworkSize.SMALL);
        var payers = new Payers(ledger, 30);
        ledger.world().runFor(5000);

        deleteLeavers(ledger, ledger.replacing(everySeat(ledger)).enact());

        assertThat(payers.finish()).isLessThan(PROMISED_WAIT_MILLIS);
        replayFromGenesis(ledger);
    }

    @ParameterizedTest
    @Slow(seconds = 60)
    @EnumSource(Lie.class)
    void everyKeyIsReplacedOverSeveralEpochsBesideLiars(Lie lie) {
        Simulation ledger = running(4, NetworkSize.SMALL);
        SimWorld world = ledger.world();
        Transaction first = ledger.transfer(1, 2, 7);
        Receipt before = ledger.save(first).receipt();
        List<SimNode> founders = world.nodes();
        new SimAdversary(world).begin(lie, world.nodes(lie.layer()).getLast());
        var workload = new Workload(ledger).start(100);

        for (int round = 0; round < 4; round++) {
            world.runFor(1000);
            deleteLeavers(
                    ledger, ledger.replacing(thirdOfEachLayer(ledger, round)).enact());
        }

        workload.finish();
        assertThat(world.nodes()).doesNotContainAnyElementsOf(founders);
        replayFromGenesis(ledger);
        Receipt again = ledger.save(first).receipt();
        assertThat(again.proven()).isEqualTo(before.proven());
        assertThat(again.seal().epoch()).isEqualTo(4);
        assertThat(world.verifier().execution().receipt(before).holds()).isTrue();
    }

    @Test
    void holdersAndExecutorsThatStayAreReadyThroughout() {
        Simulation ledger = running(5, NetworkSize.SMALL);
        var payers = new Payers(ledger, 30);
        SimAmendment amendment = ledger.replacing(thirdOfEachLayer(ledger, 0)).begin();
        List<SimNode> staying = ledger.world().nodes().stream()
                .filter(node ->
                        !node.isIn(Layer.ORDERING) && !amendment.leavers().contains(node))
                .toList();

        boolean faltered = ledger.world().reaches(() -> !staying.stream().allMatch(SimNode::isReady), 6000);

        assertThat(faltered).isFalse();
        assertThat(amendment.isEnacted()).isTrue();
        assertThat(payers.finish()).isLessThan(PROMISED_WAIT_MILLIS);
    }

    @Test
    void committeesGrowLoseANodeAndShrink() {
        Simulation ledger = running(6, NetworkSize.SMALL);
        var payers = new Payers(ledger, 50);
        List<NodeId> added = Stream.of(Layer.ORDERING, Layer.EXECUTION)
                .flatMap(layer -> IntStream.range(4, 7).mapToObj(index -> new NodeId(layer, index)))
                .toList();

        ledger.replacing(added).enact();
        saveInNewestEpoch(ledger);
        deleteLeavers(
                ledger,
                new SimAmendment(ledger.world())
                        .expel(NodeId.ordering(5))
                        .expel(NodeId.execution(5))
                        .enact());
        assertThat(saveInNewestEpoch(ledger).receipt().seal().executors().count())
                .isEqualTo(3);
        deleteLeavers(
                ledger,
                new SimAmendment(ledger.world())
                        .shrink(Layer.ORDERING, 4)
                        .shrink(Layer.EXECUTION, 4)
                        .enact());

        assertThat(saveInNewestEpoch(ledger).receipt().seal().executors().count())
                .isEqualTo(2);
        assertThat(payers.finish()).isLessThan(PROMISED_WAIT_MILLIS);
        replayFromGenesis(ledger);
    }
}
