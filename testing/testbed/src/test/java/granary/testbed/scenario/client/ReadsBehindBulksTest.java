package granary.testbed.scenario.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.ClientMachine;
import granary.client.answer.Answer;
import granary.execution.ExecutionTuning;
import granary.execution.index.IndexMode;
import granary.protocol.genesis.Timing;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionId;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimClient;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.cost.Costs;
import granary.testbed.sim.cost.Hardware;
import granary.testbed.sim.cost.WorkMeter;
import granary.testbed.sim.ledger.Simulation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every node is honest. One member sends fast and receives slowly, and reads once a second. Four of its callers each
 * send bulks, wait a short time, and send again what has no answer, as callers of the gateway do.
 */
class ReadsBehindBulksTest {
    private static final int CALLERS = 4;
    private static final int ROWS = 2000;
    private static final long WAIT_MILLIS = 3000;
    private static final long READ_TIMEOUT_MILLIS = 30_000;

    private final WorkMeter meter = new WorkMeter(Costs.SIGNING_SHARED, 1);
    private final TestGenesis keys = new TestGenesis(
            new NetworkSize(4, 4, 13), Timing.STANDARD, Collections.nCopies(4500, 1_000_000_000L), 45, meter);
    private final SimWorld world = new SimWorld(1, keys, Hardware.links(2, 1000), meter);
    private int unanswered;

    @ParameterizedTest
    @ValueSource(ints = {4, 2, 1})
    void readsAreAnsweredWhileBulksAreRetried(int megabits) {
        ExecutionTuning tuning = ExecutionTuning.STANDARD.with(IndexMode.OFF);
        keys.genesis()
                .nodes()
                .forEach(node -> world.create(node, Simulation.honestProgram(keys, node.layer(), tuning)));
        world.nodes().forEach(SimNode::start);
        SimClient<ClientMachine> client =
                world.startClient(0, host -> new ClientMachine(keys.verifier(), 0, keys.memberSigner(0), host));
        world.runFor(8000);
        client.host().link().setReceivingThrottle(megabits);

        for (int caller = 0; caller < CALLERS; caller++) {
            send(client, newBulk());
        }
        for (int second = 0; second < 45; second++) {
            client.run(() ->
                    client.machine().account(1, READ_TIMEOUT_MILLIS, read -> unanswered += read.isEmpty() ? 1 : 0));
            world.runFor(1000);
        }
        world.runFor(READ_TIMEOUT_MILLIS);

        assertThat(unanswered).as("reads that timed out").isZero();
    }

    private List<Transaction> newBulk() {
        return Stream.generate(() -> keys.transfer(TransactionId.at(world.wallMillis(), world.random()), 0, 1, 1))
                .limit(ROWS)
                .toList();
    }

    private void send(SimClient<ClientMachine> client, List<Transaction> rows) {
        var answers = new ArrayList<Answer>();
        var unsaved = new ArrayList<Transaction>();
        client.run(() -> rows.forEach(row -> client.machine().submit(row, WAIT_MILLIS, answer -> {
            answers.add(answer);
            if (!(answer instanceof Answer.Saved)) {
                unsaved.add(row);
            }
            if (answers.size() == rows.size()) {
                world.after(200, () -> send(client, unsaved.isEmpty() ? newBulk() : unsaved));
            }
        })));
    }
}
