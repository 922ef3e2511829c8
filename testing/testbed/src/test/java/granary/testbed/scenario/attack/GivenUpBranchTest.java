package granary.testbed.scenario.attack;

import static org.assertj.core.api.Assertions.assertThat;

import granary.ordering.OrderingNode;
import granary.protocol.message.ChainMessage;
import granary.protocol.recovery.RecoveryPlan;
import granary.testbed.sim.SimDisk;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimRecovery;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import granary.testkit.Slow;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A recovery gives up a long run of final blocks, which holders have followed or orderers still hold. */
@Slow
class GivenUpBranchTest {
    private final Simulation ledger = Simulation.small(1);
    private final SimWorld world = ledger.world();

    GivenUpBranchTest() {
        ledger.checkers().chain().allowForks();
        ledger.save(ledger.transfer(0, 1, 5));
    }

    /** The new chain would take two minutes to reach the height at which the holders stand (B841). */
    @Test
    void holdersLeaveItWithoutWaitingForTheNewChainToBeAsHigh() {
        ledger.execution().forEach(SimNode::cutPower);
        world.runFor(120_000);
        wipeOrderers();
        ledger.execution().forEach(SimNode::start);
        recover();
        ledger.start();

        world.allowWaitsOf(20_000);
        assertSavesAgain();
    }

    /**
     * An executor returns after the recovery with later blocks, which nobody takes. The members then stop the new epoch too, and its
     * orderers run on above the second base. One of them has fewer of those blocks than the rest (B842).
     */
    @ParameterizedTest(name = "the rival branch grows for {0} ms, and {1} ms more without one orderer")
    @CsvSource({"6000, 0", "6000, 30000", "40000, 0"})
    void aSecondRecoveryLeavesNothingOfItOnAnyOrderer(int togetherMillis, int furtherMillis) {
        SimNode late = ledger.execution().getFirst();
        List<SimNode> others = ledger.execution().subList(1, 4);
        others.forEach(SimNode::cutPower);
        world.runFor(20_000);
        late.cutPower();
        wipeOrderers();
        others.forEach(SimNode::start);
        long base = recover();
        late.start();
        world.runFor(3000);
        ledger.start();
        var second = new SimRecovery(world, 1);
        RecoveryPlan plan = second.gather(false).orElseThrow();
        world.runFor(togetherMillis);
        ledger.ordering().getFirst().crash();
        world.runFor(furtherMillis);
        assertThat(ledger.ordering()).allMatch(orderer -> !orderer.isUp() || orderer.height() > base);

        for (SimNode orderer : ledger.ordering()) {
            orderer.crash();
            orderer.disk().tamper(OrderingNode.forceFence(world.genesis(), orderer.id()));
        }
        assertThat(plan.adoption().block().height()).isGreaterThan(base + 1);
        second.enact(plan);
        recover();
        ledger.start();

        world.allowWaitsOf(90_000);
        assertSavesAgain();
        ledger.awaitReady();
        for (SimNode source : ledger.ordering()) {
            SimNode holder = ledger.storage().getFirst();
            SimNetwork.Rule onlyOne = world.links()
                    .drop(sent -> sent.to().equals(holder)
                            && sent.carries(ChainMessage.Blocks.class)
                            && !sent.from().equals(source));
            holder.wipe();
            ledger.awaitReady();
            onlyOne.lift();
        }
    }

    /** Returns the height of the base. */
    private long recover() {
        ledger.ordering().forEach(SimNode::start);
        return new SimRecovery(world, 1).carryOut(false).height() - 1;
    }

    private void wipeOrderers() {
        ledger.ordering().forEach(orderer -> orderer.replaceDisk(SimDisk.Copy.EMPTY));
    }

    private void assertSavesAgain() {
        ledger.save(ledger.transfer(2, 1, 7));
        assertThat(ledger.balance(1)).isEqualTo(TestGenesis.OPENING_BALANCE + 12);
    }
}
