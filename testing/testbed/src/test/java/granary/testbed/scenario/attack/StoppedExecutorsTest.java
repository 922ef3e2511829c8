package granary.testbed.scenario.attack;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.chain.LogState;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Reservations;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.ExecutionMessage;
import granary.protocol.message.Message;
import granary.protocol.message.OperatorMessage;
import granary.protocol.message.OperatorMessage.Reported;
import granary.protocol.recovery.LogReport;
import granary.protocol.recovery.RecoveryPlan;
import granary.protocol.wire.LinkRule;
import granary.testbed.byzantine.ordering.ForkingOrdering;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimAmendment;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimRecovery;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What executors say between the members' stop and the handover, honest or not. */
class StoppedExecutorsTest {
    private enum Lie {
        /** It agrees with the honest executor that never saw the transfer. */
        SHORT_LOG,
        INVENTED_BLOCK,
        INVENTED_ADOPTION
    }

    private final Simulation ledger = Simulation.small(1);
    private final SimWorld world = ledger.world();

    StoppedExecutorsTest() {
        ledger.checkers().chain().allowRecoveries();
        world.allowWaitsOf(30_000);
        ledger.save(ledger.transfer(0, 1, 5));
    }

    @Test
    void noneNamesATipUntilItHasEnteredEvenAfterARestart() {
        var recovery = new SimRecovery(world, 1);
        RecoveryPlan plan = recovery.gather(false).orElseThrow();
        ledger.execution().getFirst().restart();
        world.runFor(4000);

        assertThat(tips()).isEmpty();
        Block opening = recovery.enact(plan);

        assertThat(tips())
                .hasSize(4)
                .allMatch(tip -> tip.header().epoch() == opening.header().epoch());
    }

    @Test
    void anObserverCanDeliverNeitherAStopNorAPlan() {
        var recovery = new SimRecovery(world, 1);
        List<Message> steps = List.of(
                new OperatorMessage.StopRequest(1, recovery.stop(), 0),
                new OperatorMessage.AdoptRequest(2, recovery.gather(false).orElseThrow()));

        assertThat(steps)
                .allMatch(new LinkRule(new ClientId(0, 1), NodeId.execution(0))::permits)
                .noneMatch(new LinkRule(new ClientId(ClientId.FIRST_OBSERVER, 1), NodeId.execution(0))::permits);
    }

    /** Only one honest executor that has the transfer's block can report at first. */
    @ParameterizedTest
    @EnumSource
    void falseReportsNeitherLoseASavedTransferNorPreventTheRecovery(Lie lie) {
        SimNode liar = ledger.execution().get(0);
        SimNode behind = ledger.execution().get(1);
        SimNetwork.Rule starved = world.links()
                .drop(sent -> sent.to().equals(behind)
                        && (sent.carries(ChainMessage.class) || sent.carries(ExecutionMessage.class)));
        long savedHeight = ledger.save(ledger.transfer(2, 1, 7)).height();
        BlockHeader stale =
                LogState.storedOn(behind.disk().inspect()).orElseThrow().tip();
        assertThat(stale.height()).isLessThan(savedHeight);
        ledger.ordering().forEach(SimNode::wipe);
        ledger.execution().getLast().crash();
        liar.markFaulty();
        Reported told = falseReport(lie, liar, stale);
        world.links()
                .rewrite(sent -> sent.from().equals(liar) && sent.message() instanceof Reported truth
                        ? new Reported(truth.request(), told.report(), told.opening(), told.members())
                        : sent.message());
        var recovery = new SimRecovery(world, 2);

        assertThat(recovery.gather(true)).isEmpty();
        starved.lift();
        ledger.start();

        assertThat(recovery.carryOut(false).height()).isGreaterThan(savedHeight);
        ledger.save(ledger.transfer(3, 1, 1));
        assertThat(ledger.balance(1)).isEqualTo(TestGenesis.OPENING_BALANCE + 13);
    }

    /** The liar echoes the first branch to one executor alone, and reports the second. See journal/bugs/B1020. */
    @Test
    void aForcedPlanKeepsWhatASingleExecutorHasConfirmed() {
        List<SimNode> executors = ledger.execution();
        SimNode liar = executors.get(0);
        SimNode attester = executors.get(3);
        ForkingOrdering ordering = ledger.takeOverOrdering(ForkingOrdering.Growth.LAWFUL);
        ForkingOrdering.Branch first = ordering.branches().getFirst();
        long sharedHeight = first.tip().height();
        ForkingOrdering.Branch second = ordering.fork(first, sharedHeight, new ForkingOrdering.Growth(_ -> true, 2, 0));
        executors.subList(0, 2).forEach(executor -> ordering.show(executor.id(), second));
        liar.markFaulty();
        SimNetwork.Rule apart = world.links()
                .drop(sent -> sent.from().isIn(Layer.EXECUTION)
                        && sent.to().isIn(Layer.EXECUTION)
                        && sent.carries(ChainMessage.class));
        world.runFor(3000);
        BlockHeader attested = first.tip();
        liar.send(attester.id(), new ExecutionMessage.Echoed(attested));
        world.runUntil(() -> attester.height() == attested.height());
        apart.lift();
        var recovery = new SimRecovery(
                world,
                1,
                ledger.replacing(world.epoch().ordering().nodes()).begin().signed());

        RecoveryPlan plan = recovery.gather(true).orElseThrow();

        assertThat(executors.get(2).height()).isEqualTo(sharedHeight);
        assertThat(plan.isForced()).isTrue();
        recovery.enact(plan);
        ledger.save(ledger.transfer(2, 1, 7));
        assertThat(ledger.checkers().chain().header(attested.height())).isEqualTo(attested);
    }

    private List<ChainMessage.Tip> tips() {
        ScriptedMachine reader = world.scriptedClient(3);
        world.runFor(2000);
        reader.sendToAll(world.genesis().execution().nodes(), new ChainMessage.TipRequest(1));
        world.runFor(500);
        return reader.received(ChainMessage.Tip.class);
    }

    private Reported falseReport(Lie lie, SimNode liar, BlockHeader stale) {
        Hash opening = world.verifier().opening().digest();
        Block invented = Block.after(
                stale, stale.view() + 1, stale.timeMillis() + 1, AvailabilityCertificate.EMPTY, Reservations.FULL);
        Block adopted = Block.recoveryAfter(stale, new SimAmendment(world).signed(), List.of(Hash.ZERO));
        LogReport report = switch (lie) {
            case SHORT_LOG -> new LogReport(opening, 2, stale, true, 0, Hash.ZERO);
            case INVENTED_BLOCK -> new LogReport(opening, 2, invented.header(), true, 0, Hash.ZERO);
            case INVENTED_ADOPTION -> new LogReport(opening, 2, stale, true, 1, adopted.digest());
        };
        return new Reported(
                0,
                liar.identity().signed(report),
                lie == Lie.INVENTED_ADOPTION ? adopted : null,
                CommitteeSignatures.NONE);
    }
}
