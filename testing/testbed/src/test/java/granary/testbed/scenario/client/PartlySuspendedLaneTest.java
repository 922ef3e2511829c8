package granary.testbed.scenario.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.Answer;
import granary.protocol.genesis.Timing;
import granary.protocol.message.NodeStatus;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A holder forgets a suspension when it restarts. The lane may then lack a quorum, while too few holders say why. */
class PartlySuspendedLaneTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 4})
    void theMemberGoesBackToItsHealthyDisperser(int restarted) {
        Simulation ledger = new Simulation(
                        3,
                        new TestGenesis(new NetworkSize(4, 12, 4), Timing.STANDARD, TestGenesis.ACCOUNTS)
                                .withOneDisperser())
                .start()
                .awaitReady();
        SimWorld world = ledger.world();
        ledger.save(ledger.transfer(0, 1, 1));
        VoidBatches.suspendLaneOf(0, ledger);
        world.runFor(100);
        SimNode disperser = ledger.disperser(0);
        List<SimNode> others = ledger.storage().stream()
                .filter(node -> !node.equals(disperser))
                .toList();
        others.subList(0, restarted).forEach(SimNode::restart);
        world.pollUntil(
                () -> "the restarted holders to sign again",
                () -> others.stream().noneMatch(node -> node.status().state() == NodeStatus.State.CATCHING_UP));
        // A third of storage is down, which the ledger tolerates.
        others.subList(4, 8).forEach(SimNode::crash);

        // One late receipt takes the client off the shortcut.
        disperser.pause();
        world.after(1000, disperser::resume);
        ledger.submit(ledger.transfer(0, 1, 1), Simulation.TIMEOUT_MILLIS);
        world.runFor(5000);

        assertThat(ledger.save(ledger.transfer(1, 2, 1))).as("another member").isInstanceOf(Answer.Settled.class);
        long sentMillis = world.elapsedMillis();
        CompletableFuture<Answer> answer = ledger.submit(ledger.transfer(0, 1, 1), 400_000);
        world.runUntil(answer::isDone, 401_000);
        assertThat(answer.resultNow())
                .as("after %d ms", world.elapsedMillis() - sentMillis)
                .isInstanceOf(Answer.Settled.class);
    }
}
