package granary.testbed.sim.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.charter.Amendment;
import granary.protocol.charter.AmendmentRefusal;
import granary.protocol.genesis.NodeId;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimAmendment;
import granary.testbed.sim.SimRecovery;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import org.junit.jupiter.api.Test;

class ForkStormTest {
    /** Five members have six orderers, so genesis gives one of them a seat more than a later charter may. */
    @Test
    void itsRecoveryLeavesASeatVacantThatNobodyMayTake() {
        Simulation ledger = new Simulation(
                        1, new TestGenesis(new NetworkSize(6, 4, 4), TestGenesis.SHORT_TIMING, TestGenesis.ACCOUNTS))
                .start()
                .awaitReady();
        SimWorld world = ledger.world();
        ledger.checkers().chain().allowRecoveries();
        world.allowWaitsOf(30_000);
        new SimAmendment(world).expel(NodeId.ordering(5)).enact();
        world.runFor(2000);
        Amendment refilling = ledger.replacing(world.epoch().ordering().nodes()).signed();
        assertThat(world.verifier().charters().refusal(refilling, world.wallMillis()))
                .map(AmendmentRefusal::reason)
                .contains(AmendmentRefusal.Reason.UNSAFE_LAYER);

        new SimRecovery(world, 1, ForkStorm.replacingTheOrderers(ledger).begin().signed()).carryOut(true);

        ledger.save(ledger.transfer(0, 1, 1));
        assertThat(world.epoch().number()).isEqualTo(2);
    }
}
