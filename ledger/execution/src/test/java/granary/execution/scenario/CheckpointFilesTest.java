package granary.execution.scenario;

import static granary.execution.scenario.Payers.BUSY;
import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.catchup.CheckpointKeeper;
import granary.execution.ledger.ExecutedBlock;
import granary.execution.ledger.history.LedgerHead;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Hash;
import granary.protocol.message.ChunkQuery;
import granary.protocol.message.ExecutionMessage.Chunk;
import granary.protocol.message.ExecutionMessage.ChunkRequest;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.ImmutableFiles.Name;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.Transaction;
import granary.testbed.sim.SimFiles;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testkit.Slow;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Slow
class CheckpointFilesTest {
    private static final int PERIOD = CheckpointKeeper.PERIOD_VOLUMES;

    private final AgedLayer aged = new AgedLayer(1, 3);
    private final ExecutionLayer layer = aged.layer;
    private final SimNode node = aged.node;

    @Test
    void aDamagedOrMissedCheckpointComesFromThePeersExactlyAsTheyWroteIt() {
        Name name = aged.awaitFile("checkpoints");
        assertThat(name.number()).isEqualTo(PERIOD);
        SimFiles.Contents written = contents(node, name);
        assertThat(layer.executors()).allMatch(peer -> contents(peer, name).equals(written));

        node.disk().files().rot(name, 0);
        aged.awaitMetric(node, "checkpoint_files.fetched", 1);
        assertThat(contents(node, name)).isEqualTo(written);

        node.wipe();
        aged.awaitMetric(node, "checkpoint_files.fetched", 2);
        assertThat(contents(node, name)).isEqualTo(written);
    }

    @ParameterizedTest
    @EnumSource
    void aPowerCutWhileOneIsWrittenLeavesNoneOrAWholeOneAndThePeersMakeItGood(SimFiles.Step step) {
        aged.world.runUntil(() -> node.height() == PERIOD);
        node.disk().files().crashAt(step);
        aged.world.runUntil(() -> !node.isUp());
        assertThat(node.monitor().metric("checkpoint_files.written")).isZero();
        node.start();

        Name name = aged.awaitFile("checkpoints");

        assertThat(contents(node, name)).isEqualTo(contents(layer.executor(1), name));
    }

    @Test
    void oneLiarsWordForAHeadIsNotTaken() {
        Name name = aged.awaitFile("checkpoints");
        aged.world.runFor(20_000);
        LedgerHead truth = layer.blockAt(PERIOD).head();
        var forged = Bytes.wrap(new LedgerHead(truth.header(), truth.state(), Hash.ZERO, truth.history()).encode());
        Set<Long> forHeads = new HashSet<>();
        SimNode liar = layer.executor(1);
        SimNetwork.Rule onlyTheLiar = aged.world
                .links()
                .drop(envelope -> envelope.message() instanceof ChunkRequest(long request, ChunkQuery.FilePart part)
                        && part.number() == 0
                        && forHeads.add(request)
                        && !envelope.to().equals(liar));
        layer.corrupt(
                liar,
                envelope -> envelope.message() instanceof Chunk chunk && forHeads.contains(chunk.request())
                        ? new Chunk(chunk.request(), 0, 1, forged)
                        : envelope.message());

        // Without batches it cannot run the old blocks, and write the file itself.
        SimNetwork.Rule noBatches = aged.world
                .links()
                .drop(envelope -> envelope.to().equals(node) && envelope.carries(StorageMessage.PiecesAnswer.class));
        node.wipe();
        aged.awaitMetric(node, "snapshot.adopted", 1);
        noBatches.lift();
        aged.world.runFor(20_000);

        assertThat(forHeads).isNotEmpty();
        assertThat(node.disk().files().durable().containsKey(name))
                .as("%s", node.monitor().counts())
                .isFalse();

        onlyTheLiar.lift();
        aged.awaitMetric(node, "checkpoint_files.fetched", 1);
        assertThat(contents(node, name)).isEqualTo(contents(layer.executor(2), name));
    }

