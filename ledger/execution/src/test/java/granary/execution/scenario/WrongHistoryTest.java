package granary.execution.scenario;

import static granary.execution.scenario.ExecutionLayer.BLOCK_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.message.ChunkQuery;
import granary.protocol.message.ExecutionMessage.Attested;
import granary.protocol.message.ExecutionMessage.ChunkRequest;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.Workers;
import granary.protocol.transaction.Transaction;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verified;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An executor's machine once runs a block wrongly, at a time when it compares no roots. It must never be ready with that on its disk. */
class WrongHistoryTest {
    private final ExecutionLayer layer = ExecutionLayer.small();
    private final SimWorld world = layer.world;
    private final SimNode node = layer.executor(0);
    private final Set<AvailabilityCertificate> misjudged = new HashSet<>();

    @BeforeEach
    void installTheFault() {
        world.allowWaitsOf(30_000);
        node.markFaulty();
        node.wrap(
                program -> (identity, host, disk) -> program.create(identity, host.with(flawed(host.workers())), disk));
        node.restart();
        layer.setLoad(1);
        world.runFor(20 * BLOCK_MILLIS);
    }

    /** The first number decides whether the wrong block is under the checkpoint, and the second whether the snapshot leaves a gap. */
    @ParameterizedTest
    @CsvSource({"0, 60", "0, 600", "20, 60", "20, 600"})
    void aSnapshotDoesNotHideIt(int blocksRunAfter, int blocksMissed) {
        runWronglyAndStop(blocksRunAfter);
        world.runFor(blocksMissed * BLOCK_MILLIS);
        starve();

        node.start();

        assertHaltsAfterEachStart();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void runningTheBlockAgainDoesNotHideIt(int blocksMissed) {
        runWronglyAndStop(0);
        world.runFor(blocksMissed * BLOCK_MILLIS);

        node.start();

        assertHaltsAfterEachStart();
    }

    /** In the first case the ledger writes over records that the download has stored, and no gap is left. */
    @ParameterizedTest
    @ValueSource(ints = {230, 600})
    void aSnapshotDoesNotHideABlockThatRanDuringItsDownload(int blocksMissed) {
        node.crash();
        world.runFor(40 * BLOCK_MILLIS);
        long wrongHeight = orderMisjudgedBlock();
        world.runFor(blocksMissed * BLOCK_MILLIS);
        SimNetwork.Rule noReplay = starve();
        SimNetwork.Rule unfinished =
                world.links().hold(sent -> sent.message() instanceof ChunkRequest(long _, ChunkQuery.Results _));
        node.start();
        world.runUntil(() -> node.status().detail().contains("the id window"));
        world.runFor(500);
        noReplay.lift();
        world.runUntil(() -> node.height() > wrongHeight);
        starve();

        unfinished.lift();

        assertHaltsAfterEachStart();
    }

    private void runWronglyAndStop(int blocksRunAfter) {
        SimNetwork.Rule unheard = world.links().drop(sent -> sent.to().equals(node) && sent.carries(Attested.class));
        world.runUntil(() -> node.monitor().metric("checkpoint_height") == node.height());
        long wrongHeight = orderMisjudgedBlock();
        world.runUntil(() -> node.height() > wrongHeight + blocksRunAfter);
        world.runFor(BLOCK_MILLIS / 2);
        assertThat(node.monitor().metric("checkpoint_height") >= wrongHeight).isEqualTo(blocksRunAfter > 0);
        node.disk().writeBack();
        node.crash();
        unheard.lift();
    }

    private long orderMisjudgedBlock() {
        Transaction transfer = layer.transfer(1, 2, 500);
        AvailabilityCertificate certificate = layer.chain.certificate(List.of(layer.disperse(transfer)));
        misjudged.add(certificate);
        return layer.order(certificate, List.of(transfer)).height();
    }

    private void assertHaltsAfterEachStart() {
        for (int start = 0; start < 2; start++) {
            world.runUntil(() -> node.isReady() || node.status().state() == NodeStatus.State.HALTED);
            assertThat(node.status().state()).isEqualTo(NodeStatus.State.HALTED);
            node.restart();
        }
    }

    /** Keeps the replay from overtaking a snapshot. */
    private SimNetwork.Rule starve() {
        return world.links()
                .drop(sent -> sent.to().equals(node)
                        && sent.carries(StorageMessage.PiecesAnswer.class)
                        && node.monitor().metric("snapshot.adopted") == 0);
    }

    /** Takes a true certificate for false, once, so that the ledger skips its batch. */
    private Workers flawed(Workers workers) {
        return new Workers() {
            @Override
            @SuppressWarnings("unchecked")
            public <T> void run(Supplier<T> task, Consumer<T> done) {
                workers.run(task, result -> {
                    boolean fails = result instanceof Verified<?> verified
                            && verified.value() instanceof AvailabilityCertificate certificate
                            && misjudged.remove(certificate);
                    done.accept(fails ? (T) new Rejected<>(Fault.BAD_SIGNATURE) : result);
                });
            }

            @Override
            public <T> void runInBackground(Supplier<T> task, Consumer<T> done) {
                workers.runInBackground(task, done);
            }
        };
    }
}
