package granary.testbed.scenario.attack;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.ClientMachine;
import granary.client.answer.Answer;
import granary.execution.ExecutionTuning;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Timing;
import granary.protocol.message.StorageMessage.Acknowledged;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionId;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimClient;
import granary.testbed.sim.SimDisk;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Storage nodes come back on an older disk, one at a time, and the next only once the last says that it is ready. No
 * node lies. The network only delays acknowledgements. No checker watches, so that the test shows what a member sees.
 */
class RestoredHoldersTest {
    private final TestGenesis keys = new TestGenesis(NetworkSize.SMALL, Timing.STANDARD, TestGenesis.ACCOUNTS);
    private final SimWorld world = new SimWorld(1, keys);
    private final SimClient<ClientMachine> client =
            world.startClient(0, host -> new ClientMachine(keys.verifier(), 0, keys.memberSigner(0), host));

    /** An empty disk is the control: such a node knows of its loss, and waits. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void storageStillHasTheSavedTransfer(boolean empty) {
        long savedHeight = saveWhileHoldersAreRestored(empty);

        List<SimNode> executors = world.nodes(Layer.EXECUTION);
        executors.forEach(SimNode::wipe);

        world.pollUntil(
                () -> "executors to replay the transfer that was saved at height " + savedHeight,
                () -> executors.stream().allMatch(executor -> executor.height() >= savedHeight));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theLedgerGoesOn(boolean empty) {
        saveWhileHoldersAreRestored(empty);
        world.runFor(120_000);

        CompletableFuture<Answer> next = submit();

        world.runUntil(next::isDone);
        assertThat(next.resultNow()).as(world.describeNodes()).isInstanceOf(Answer.Settled.class);
    }

    /** Returns the height of the transfer's receipt. */
    private long saveWhileHoldersAreRestored(boolean empty) {
        world.allowWaitsOf(120_000);
        for (NodeId node : world.genesis().nodes()) {
            world.start(node, Simulation.honestProgram(keys, node.layer(), ExecutionTuning.SIMULATION));
        }
        world.pollUntil(() -> "nodes to be ready", () -> world.nodes().stream().allMatch(SimNode::isReady));
        List<SimNode> holders = world.nodes(Layer.STORAGE);
        List<SimDisk.Copy> backups = holders.stream()
                .map(holder -> empty ? SimDisk.Copy.EMPTY : holder.disk().copy())
                .toList();

        // Acknowledgements take up to 10 s to reach the orderers.
        SimNetwork.Rule slow = world.links().hold(envelope -> envelope.carries(Acknowledged.class));
        world.after(10_000, slow::lift);
        CompletableFuture<Answer> answer = submit();
        world.runFor(500);
        for (int index = 0; index < holders.size(); index++) {
            SimNode holder = holders.get(index);
            holder.rollBack(backups.get(index));
            world.pollUntil(() -> holder + " to be ready", holder::isReady);
        }
        world.runUntil(answer::isDone);
        assertThat(answer.resultNow()).isInstanceOf(Answer.Settled.class);
        return ((Answer.Settled) answer.resultNow()).height();
    }

    private CompletableFuture<Answer> submit() {
        Transaction transfer = keys.transfer(TransactionId.at(world.wallMillis(), world.random()), 0, 1, 5);
        var answer = new CompletableFuture<Answer>();
        client.run(() -> client.machine().submit(transfer, 100_000, answer::complete));
        return answer;
    }
}
