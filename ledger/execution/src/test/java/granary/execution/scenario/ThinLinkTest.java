package granary.execution.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.ExecutionNode;
import granary.execution.ExecutionTuning;
import granary.execution.index.IndexMode;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ExecutionMessage.Chunk;
import granary.protocol.message.StorageMessage.PiecesAnswer;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionId;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testkit.Slow;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A wiped executor takes a snapshot of 25 pages over a link of 1 MB/s, which its twelve peers' answers share evenly. */
@Slow
class ThinLinkTest {
    private static final long STEP_MILLIS = 10;
    private static final long BYTES_PER_STEP = 10_000;
    private static final long BLOCK_MILLIS = 100;

    private static final class Transfer {
        final SimMessage envelope;
        long leftBytes;

        Transfer(SimMessage envelope, long bytes) {
            this.envelope = envelope;
            leftBytes = bytes;
        }
    }

    private final TestGenesis keys = new TestGenesis(new NetworkSize(4, 4, 13), TestGenesis.SHORT_TIMING, 100_000);
    private final SimWorld world = new SimWorld(1, keys);
    private final ChainWithStorage chain = new ChainWithStorage(world);
    private final Map<SimProcess, Deque<Transfer>> inFlight = new LinkedHashMap<>();

    @Test
    void snapshotArrivesAlthoughEveryPageOutlastsTheFirstTimeout() {
        ExecutionTuning tuning = ExecutionTuning.STANDARD.with(IndexMode.OFF);
        for (NodeId id : keys.genesis().execution().nodes()) {
            world.create(
                    id, (identity, host, disk) -> new ExecutionNode(identity, host, disk, keys.accounts(), tuning));
        }
        SimNode learner = world.node(NodeId.execution(12));
        world.nodes(Layer.EXECUTION).subList(0, 12).forEach(SimNode::start);
        world.after(BLOCK_MILLIS, this::beat);
        world.runFor(60_000);
        limitLinkTo(learner);
        // This stands for a history that is too long to replay.
        world.links().drop(envelope -> envelope.to().equals(learner) && envelope.carries(PiecesAnswer.class));

        learner.start();
        boolean adopted = world.reaches(() -> learner.monitor().metric("snapshot.adopted") > 0, 120_000);

        assertThat(adopted)
                .as("a snapshot was adopted within 120 s; the node is %s", learner.status())
                .isTrue();
    }

    private void beat() {
        world.after(BLOCK_MILLIS, this::beat);
        chain.append(
                world.wallMillis(),
                chain.certificate(
                        chain.tip().height() == 0
                                ? List.of(chain.disperse(chain.encode(List.of(payment())), world.wallMillis()))
                                : List.of()));
    }

    private Transaction payment() {
        return keys.transfer(TransactionId.at(world.wallMillis(), world.random()), 1, 2, 3);
    }

    private void limitLinkTo(SimNode learner) {
        world.links().rewrite(envelope -> {
            if (envelope.to().equals(learner) && envelope.message() instanceof Chunk chunk) {
                inFlight.computeIfAbsent(envelope.from(), _ -> new ArrayDeque<>())
                        .add(new Transfer(envelope, chunk.bytes().length()));
                return null;
            }
            return envelope.message();
        });
        carry();
    }

    private void carry() {
        world.after(STEP_MILLIS, this::carry);
        inFlight.values().removeIf(Deque::isEmpty);
        for (Deque<Transfer> ofPeer : inFlight.values()) {
            ofPeer.getFirst().leftBytes -= BYTES_PER_STEP / inFlight.size();
            if (ofPeer.getFirst().leftBytes <= 0) {
                world.links().inject(ofPeer.remove().envelope);
            }
        }
    }
}