    /** The lost block repeats an id and a key from before the checkpoint, so it needs both windows. */
    @Test
    void resultsThatEveryExecutorHasLostAreReplayedFromTheNearestCheckpoint() {
        aged.world.runUntil(() -> layer.chain.tip().height() == 2 * PERIOD - 3);
        long sinceMillis = layer.chain.tip().timeMillis();
        Transaction repeated = layer.transfer(3, 4, 9);
        layer.order(repeated, aged.payers.note(BUSY, sinceMillis, 77));
        aged.world.runUntil(() -> layer.chain.tip().height() == 2 * PERIOD + 4);
        ExecutedBlock lost = layer.order(repeated, aged.payers.note(BUSY, sinceMillis, 77), layer.transfer(5, 6, 1));
        assertThat(lost.results().count()).isEqualTo(2);
        assertThat(lost.results().get(0).outcome()).isEqualTo(Outcome.KEY_TAKEN);
        aged.world.runFor(20_000);

        loseEverywhere(lost.height());

        assertThat(node.monitor().metric("index.replayed_blocks")).isEqualTo(5);

        loseEverywhere(PERIOD + 7, aged.earlyHeight);
        assertThat(node.monitor().metric("index.replayed_blocks")).isEqualTo(5 + 7 + aged.earlyHeight);
        assertThat(node.monitor().metric("checkpoint_files.replayed_from")).isEqualTo(2);
    }

    @Test
    void aStartDoesNotWaitToHearAgainThatNobodyHasOne() {
        layer.executors().forEach(executor -> executor.disk().files().setRoom(0));
        aged.world.runUntil(() -> node.height() > PERIOD + 10);
        layer.executors().forEach(executor -> executor.disk().files().setRoom(Long.MAX_VALUE));
        layer.awaitReady();
        aged.world.runFor(2000);
        aged.world.links().drop(envelope -> envelope.message() instanceof ChunkRequest(long _, ChunkQuery.FilePart _));

        node.restart();

        aged.world.runUntil(node::isVerified);
        assertThat(AgedLayer.listed(node, "checkpoints")).isEmpty();
    }

    /** B2352. */
    @Test
    void oneThatEveryExecutorHasLostIsReportedAsLostAndStopsNothing() {
        Name name = aged.awaitFile("checkpoints");
        aged.world.runFor(20_000);
        SimFiles.Contents backup = contents(node, name);

        layer.executors().forEach(executor -> executor.disk().files().remove(name));
        aged.world.runFor(20_000);

        assertThat(layer.executors()).allMatch(SimNode::isReady);
        assertThat(node.status().detail()).isEqualTo("it has lost checkpoints 128, which its peers cannot supply");

        var results = new Name("results", aged.world.genesis().volumes().of(PERIOD + 7));
        SimFiles.Contents before = contents(node, results);
        layer.executors().forEach(executor -> executor.disk().files().remove(results));
        aged.world.runUntil(() -> before.equals(node.disk().files().durable().get(results)));

        node.disk().files().tamper(name, backup.bytes().array());
        aged.world.runUntil(() -> node.status().equals(NodeStatus.verifiedAt(node.height())));
    }

    /** The node cannot tell a lying refusal and a slow peer from a true refusal and a peer that is silent for good. */
    @Test
    void oneThatARefusalAndASilenceMadeSeemLostIsStillFetched() {
        Name name = aged.awaitFile("checkpoints");
        aged.world.runFor(20_000);
        layer.executor(1).disk().files().setRoom(0);
        layer.executor(1).disk().files().remove(name);
        SimNetwork.Rule silence = aged.world
                .links()
                .drop(envelope -> envelope.to().equals(layer.executor(2))
                        && envelope.message() instanceof ChunkRequest(long _, ChunkQuery.FilePart _));
        node.disk().files().remove(name);
        aged.world.runUntil(() -> node.status().detail().contains("its peers cannot supply"));

        silence.lift();

        aged.world.runUntil(() -> node.status().equals(NodeStatus.verifiedAt(node.height())));
        assertThat(contents(node, name)).isEqualTo(contents(layer.executor(2), name));
    }

