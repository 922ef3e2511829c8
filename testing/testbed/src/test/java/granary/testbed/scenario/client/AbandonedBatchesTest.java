package granary.testbed.scenario.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.ClientMachine;
import granary.client.answer.Answer;
import granary.execution.ExecutionTuning;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Timing;
import granary.protocol.message.ClientMessage.Submit;
import granary.protocol.message.StorageMessage;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionId;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimClient;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** B3120. A member whose callers soon give up has only its own lane, and that needs every honest holder. One of those is out of its reach for a while. */
class AbandonedBatchesTest {
    private static final int GAP_MILLIS = 100;
    private static final long TIMEOUT_MILLIS = 1000;

    private final TestGenesis keys =
            new TestGenesis(NetworkSize.SMALL, Timing.STANDARD, TestGenesis.ACCOUNTS).withOneDisperser();
    private final SimWorld world = new SimWorld(1, keys);

    @Test
    void theOwnLaneSavesAgainOnceEveryHonestHolderIsInReach() {
        List<SimClient<ClientMachine>> processes = start();
        List<SimNode> holders = world.nodes(Layer.STORAGE);
        world.links().drop(sent -> sent.carries(Submit.class));
        world.links()
                .drop(sent -> sent.carries(StorageMessage.Acknowledged.class)
                        && sent.from().equals(holders.get(3)));
        pay(processes, 3000);
        SimNetwork.Rule outage = world.links()
                .drop(sent ->
                        sent.carries(StorageMessage.Store.class) && sent.to().equals(holders.get(2)));
        pay(processes, 13_000);
        outage.lift();
        pay(processes, Timing.STANDARD.batchLifetimeMillis());

        List<Answer> later = pay(processes, 5000);
        world.runFor(1100);

        assertThat(later).hasSize(50).allMatch(Answer.Settled.class::isInstance);
    }

    private List<SimClient<ClientMachine>> start() {
        world.genesis()
                .nodes()
                .forEach(node ->
                        world.start(node, Simulation.honestProgram(keys, node.layer(), ExecutionTuning.SIMULATION)));
        world.runUntil(() -> world.nodes().stream().allMatch(SimNode::isReady));
        return Stream.generate(() ->
                        world.startClient(0, host -> new ClientMachine(keys.verifier(), 0, keys.memberSigner(0), host)))
                .limit(2)
                .toList();
    }

    /** The processes take turns. The list fills as the answers come. */
    private List<Answer> pay(List<SimClient<ClientMachine>> processes, long millis) {
        var answers = new ArrayList<Answer>();
        for (int sent = 0; sent < millis / GAP_MILLIS; sent++) {
            SimClient<ClientMachine> client = processes.get(sent % processes.size());
            Transaction transfer = keys.transfer(TransactionId.at(world.wallMillis(), world.random()), 0, 1, 1);
            client.run(() -> client.machine().submit(transfer, TIMEOUT_MILLIS, answers::add));
            world.runFor(GAP_MILLIS);
        }
        return answers;
    }
}
