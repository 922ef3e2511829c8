package granary.testbed.scenario.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.ClientMachine;
import granary.client.answer.Answer;
import granary.execution.ExecutionTuning;
import granary.execution.index.IndexMode;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Timing;
import granary.protocol.message.ExecutionMessage.Chunk;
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
import granary.testkit.Slow;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A wiped executor takes a snapshot of 33 MB over 20 Mbit/s. Four others fall silent as it begins, so every seal needs its
 * echo, and the blocks to be echoed share its link with the snapshot.
 */
@Slow
class TransfersBesideStateSyncTest {
    private final WorkMeter meter = new WorkMeter(Costs.SIGNING_SHARED, 1);
    private final TestGenesis keys = new TestGenesis(
            new NetworkSize(4, 4, 13), Timing.STANDARD, Collections.nCopies(300_000, 1_000_000_000L), 45, meter);
    private final SimWorld world =
            new SimWorld(1, keys, new Hardware(40, 500, 0, 1000, new Hardware.Sharing.Nothing()), meter);
    private final List<Answer> answers = new ArrayList<>();
    private long chunkBytes;

    @Test
    void noTransferIsLateAndTheSnapshotCrossesTheLinkOnce() {
        ExecutionTuning tuning = ExecutionTuning.STANDARD.with(IndexMode.OFF);
        keys.genesis()
                .nodes()
                .forEach(node -> world.create(node, Simulation.honestProgram(keys, node.layer(), tuning)));
        world.nodes().forEach(SimNode::start);
        SimClient<ClientMachine> client =
                world.startClient(0, host -> new ClientMachine(keys.verifier(), 0, keys.memberSigner(0), host));
        world.runFor(8000);
        keepPaying(client);
        world.runFor(75_000);
        SimNode wiped = world.nodes(Layer.EXECUTION).getLast();
        List<SimNode> silent = world.nodes(Layer.EXECUTION).subList(4, 8);
        silent.forEach(SimNode::markFaulty);
        world.links().drop(envelope -> chunkBytes > 100_000 && silent.contains(envelope.from()));
        world.links().rewrite(envelope -> {
            if (envelope.to() == wiped && envelope.message() instanceof Chunk chunk) {
                chunkBytes += chunk.bytes().length();
            }
            return envelope.message();
        });

        wiped.wipe();
        wiped.host().link().setReceivingThrottle(20);
        answers.clear();
        world.runUntil(wiped::isReady, 25_000);
        world.runFor(3000);

        assertThat(answers).as("answers within 2 s").hasSizeGreaterThan(100).allMatch(Answer.Saved.class::isInstance);
        assertThat(chunkBytes).isBetween(30_000_000L, 40_000_000L);
    }

    private void keepPaying(SimClient<ClientMachine> client) {
        var transfer = keys.transfer(TransactionId.at(world.wallMillis(), world.random()), 0, 1, 1);
        client.run(() -> client.machine().submit(transfer, 2000, answers::add));
        world.after(100, () -> keepPaying(client));
    }
}
