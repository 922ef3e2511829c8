package granary.testbed.scenario.statement;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.index.IndexMode;
import granary.protocol.message.StorageMessage;
import granary.protocol.state.Outcome;
import granary.protocol.state.RefusalPage;
import granary.protocol.state.RefusalQuery;
import granary.protocol.state.RefusedStep;
import granary.protocol.state.Result;
import granary.protocol.transaction.Transaction;
import granary.testbed.byzantine.plan.Lie;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimAdversary;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.ledger.Simulation;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Four of thirteen executors hide a refusal, and none of the others has the disk on which it ran it. */
class HiddenRefusalsTest {
    private static final int LIARS = 4;

    @Test
    void executorsThatBeganFromASnapshotOutvoteTheLiars() {
        var indexed = new IndexedLedger(1, new NetworkSize(4, 4, 13), _ -> IndexMode.OFF);
        List<SimNode> executors = indexed.ledger.execution();
        Transaction refused = indexed.ledger.transfer(IndexedLedger.PAYER, 1, Long.MAX_VALUE / 2);
        long height = indexed.ledger.save(refused).receipt().height();
        executors.subList(LIARS, executors.size()).forEach(honest -> wipeAndSnapshot(indexed, honest));
        var liars = new SimAdversary(indexed.world);
        executors.subList(0, LIARS).forEach(liar -> liars.begin(Lie.FALSE_ROOT, liar));

        var page = new CompletableFuture<Optional<RefusalPage>>();
        indexed.client.run(() -> indexed.client
                .machine()
                .refusals(new RefusalQuery(1, 0, height), Simulation.TIMEOUT_MILLIS, page::complete));

        assertThat(indexed.ledger.await(page).orElseThrow().refusals())
                .containsExactly(new Result(refused.key(), Outcome.INSUFFICIENT_FUNDS, new RefusedStep(0, 0)));
    }

    private static void wipeAndSnapshot(IndexedLedger indexed, SimNode executor) {
        indexed.world.allowWaitsOf(50_000);
        indexed.runUntil("a chain worth a snapshot", () -> executor.height() > 30);
        SimNetwork.Rule noReplay = indexed.world
                .links()
                .drop(envelope -> envelope.carries(StorageMessage.PiecesAnswer.class)
                        && envelope.to().equals(executor));
        executor.wipe();
        indexed.runUntil("a snapshot", () -> executor.monitor().metric("snapshot.adopted") > 0);
        noReplay.lift();
        indexed.ledger.awaitReady();
    }
}
