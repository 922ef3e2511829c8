package granary.testbed.scenario.attack;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.Answer;
import granary.protocol.genesis.Timing;
import granary.testbed.byzantine.plan.Lie;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimAdversary;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Executors lie one after another, and each is restarted as an honest node a minute before the next begins. */
class SuccessiveAccusersTest {
    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void oneLiarAtATimeSuspendsNoHonestLane(int liars) {
        var ledger =
                new Simulation(1, new TestGenesis(new NetworkSize(4, 6, 13), Timing.STANDARD, TestGenesis.ACCOUNTS));
        SimWorld world = ledger.world();
        var adversary = new SimAdversary(world);
        ledger.execution().forEach(adversary::enlist);
        world.allowWaitsOf(10_000);
        ledger.start().awaitReady();

        for (SimNode executor : ledger.execution().subList(0, liars)) {
            world.runFor(60_000);
            assertThat(ledger.save(ledger.transfer(0, 1, 1))).isInstanceOf(Answer.Settled.class);
            adversary.begin(Lie.FALSE_ROOT, executor);
            world.runFor(3000);
            adversary.end(Lie.FALSE_ROOT, executor);
            executor.restart();
            world.pollUntil(() -> executor + " to be ready", executor::isReady);
        }
        assertThat(world.nodes()).allMatch(SimNode::isReady);

        long sentMillis = world.elapsedMillis();
        CompletableFuture<Answer> answer = ledger.submit(ledger.transfer(1, 2, 1), 400_000);
        world.runUntil(answer::isDone, 401_000);
        assertThat(answer.resultNow())
                .as("after %d ms in which no node was faulty", world.elapsedMillis() - sentMillis)
                .isInstanceOf(Answer.Settled.class);
        assertThat(world.elapsedMillis() - sentMillis).isLessThan(2000);
    }
}
