package granary.testbed.sim.epochs;

import static granary.testbed.sim.epochs.Boundaries.replayFromGenesis;
import static granary.testbed.sim.epochs.Boundaries.running;
import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.Answer;
import granary.execution.ExecutionNode;
import granary.execution.ExecutionTuning;
import granary.execution.HeapRequirement;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.RecordLimits;
import granary.protocol.register.LeafRange;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.TransactionBody;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimAmendment;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import granary.testbed.sim.ledger.TradeWorkload;
import granary.testbed.sim.ledger.Workload;
import java.util.Arrays;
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

    @Test
    void aLimitMayFallFarBelowTheEndedHolds() {
        var holds = new Operation[TransactionBody.MAX_OPERATIONS];
        for (int placed = 0; placed < 9000; placed += holds.length) {
            Arrays.fill(holds, new Operation.PlaceHold(0, 1, 1, 1, 1, world.wallMillis() + 1000));
            assertThat(ledger.save(ledger.signed(
                            0,
                            List.of(world.keys().accountSigner(0), world.keys().memberSigner(0)),
                            holds)))
                    .isInstanceOf(Answer.Settled.class);
        }
        world.runFor(3000);
        assertThat(recordsOnPage(1)).isEqualTo(1 << LeafRange.MAX_LEVEL);

        new SimAmendment(world)
                .change(terms -> terms.withCapacity(terms.capacity().withLimits(new RecordLimits(100, 1))))
                .enact();
        ledger.execution().getFirst().restart();
        ledger.execution().getLast().wipe();
        ledger.awaitReady();

        assertThat(recordsOnPage(0)).isLessThan(100);
        replayFromGenesis(ledger);
    }

    private int recordsOnPage(int page) {
        return ledger.read(ledger.clientOf(0), LeafRange.page(page)).records().size();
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
        assertThat(ledger.execution().getFirst().membership().obstacle())
                .endsWith("on a machine with at least %,d MiB".formatted(Math.ceilDiv(4 * needed.mebibytes(), 3)));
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