    /** Each executor is wiped as soon as the one before says that it is ready. */
    @Test
    void checkpointsOutliveTheReplacementOfEveryDiskInTurn() {
        aged.world.runFor(70_000);
        List<Name> written = AgedLayer.listed(node, "checkpoints");

        for (SimNode executor : layer.executors()) {
            executor.wipe();
            aged.world.runUntil(executor::isReady);

            assertThat(executor.disk().files().durable().keySet()).containsAll(written);
        }
        assertThat(written).hasSize(2);
    }

    /** B2244. */
    @Test
    void anExecutorThatCouldNotWriteOrRepairOneIsNotReadyUntilItHasIt() {
        SimFiles files = node.disk().files();
        files.setRoom(0);
        aged.world.runUntil(() -> node.height() > PERIOD + 10);

        for (int fetched = 1; fetched <= 2; fetched++) {
            assertThat(aged.world.reaches(node::isReady, 5000))
                    .as("before fetch %d", fetched)
                    .isFalse();
            files.setRoom(Long.MAX_VALUE);
            aged.world.runUntil(node::isReady);
            Name name = aged.awaitFile("checkpoints");
            assertThat(contents(node, name)).isEqualTo(contents(layer.executor(1), name));

            // The disk no longer lists the old damage, so the node must find the new.
            aged.world.runFor(1000);
            files.setRoom(0);
            files.rot(name, contents(node, name).bytes().length() / 2);
            long damaged = node.monitor().metric("history.files_damaged");
            node.restart();
            // It may be ready until it has read that far, but not verified.
            aged.world.runUntil(
                    () -> node.isVerified() || node.monitor().metric("history.files_damaged") > damaged, 1000);
            assertThat(node.isVerified()).isFalse();
        }
    }

    /** B2244. */
    @Test
    void silentPeersDoNotShowThatADamagedOneCannotBeRepaired() {
        Name name = checkpointOfTwoFrames();
        node.disk().files().rot(name, -400);
        SimNetwork.Rule silence = aged.world
                .links()
                .drop(envelope -> envelope.message() instanceof ChunkRequest(long _, ChunkQuery.FilePart _));

        node.restart();

        assertThat(aged.world.reaches(node::isVerified, 40_000)).isFalse();
        silence.lift();
        aged.world.runUntil(node::isVerified);
        assertThat(contents(node, name)).isEqualTo(contents(layer.executor(1), name));
    }

    /** B2248. */
    @Test
    void aWipedExecutorGoesOnWithoutOneThatIsDamagedAtEveryPeer() {
        Name name = checkpointOfTwoFrames();
        layer.executors().forEach(executor -> executor.disk().files().rot(name, -400));
        SimNetwork.Rule noBatches = aged.world
                .links()
                .drop(envelope -> envelope.to().equals(node) && envelope.carries(StorageMessage.PiecesAnswer.class));

        node.wipe();
        aged.awaitMetric(node, "snapshot.adopted", 1);
        noBatches.lift();

        assertThat(aged.world.reaches(node::isReady, 60_000)).isTrue();
        assertThat(node.disk().files().durable()).doesNotContainKey(name);
    }

    /** The keys fill the frame that has the head, and the results are in the next. */
    private Name checkpointOfTwoFrames() {
        aged.world.runUntil(() -> layer.chain.tip().height() == PERIOD - 5);
        aged.payers.use(BUSY, 400);
        Name name = aged.awaitFile("checkpoints");
        layer.setLoad(0);
        aged.world.runFor(20_000);
        return name;
    }

    private void loseEverywhere(long... heights) {
        for (SimNode executor : layer.executors()) {
            LongStream.of(heights).forEach(height -> executor.disk().files().remove(new Name("results", height - 1)));
        }
        layer.awaitState(node, NodeStatus.State.REFILLING);
        layer.executors().forEach(aged::assertHoldsEverything);
    }

    private static SimFiles.Contents contents(SimNode executor, Name name) {
        return executor.disk().files().durable().get(name);
    }
}
