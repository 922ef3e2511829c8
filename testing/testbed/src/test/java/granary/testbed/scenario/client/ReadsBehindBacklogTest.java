package granary.testbed.scenario.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.ClientMachine;
import granary.execution.ExecutionTuning;
import granary.execution.index.IndexMode;
import granary.protocol.genesis.Timing;
import granary.protocol.message.ClientMessage;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionId;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.Observer;
import granary.testbed.sim.SimClient;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.cost.Costs;
import granary.testbed.sim.cost.Hardware;
import granary.testbed.sim.cost.WorkMeter;
import granary.testbed.sim.ledger.Simulation;
import java.util.Collections;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every node is honest and idle. One member has a slow link, reads once a second, and may have a backlog of transfers. */
class ReadsBehindBacklogTest {
    private static final int MEGABITS = 2;
    private static final long READ_TIMEOUT_MILLIS = 30_000;

    private final WorkMeter meter = new WorkMeter(Costs.SIGNING_SHARED, 1);
    private final TestGenesis keys = new TestGenesis(
            new NetworkSize(4, 7, 13), Timing.STANDARD, Collections.nCopies(4500, 1_000_000_000L), 45, meter);
    private final SimWorld world = new SimWorld(1, keys, Hardware.links(40, 1000), meter);
    private int open;
    private int saved;
    private long resultsReceived;
    private long keysWatched;
    private int unanswered;

    @ParameterizedTest
    @ValueSource(ints = {0, 8000})
    void readsAreAnsweredWhileTransfersAreSaved(int backlog) {
        ExecutionTuning tuning = ExecutionTuning.STANDARD.with(IndexMode.OFF);
        keys.genesis()
                .nodes()
                .forEach(node -> world.create(node, Simulation.honestProgram(keys, node.layer(), tuning)));
        world.nodes().forEach(SimNode::start);
        SimClient<ClientMachine> client =
                world.startClient(0, host -> new ClientMachine(keys.verifier(), 0, keys.memberSigner(0), host));
        world.runFor(8000);
        client.host().link().setThrottle(MEGABITS);
        world.observe(new Observer() {
            @Override
            public void delivered(SimMessage envelope) {
                if (envelope.message() instanceof ClientMessage.Outcomes outcomes) {
                    outcomes.blocks()
                            .forEach(block -> resultsReceived += block.results().size());
                } else if (envelope.message() instanceof ClientMessage.Watch watch) {
                    keysWatched += watch.keys().size();
                }
            }
        });

        for (int second = 0; second < 120; second++) {
            for (; open < backlog; open++) {
                Transaction transfer = keys.transfer(TransactionId.at(world.wallMillis(), world.random()), 0, 1, 1);
                client.run(() -> client.machine().submit(transfer, 86_400_000, _ -> {
                    open--;
                    saved++;
                }));
            }
            client.run(() ->
                    client.machine().account(1, READ_TIMEOUT_MILLIS, read -> unanswered += read.isEmpty() ? 1 : 0));
            world.runFor(1000);
        }

        assertThat(unanswered)
                .as(
                        "reads that timed out, while %d transfers were saved with %d keys watched and %d results received",
                        saved, keysWatched, resultsReceived)
                .isZero();
    }
}
