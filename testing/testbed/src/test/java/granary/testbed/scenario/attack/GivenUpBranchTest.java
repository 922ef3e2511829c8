package granary.testbed.scenario.attack;

import static org.assertj.core.api.Assertions.assertThat;

import granary.ordering.OrderingNode;
import granary.protocol.message.ChainMessage;
import granary.testbed.sim.SimDisk;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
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
    private final RecoveryOperators operators = new RecoveryOperators(ledger);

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
        operators.recover();
        ledger.start();

        world.allowWaitsOf(20_000);
        assertSavesAgain();
    }

    /**
     * An executor returns after the survey with later blocks, which its peers take. The orderers have gone on from the base, so
     * the ledger halts until a second recovery. By then one orderer has fewer blocks of the rival branch than the rest (B842).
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
        long base = operators.recover();
        late.start();
        world.runFor(3000);
        ledger.start();
        world.runFor(togetherMillis);
        ledger.ordering().getFirst().crash();
        world.runFor(furtherMillis);
        assertThat(ledger.ordering()).allMatch(orderer -> !orderer.isUp() || orderer.height() > base);

        for (SimNode orderer : ledger.ordering()) {
            orderer.crash();
            orderer.disk().tamper(OrderingNode.forceFence(world.genesis(), orderer.id()));
        }
        assertThat(operators.recover()).isGreaterThan(base + 10);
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

    private void wipeOrderers() {
        ledger.ordering().forEach(orderer -> orderer.replaceDisk(SimDisk.Copy.EMPTY));
    }

    private void assertSavesAgain() {
        ledger.save(ledger.transfer(2, 1, 7));
        assertThat(ledger.balance(1)).isEqualTo(TestGenesis.OPENING_BALANCE + 12);
    }
}
