package granary.testbed.scenario.attack;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.Layer;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.OrderingMessage;
import granary.protocol.recovery.RecoveryPlan;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimAmendment;
import granary.testbed.sim.SimDisk;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimRecovery;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import org.junit.jupiter.api.Test;

/** Orderers enter an epoch whose opening block lies far above the blocks that they have to give up (B2120). */
class LostBranchBelowAGapTest {
    private static final long BRANCH_MILLIS = 60_000;

    private final Simulation ledger = Simulation.small(1);
    private final SimWorld world = ledger.world();

    LostBranchBelowAGapTest() {
        ledger.checkers().chain().allowForks();
        ledger.save(ledger.transfer(0, 1, 5));
        world.allowWaitsOf(15_000);
    }

    @Test
    void aForkThatStayedBelowTheSavedBranchIsNoticedAndRecoveredFrom() {
        Runnable restore = ledger.snapshotOrdering();
        world.runFor(BRANCH_MILLIS + 20_000);
        restore.run();
        world.runFor(BRANCH_MILLIS);
        SimNetwork.Rule slow = withholdHistory();
        new SimRecovery(world, 1).carryOut(false);

        assertGoesOnOnce(slow);
        ledger.checkers().forks().demandAlarmWhateverWasEchoed();
    }

    @Test
    void aBackupFromDuringARecoveryIsRestoredAnEpochLater() {
        SimNode restored = ledger.ordering().getFirst();
        var recovery = new SimRecovery(world, 1);
        RecoveryPlan plan = recovery.gather(false).orElseThrow();
        world.runFor(BRANCH_MILLIS);
        SimDisk.Copy backup = restored.disk().copy();
        recovery.enact(recovery.signed(plan));
        world.runFor(BRANCH_MILLIS + 20_000);
        new SimAmendment(world).enact();
        world.runFor(2000);

        SimNetwork.Rule slow = withholdHistory();
        restored.rollBack(backup);

        assertGoesOnOnce(slow);
    }

    /** Its blocks are both lower and older than the base, so the handover alone does not rule them out (B2231). */
    @Test
    void noOrdererServesTheLostBranchWhileItsGapIsOpen() {
        long sharedHeight = ledger.checkers().chain().tip().height();
        SimNetwork.Rule hidden = world.links().isolate(ledger.ordering());
        Runnable backToTheStart = ledger.snapshotOrdering();
        world.runFor(15_000);
        Runnable backToTheLostBranch = ledger.snapshotOrdering();
        backToTheStart.run();
        hidden.lift();
        world.runFor(40_000);
        backToTheLostBranch.run();
        world.links().drop(sent -> isHistory(sent) && sent.to().isIn(Layer.ORDERING));
        new SimRecovery(world, 1).carryOut(false);
        ScriptedMachine follower = world.scriptedClient(3);
        world.runFor(2000);

        follower.sendToAll(world.epoch().ordering().nodes(), new ChainMessage.BlocksRequest(sharedHeight + 10));
        follower.sendToAll(world.epoch().execution().nodes(), new ChainMessage.BlocksRequest(sharedHeight + 10));
        world.runFor(1000);

        assertThat(follower.received(ChainMessage.Blocks.class))
                .map(answer -> answer.segment().blocks().getFirst().header())
                .containsOnly(ledger.checkers().chain().header(sharedHeight + 10));
    }

    private SimNetwork.Rule withholdHistory() {
        world.links().delay(sent -> isHistory(sent) ? 500 : 0);
        return world.links().drop(LostBranchBelowAGapTest::isHistory);
    }

    private static boolean isHistory(SimMessage sent) {
        return sent.carries(ChainMessage.Ancestors.class) || sent.carries(OrderingMessage.History.class);
    }

    /** The scrubber has its turn first. A round trip for each lost block would then take twice the time that is allowed. */
    private void assertGoesOnOnce(SimNetwork.Rule lifted) {
        world.runFor(6000);
        lifted.lift();

        ledger.awaitReady(ledger.ordering());
        ledger.save(ledger.transfer(2, 1, 7));
        assertThat(ledger.balance(1)).isEqualTo(TestGenesis.OPENING_BALANCE + 12);
    }
}
