package granary.testbed.scenario.attack;

import static org.assertj.core.api.Assertions.assertThat;

import granary.ordering.OrderingInventory;
import granary.protocol.message.OrderingMessage;
import granary.protocol.recovery.RecoveryPlan;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimRecovery;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryWhileFilingTest {
    /** An orderer that does not vote holds back the write that lists its new file, which has the base and blocks that lose (B2410). */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void anOrdererKeepsTheBlocksBelowTheBaseOfAFileThatItHasJustMade(long seed) {
        Simulation ledger = new Simulation(seed, new TestGenesis(NetworkSize.SMALL).withVolumeBlocks(32))
                .start()
                .awaitReady();
        SimWorld world = ledger.world();
        world.allowWaitsOf(120_000);
        ledger.checkers().chain().allowRecoveries();
        ledger.save(ledger.transfer(0, 1, 1));
        var recovery = new SimRecovery(world, 1);
        RecoveryPlan plan = recovery.demandPlan(false);
        SimNode orderer = ledger.ordering().getFirst();
        world.runUntil(() -> orderer.monitor().metric("history.files_filed") > 0);
        SimNetwork.Rule noVotes =
                world.links().drop(sent -> sent.to().equals(orderer) && sent.message() instanceof OrderingMessage);

        assertThat(recovery.enact(plan).height()).isBetween(2L, 32L);
        world.runUntil(() -> orderer.epoch().number() == 1);
        noVotes.lift();
        ledger.save(ledger.transfer(0, 1, 1));
        ledger.awaitReady();

        assertThat(OrderingInventory.absentFrom(orderer.disk().inspect())).isEmpty();
    }
}
