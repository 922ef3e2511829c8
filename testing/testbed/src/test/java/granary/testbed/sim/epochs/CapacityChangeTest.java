package granary.testbed.sim.epochs;

import static granary.testbed.sim.epochs.Boundaries.replayFromGenesis;
import static granary.testbed.sim.epochs.Boundaries.running;
import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.ExecutionNode;
import granary.execution.ExecutionTuning;
import granary.execution.HeapRequirement;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.RecordLimits;
import granary.protocol.state.Outcome;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimAmendment;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import granary.testbed.sim.ledger.TradeWorkload;
import granary.testbed.sim.ledger.Workload;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A charter changes what the members may do, from its opening block on. */
class CapacityChangeTest {
    private final Simulation ledger = running(1, NetworkSize.SMALL);
    private final SimWorld world = ledger.world();

    @Test
    void eachBlockRunsUnderTheLimitsOfItsOwnEpochAlsoInAReplay() {
        var workload = new Workload(ledger).start(200);
        new TradeWorkload(ledger, workload).start(30);
        world.runFor(3000);
        SimAmendment lower = new SimAmendment(world)
                .change(terms -> terms.withCapacity(terms.capacity().withLimits(new RecordLimits(10, 1))));
        assertThat(workload.tally()).doesNotContainKey(Outcome.REGISTER_FULL.toString());

        lower.enact();
        world.runFor(3000);
        workload.finish();

        assertThat(workload.tally()).containsKey(Outcome.REGISTER_FULL.toString());
        replayFromGenesis(ledger);
    }

    /** B970. */
    @Test
    void blockZeroIsRebuiltUnderGenesisThoughALimitHasFallenBelowTheFoundingAccounts() {
        new SimAmendment(world)
                .change(terms -> terms.withCapacity(terms.capacity().withLimits(new RecordLimits(1, 1))))
                .enact();

        replayFromGenesis(ledger);
        assertThat(ledger.balance(20)).isEqualTo(TestGenesis.OPENING_BALANCE);
    }

    @Test
    void aCharterWaitsUntilTheExecutorsHaveTheHeapForIt() {
        ExecutionTuning tuning = ExecutionTuning.SIMULATION;
        SimAmendment higher = new SimAmendment(world)
                .change(terms -> terms.withCapacity(new Capacity(
                        200_000,
                        terms.capacity().reservations(),
                        terms.capacity().dispersers())));
        var needed = HeapRequirement.after(
                world.epoch(), higher.charter().terms(), world.keys().accounts(), tuning);
        restartExecutorsWith(needed.mebibytes() - 1);

        higher.begin();

        assertThat(world.reaches(higher::isEnacted, 5000)).isFalse();
        assertThat(ledger.execution())
                .allMatch(node -> node.membership().obstacle().contains(needed.inWords()));
        restartExecutorsWith(needed.mebibytes());
        world.runUntil(higher::isEnacted);

        new SimAmendment(world)
                .change(terms -> terms.withCapacity(world.genesis().capacity()))
                .enact();
        assertThat(HeapRequirement.of(world.epoch(), tuning).ids())
                .isEqualTo(needed.ids())
                .isGreaterThan(HeapRequirement.of(world.genesis(), tuning).ids());
    }

    @Test
    void anExecutorThatTheCharterDidNotWaitForGoesOnSayingThatItsHeapIsTooSmall() {
        SimNode small = ledger.execution().getLast();
        restartWith(
                List.of(small),
                HeapRequirement.after(
                                world.epoch(),
                                world.epoch().terms(),
                                world.keys().accounts(),
                                ExecutionTuning.SIMULATION)
                        .mebibytes());

        new SimAmendment(world)
                .change(terms -> terms.withCapacity(new Capacity(
                        200_000,
                        terms.capacity().reservations(),
                        terms.capacity().dispersers())))
                .enact();
        world.runFor(3000);

        assertThat(small.status().detail()).contains("it must be restarted with a heap of");
        assertThat(small.monitor().warnings()).anyMatch(warning -> warning.contains("a heap of"));
    }

    private void restartExecutorsWith(long mebibytes) {
        restartWith(ledger.execution(), mebibytes);
    }

    private void restartWith(List<SimNode> executors, long mebibytes) {
        for (SimNode node : executors) {
            node.wrap(_ -> (identity, host, disk) -> new ExecutionNode(
                    identity, host, disk, world.keys().accounts(), ExecutionTuning.SIMULATION, mebibytes << 20));
            node.restart();
        }
    }
}
