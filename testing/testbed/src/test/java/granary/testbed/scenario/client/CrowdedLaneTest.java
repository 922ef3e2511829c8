package granary.testbed.scenario.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.ClientMachine;
import granary.client.answer.Answer;
import granary.execution.ExecutionTuning;
import granary.protocol.genesis.Timing;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionId;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimClient;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarting a node may cost a member time, but once every node is back its transfers must be saved again. */
class CrowdedLaneTest {
    private static final int TRANSFERS_PER_SECOND = 80;
    private static final long TIMEOUT_MILLIS = 10_000;

    private final TestGenesis keys =
            new TestGenesis(NetworkSize.SMALL, Timing.STANDARD, TestGenesis.ACCOUNTS).withOneDisperser();
    private final SimWorld world = new SimWorld(1, keys);

    @ParameterizedTest
    @ValueSource(ints = {2, 16})
    void aMembersProcessesRecoverFromOneRestartOfItsDisperser(int processes) {
        List<SimClient<ClientMachine>> clients = start(processes);
        List<Answer> before = load(clients, 10);

        SimNode disperser = world.node(world.genesis().disperserOf(0).orElseThrow());
        disperser.crash();
        load(clients, 1);
        disperser.start();
        load(clients, 180);
        List<Answer> after = load(clients, 30);
        load(clients, 11);

        assertThat(world.nodes()).allMatch(SimNode::isReady);
        assertThat(settled(before)).isEqualTo(10 * TRANSFERS_PER_SECOND);
        assertThat(settled(after))
                .as("saved within ten seconds, of those sent three minutes after the restart")
                .isEqualTo(30 * TRANSFERS_PER_SECOND);
    }

    @ParameterizedTest
    @ValueSource(ints = {16, 64})
    void aMembersProcessesShareItsLaneWhileItsDisperserStaysDown(int processes) {
        List<SimClient<ClientMachine>> clients = start(processes);
        world.node(world.genesis().disperserOf(0).orElseThrow()).crash();
        load(clients, 40);
        List<Answer> later = load(clients, 10);
        load(clients, 11);

        assertThat(settled(later))
                .as("saved within ten seconds, while the disperser is down")
                .isEqualTo(10 * TRANSFERS_PER_SECOND);
    }

    private List<SimClient<ClientMachine>> start(int processes) {
        world.genesis()
                .nodes()
                .forEach(node ->
                        world.start(node, Simulation.honestProgram(keys, node.layer(), ExecutionTuning.SIMULATION)));
        world.runUntil(() -> world.nodes().stream().allMatch(SimNode::isReady));
        return Stream.generate(() ->
                        world.startClient(0, host -> new ClientMachine(keys.verifier(), 0, keys.memberSigner(0), host)))
                .limit(processes)
                .toList();
    }

    /** The processes take turns. The list fills as the answers come. */
    private List<Answer> load(List<SimClient<ClientMachine>> clients, int seconds) {
        var answers = new ArrayList<Answer>();
        for (int sent = 0; sent < seconds * TRANSFERS_PER_SECOND; sent++) {
            SimClient<ClientMachine> client = clients.get(sent % clients.size());
            Transaction transfer = keys.transfer(TransactionId.at(world.wallMillis(), world.random()), 0, 1, 1);
            client.run(() -> client.machine().submit(transfer, TIMEOUT_MILLIS, answers::add));
            world.runFor(sent % 2 == 0 ? 12 : 13);
        }
        return answers;
    }

    private static long settled(List<Answer> answers) {
        return answers.stream().filter(Answer.Settled.class::isInstance).count();
    }
}
