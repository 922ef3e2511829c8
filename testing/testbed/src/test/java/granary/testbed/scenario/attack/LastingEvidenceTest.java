package granary.testbed.scenario.attack;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.evidence.Evidence;
import granary.testbed.byzantine.plan.Lie;
import granary.testbed.sim.SimAdversary;
import granary.testbed.sim.SimAmendment;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimRecovery;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.ledger.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What an executor has noticed must outlast a restart, and must not blind it in a later epoch. */
class LastingEvidenceTest {
    private final Simulation ledger = Simulation.small(1);
    private final SimWorld world = ledger.world();
    private final SimNode witness = ledger.execution().getFirst();

    LastingEvidenceTest() {
        world.allowWaitsOf(30_000);
        ledger.save(ledger.transfer(0, 1, 5));
    }

    /** B2234. */
    @Test
    void theAlarmOfAForkOutlastsARestartUntilTheEpochHasEnded() {
        fork();
        ledger.ordering().forEach(SimNode::crash);
        assertThat(alarmsOfARestart()).isOne();

        recover();
        assertThat(alarmsOfARestart()).isZero();
    }

    /** B2235. */
    @Test
    void aForkInEachOfTwoEpochsLeavesEvidenceOfBoth() {
        fork();
        recover();
        assertThat(witness.status().detail()).doesNotContain("forked");
        fork();

        assertThat(epochsOf(Evidence.Fork.class)).containsExactlyInAnyOrder(0L, 1L);
    }

    /** The first item convicts nobody once its witnesses have left (B2236). */
    @Test
    void falseRootsInEachOfTwoEpochsLeaveEvidenceOfBoth() {
        new SimAdversary(world).begin(Lie.FALSE_ROOT, ledger.execution().getLast());
        world.runFor(5000);
        new SimAmendment(world).enact();
        world.runFor(5000);

        assertThat(epochsOf(Evidence.FalseRoot.class)).containsExactlyInAnyOrder(0L, 1L);
    }

    private void fork() {
        ledger.checkers().chain().allowForks();
        Runnable restore = ledger.snapshotOrdering();
        world.runFor(8000);
        restore.run();
        world.runFor(6000);
    }

    private void recover() {
        ledger.start();
        new SimRecovery(world, 1).carryOut(false);
        ledger.awaitReady().save(ledger.transfer(0, 1, 5));
    }

    private List<Long> epochsOf(Class<? extends Evidence> kind) {
        return ledger.checkers().evidenceKeptBy(witness).stream()
                .filter(kind::isInstance)
                .map(item ->
                        world.verifier().conviction(item).orElseThrow().epoch().number())
                .toList();
    }

    /** The simulator's counters outlast a process. */
    private long alarmsOfARestart() {
        long before = witness.monitor().metric("alarm.fork");
        witness.cutPower();
        witness.start();
        world.runFor(3000);
        return witness.monitor().metric("alarm.fork") - before;
    }
}
