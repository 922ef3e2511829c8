package granary.testbed.sim.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.chain.Block;
import granary.protocol.chain.Vote;
import granary.protocol.genesis.Layer;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.Message;
import granary.protocol.message.OrderingMessage;
import granary.testbed.sim.Observer;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.ledger.Simulation;
import granary.testbed.sim.ledger.Workload;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each subtle liar really does what its name says, and the ledger goes on saving. */
class SubtleFaultTest {
    private final Simulation ledger = Simulation.small(1);
    private final SimWorld world = ledger.world();
    private final Workload workload = new Workload(ledger);
    private final ChaosContext chaos = new ChaosContext(ledger, workload, List.of());
    private final List<SimMessage> fromLiars = new ArrayList<>();

    SubtleFaultTest() {
        world.allowWaitsOf(60_000);
        workload.start(200);
        world.runFor(1_000);
        world.observe(new Observer() {
            @Override
            public void delivered(SimMessage envelope) {
                if (!envelope.from().isHonest() && envelope.to().isHonest()) {
                    fromLiars.add(envelope);
                }
            }
        });
    }

    @Test
    void honestOrderersHearEveryVoteOfALiarButThoseToFinalize() {
        SubtleFault.WITHHELD_FINALIZE_VOTES.strike(chaos);
        world.runFor(100);
        fromLiars.clear();
        world.runFor(3_000);

        assertThat(heard(OrderingMessage.Cast.class))
                .map(cast -> cast.vote().statement().choice())
                .contains(Vote.Choice.NOTARIZE)
                .doesNotContain(Vote.Choice.FINALIZE);
        assertThat(chaos.fired()).containsKey("withheld-finalize-vote");
        assertLedgerGoesOn();
    }

    @Test
    void oneOrdererIsShownATrueFinalizationThatNoHonestOrdererHas() {
        SubtleFault.PRIVATE_FINALIZATIONS.strike(chaos);
        world.runUntil(() -> chaos.fired().containsKey("private-finalization"));
        long honestHeight = ledger.ordering().stream()
                .filter(SimNode::isHonest)
                .mapToLong(SimNode::height)
                .max()
                .orElseThrow();
        world.runUntil(() -> !heard(OrderingMessage.History.class).isEmpty());

        Block shown = heard(OrderingMessage.History.class)
                .getFirst()
                .segment()
                .blocks()
                .getFirst();
        assertThat(shown.height()).isGreaterThan(honestHeight);
        assertThat(ledger.checkers().chain().header(shown.height())).isEqualTo(shown.header());
        assertLedgerGoesOn();
    }

    @Test
    void lateAnswerComesJustBeforeItsTimeout() {
        List<SimNode> liars = chaos.conspirators(Layer.ORDERING);
        LateAnswerer.possess(chaos, liars);
        long askedMillis = world.elapsedMillis();
        ledger.execution().getFirst().send(liars.getFirst().id(), new ChainMessage.TipRequest(7));
        world.runUntil(() -> heard(ChainMessage.Tip.class).stream().anyMatch(tip -> tip.nonce() == 7));

        assertThat(world.elapsedMillis() - askedMillis).isBetween(425L, 499L);
        assertLedgerGoesOn();
    }

    @Test
    void ordererOffersATrueButOldTip() {
        OldOfferer.conspire(chaos, Layer.ORDERING);
        world.runUntil(() -> chaos.fired().containsKey("old-tip-offered"));

        var offered = heard(ChainMessage.Tip.class).getLast().header();
        assertThat(ledger.checkers().chain().header(offered.height())).isEqualTo(offered);
        assertThat(offered.height()).isLessThan(ledger.checkers().chain().tip().height());
        assertLedgerGoesOn();
    }

    @Test
    void executorOffersAnOldSnapshotToALearner() {
        OldOfferer.conspire(chaos, Layer.EXECUTION);
        world.runUntil(() -> chaos.fired().containsKey("old-snapshot-offered"));

        assertLedgerGoesOn();
    }

    @ParameterizedTest
    @EnumSource(Layer.class)
    void liarTakesItsNextSeatOnlyWhenTheLastIsReadyAgain(Layer layer) {
        MovingLiar.conspire(chaos, layer);
        List<SimNode> seats = world.nodes(layer);

        world.runUntil(() -> {
            assertThat(seats)
                    .filteredOn(seat -> !seat.isHonest()
                            || (seat.wasEverFaulty()
                                    && chaos.budget().spentOn(layer).contains(seat)))
                    .hasSizeLessThanOrEqualTo(1);
            return seats.stream().filter(SimNode::wasEverFaulty).count() == 2;
        });

        assertThat(seats)
                .filteredOn(seat -> seat.isHonest() && seat.wasEverFaulty())
                .singleElement()
                .matches(SimNode::isReady);
        assertLedgerGoesOn();
    }

    private <M extends Message> List<M> heard(Class<M> kind) {
        return fromLiars.stream()
                .map(SimMessage::message)
                .filter(kind::isInstance)
                .map(kind::cast)
                .toList();
    }

    private void assertLedgerGoesOn() {
        chaos.end();
        workload.finish();
        ledger.awaitReady();
        ledger.save(ledger.transfer(0, 1, 1));
    }
}
