package granary.testbed.scenario.attack;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.chain.LogTable;
import granary.protocol.port.Writes;
import granary.protocol.recovery.RecoveryPlan;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimRecovery;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** B2501: the executors have only what 0.2.0 left them, and every orderer's disk is lost. */
class RecoveryWithoutTheChainTest {
    private static final int VOLUME_BLOCKS = 64;

    private final Simulation ledger = new Simulation(
                    1, new TestGenesis(NetworkSize.SMALL).withVolumeBlocks(VOLUME_BLOCKS))
            .start()
            .awaitReady();
    private final SimWorld world = ledger.world();

    RecoveryWithoutTheChainTest() {
        ledger.checkers().chain().allowRecoveries();
        world.allowWaitsOf(30_000);
        ledger.save(ledger.transfer(0, 1, 5));
        world.runFor(10_000);
        while (Set.copyOf(checkpoints()).size() < ledger.execution().size()) {
            world.runFor(1000);
        }
    }

    /** Holders cannot follow over the lost blocks, so they sign again only once they can jump to the end of a volume. */
    @ParameterizedTest(name = "{0} executors wiped")
    @ValueSource(ints = {0, 1})
    void aPlanIsForcedOnTheHighestCheckpointThatEnoughExecutorsHaveSigned(int wiped) {
        upgrade();
        List<SimNode> empty = byHeight().subList(0, wiped);
        empty.forEach(SimNode::wipe);
        long highest = byHeight().getLast().height();
        var recovery = new SimRecovery(world, 1);

        RecoveryPlan plan = recovery.demandPlan(true);

        assertThat(plan.isForced()).isTrue();
        assertThat(empty).as("executors that signed nothing").allMatch(executor -> executor.height() == 0);
        ledger.execution().forEach(SimNode::cutPower);
        ledger.start();
        assertThat(recovery.enact(plan).height()).isEqualTo(highest + 1);
        world.runFor(1000L * (VOLUME_BLOCKS + 10));
        ledger.save(ledger.transfer(2, 1, 7));
        assertThat(ledger.balance(1)).isEqualTo(TestGenesis.OPENING_BALANCE + 12);
    }

    @Test
    void anExecutorThatHasAdoptedAPlanTakesNoStateAboveItsBase() {
        upgrade();
        SimNode away = byHeight().getLast();
        List<SimNode> others = byHeight().subList(0, 3);
        long base = others.getLast().height();
        away.crash();
        var recovery = new SimRecovery(world, 1);
        RecoveryPlan plan = recovery.demandPlan(true);
        recovery.submit(plan, List.of(others.getFirst().id()));
        world.runFor(1000);

        ledger.start();
        world.runFor(30_000);

        assertThat(others).extracting(SimNode::height).containsExactly(base, away.height(), away.height());
    }

    private List<Long> checkpoints() {
        return ledger.execution().stream()
                .map(executor -> executor.monitor().metric("checkpoint_height"))
                .toList();
    }

    private List<SimNode> byHeight() {
        return ledger.execution().stream()
                .sorted(Comparator.comparingLong(SimNode::height))
                .toList();
    }

    private void upgrade() {
        ledger.ordering().forEach(SimNode::crash);
        world.runFor(2000);
        for (SimNode executor : ledger.execution()) {
            executor.disk().writeBack();
            executor.crash();
            executor.disk()
                    .tamper(new Writes()
                            .deleteRange(LogTable.STAMPS.key(), LogTable.FINALIZATIONS.key(Long.MAX_VALUE)));
            executor.voteMark().replace(null);
        }
        ledger.ordering().forEach(SimNode::wipe);
        ledger.start();
        world.runFor(2000);
    }
}
