package granary.testbed.scenario.attack;

import static org.assertj.core.api.Assertions.assertThat;

import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimConditions;
import granary.testbed.sim.SimDisk;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimRecovery;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.ledger.Simulation;
import granary.testbed.sim.ledger.Workload;
import granary.testkit.Slow;
import java.util.ArrayList;
import java.util.Collections;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Every orderer loses its disk under load, on a rough network. The executors lose power up to a second before, and f of them stay
 * silent until the ledger has gone on. The checkers hold every later answer, root and vote to those from before.
 */
@Slow
class AllOrderersWipedTest {
    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("sweep.seeds", 12));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void nothingAttestedIsLost(long seed) {
        loseOrderingAndRecover(Simulation.of(seed, seed % 3 == 0 ? new NetworkSize(7, 7, 7) : NetworkSize.SMALL));
    }

    @Test
    void nothingAttestedIsLostWithThirtyOneOrderersAndThirteenExecutors() {
        loseOrderingAndRecover(Simulation.of(1, new NetworkSize(31, 6, 13)));
    }

    private static void loseOrderingAndRecover(Simulation ledger) {
        SimWorld world = ledger.world();
        RandomGenerator random = world.random();
        ledger.checkers().chain().allowForks();
        world.allowWaitsOf(30_000);
        world.setConditions(SimConditions.ROUGH);
        Workload workload = new Workload(ledger).start(50);
        world.runFor(random.nextLong(1000, 4000));

        ledger.execution().forEach(SimNode::cutPower);
        world.runFor(random.nextBoolean() ? 0 : random.nextLong(1000));
        ledger.ordering().forEach(orderer -> orderer.replaceDisk(SimDisk.Copy.EMPTY));
        workload.stop();
        world.setConditions(SimConditions.CALM);
        long attestedHeight = ledger.checkers().chain().tip().height();
        var executors = new ArrayList<>(ledger.execution());
        Collections.shuffle(executors, random);
        executors.subList(0, world.genesis().execution().liveQuorum()).forEach(SimNode::start);

        ledger.ordering().forEach(SimNode::start);
        assertThat(new SimRecovery(world, 1).carryOut(false).height()).isGreaterThan(attestedHeight);
        workload.finish();
        workload.retryOld(10);
        workload.finish();
        long height = ledger.save(ledger.transfer(0, 1, 1)).height();

        ledger.start().awaitReady();
        world.pollUntil(
                () -> "every node to reach " + height,
                () -> world.nodes().stream().allMatch(node -> node.height() >= height));
    }
}
