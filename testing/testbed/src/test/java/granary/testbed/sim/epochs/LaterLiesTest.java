package granary.testbed.sim.epochs;

import static granary.testbed.sim.epochs.Boundaries.deleteLeavers;
import static granary.testbed.sim.epochs.Boundaries.running;
import static granary.testbed.sim.epochs.Boundaries.thirdOfEachLayer;
import static org.assertj.core.api.Assertions.assertThat;

import granary.testbed.byzantine.plan.Lie;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimAdversary;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.ledger.Simulation;
import granary.testbed.sim.ledger.Workload;
import granary.testkit.Slow;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A liar that breaks down after the first epoch would make every test of later epochs easy (B940). */
class LaterLiesTest {
    /** The two lies that are left out need somebody who asks for a snapshot or for entries. */
    @ParameterizedTest
    @Slow
    @EnumSource(
            names = {"BAD_SNAPSHOT", "FALSE_ENTRIES"},
            mode = EnumSource.Mode.EXCLUDE)
    void isStillToldInALaterEpochWhileTransfersSettle(Lie lie) {
        Simulation ledger = running(1, NetworkSize.SMALL);
        deleteLeavers(ledger, ledger.replacing(thirdOfEachLayer(ledger, 0)).enact());
        ledger.awaitReady();
        SimNode liar = ledger.world().nodes(lie.layer()).getLast();
        var adversary = new SimAdversary(ledger.world());

        adversary.begin(lie, liar);
        var workload = new Workload(ledger).start(40);
        ledger.world().runFor(4000);
        workload.finish();

        assertThat(liar.isUp()).isTrue();
        assertThat(adversary.told(lie)).isPositive();
    }
}
