package granary.execution.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.ledger.ExecutedBlock;
import granary.protocol.chain.Block;
import granary.protocol.codec.Bytes;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ChunkQuery;
import granary.protocol.message.ExecutionMessage;
import granary.protocol.message.Message;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.Disk;
import granary.protocol.port.Writes;
import granary.protocol.transaction.Transaction;
import granary.protocol.verify.Fault;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.Observer;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Executors that come back after a crash, with an old disk, or with none. */
class CatchUpTest {
    private static final long LONG_HISTORY_MILLIS = 300 * ExecutionLayer.BLOCK_MILLIS;

    private final ExecutionLayer layer =
            new ExecutionLayer(1, new TestGenesis(new NetworkSize(4, 4, 7), TestGenesis.SHORT_TIMING, 9000));
    private final SimWorld world = layer.world;
    private final QueryClient client = layer.inquirer(0);
    private final SimNode stateSyncClient = layer.executor(6);
    private final Transaction ancient = layer.transfer(1, 2, 500);
    private final long ancientHeight = layer.order(ancient).height();

    @Test
    void restartAfterAPowerCutReplaysOnlyWhatFollowedTheCheckpoint() {
        runUnderLoad(20_000);
        layer.setOrdering(false);
        layer.awaitReady();
        long resultsBefore = stateSyncClient.monitor().metric("results");

        layer.executors().forEach(SimNode::cutPower);
        layer.executors().forEach(SimNode::start);
        layer.awaitReady();

        assertThat(stateSyncClient.monitor().metric("results") - resultsBefore).isLessThan(resultsBefore / 10);
        assertThat(client.receiptFrom(stateSyncClient, ancient).height()).isEqualTo(ancientHeight);
    }

    @Test
    void powerCutAsSoonAsACheckpointIsDurableLosesNoId() {
        byte[] checkpointKey = {1};
        layer.setLoad(3);
        world.allowWaitsOf(20_000);
        for (int round = 0; round < 3; round++) {
            byte[] before = stateSyncClient.disk().durableValue(checkpointKey);
            world.runUntil(() -> !Arrays.equals(before, stateSyncClient.disk().durableValue(checkpointKey)));

            stateSyncClient.cutPower();
            stateSyncClient.start();
        }
        runUnderLoad(LONG_HISTORY_MILLIS);

        assertThat(client.receiptFrom(stateSyncClient, ancient).height()).isEqualTo(ancientHeight);
    }

    @Test
    void transferResentAfterASnapshotIsNotPaidTwice() {
        runUnderLoad(LONG_HISTORY_MILLIS);
        Transaction transfer = layer.transfer(3, 4, 700);
        long height = layer.order(transfer).height();
        world.runFor(1000);

        stateSyncClient.wipe();
        world.runUntil(() -> stateSyncClient.monitor().metric("snapshot.adopted") == 1);
        ExecutedBlock resent = layer.order(transfer);

        assertThat(transfer.key()
                        .id()
                        .mayRunAt(resent.head().timeMillis(), world.genesis().timing()))
                .isTrue();
        world.allowWaitsOf(4000);
        assertThat(client.balanceFrom(stateSyncClient, 4, resent.height()))
                .isEqualTo(TestGenesis.OPENING_BALANCE + 700);
        assertThat(client.receiptFrom(stateSyncClient, transfer).height()).isEqualTo(height);
    }

    @Test
    void noBlockRunsOnASnapshotWhoseIdWindowIsMissing() {
        runUnderLoad(LONG_HISTORY_MILLIS);
        long tip = layer.chain.tip().height();
        SimNetwork.Rule noResults = dropRequests(ChunkQuery.Results.class::isInstance);

        stateSyncClient.wipe();
        world.runFor(3000);
        assertThat(stateSyncClient.status().detail()).contains("the id window");
        assertThat(stateSyncClient.height()).isLessThan(tip);

        noResults.lift();
        world.allowWaitsOf(4000);
        layer.awaitReady();
    }

    @Test
    void nodeWithoutOlderResultsIsNotReadyAndSignsNoAbsenceForThem() {
        runUnderLoad(LONG_HISTORY_MILLIS);
        SimNetwork.Rule noOldRecords =
                dropRequests(wanted -> wanted instanceof ChunkQuery.Records records && records.first() == 1);
        stateSyncClient.wipe();
        layer.awaitState(stateSyncClient, NodeStatus.State.REFILLING);
        stateSyncClient.restart();
        layer.awaitState(stateSyncClient, NodeStatus.State.REFILLING);

        client.watch(stateSyncClient, ancient);
        world.runFor(2000);
        assertThat(client.absences()).isEmpty();
        assertThat(client.receipts()).isEmpty();

        noOldRecords.lift();
        layer.awaitReady();
        assertThat(client.receiptFrom(stateSyncClient, ancient).height()).isEqualTo(ancientHeight);
    }

    /** Wherever the gap ends, some of these ran within it, and have a window that ends above it. */
    @Test
    void nodeThatHasAPartOfAnIdsWindowSignsNoAbsence() {
        var ran = new ArrayList<Transaction>();
        for (long millis = 0; millis < LONG_HISTORY_MILLIS; millis += 2000) {
            ran.add(layer.transfer(3, 4, 1));
            layer.order(ran.getLast());
            runUnderLoad(2000);
        }
        dropRequests(wanted -> wanted instanceof ChunkQuery.Records records && records.first() == 1);
        stateSyncClient.wipe();
        layer.awaitState(stateSyncClient, NodeStatus.State.REFILLING);

        ran.forEach(transfer -> client.watch(stateSyncClient, transfer));
        world.runFor(10_000);

        assertThat(client.absences()).isEmpty();
        assertThat(client.receipts()).isNotEmpty().hasSizeLessThan(ran.size());
    }

    @Test
    void nodeThatKeepsPaceSomeBlocksBehindStillGetsItsOlderResults() {
        runUnderLoad(LONG_HISTORY_MILLIS);
        world.links().rewrite(envelope -> {
            if (envelope.to().equals(stateSyncClient) && envelope.message() instanceof StorageMessage.PiecesAnswer) {
                world.after(5 * ExecutionLayer.BLOCK_MILLIS, () -> world.links().inject(envelope));
                return null;
            }
            return envelope.message();
        });

        stateSyncClient.wipe();
        world.allowWaitsOf(5000);
        layer.awaitState(stateSyncClient, NodeStatus.State.READY);

        assertThat(stateSyncClient.monitor().metric("snapshot.adopted")).isPositive();
        assertThat(stateSyncClient.monitor().metric("lag_blocks")).isGreaterThan(2);
        assertThat(client.receiptFrom(stateSyncClient, ancient).height()).isEqualTo(ancientHeight);
    }

    @Test
    void peersServeOneHeightAlthoughTheyHaveRunPastIt() {
        runUnderLoad(10_000);
        layer.setLoad(50);
        SimNetwork.Rule slow = world.links()
                .hold(envelope -> envelope.message() instanceof ExecutionMessage.ChunkRequest request
                        && request.wanted() instanceof ChunkQuery.Page);
        stateSyncClient.wipe();
        world.runFor(3000);

        slow.lift();
        layer.awaitReady();

        assertThat(stateSyncClient.monitor().metric("snapshot.adopted")).isEqualTo(1);
        assertThat(stateSyncClient.monitor().metric("snapshot.abandoned")).isZero();
        assertThat(stateSyncClient.monitor().blames()).isEmpty();
    }

    @Test
    void peerThatLiesIsBlamedWhicheverChunkItSpoils() {
        runUnderLoad(10_000);
        List<SimNode> peers = layer.executors().subList(0, 6);
        for (Class<? extends ChunkQuery> kind : List.of(
                ChunkQuery.Head.class, ChunkQuery.Page.class, ChunkQuery.Records.class, ChunkQuery.Results.class)) {
            var spoiler = new Spoiler(kind);
            SimNetwork.Rule lie = world.links().rewrite(spoiler::spoilFirstAnswer);

            stateSyncClient.wipe();
            layer.awaitReady();
            lie.lift();

            assertThat(spoiler.liar).isIn(peers);
            assertThat(spoiler.blamed).as("blamed for %s", kind).containsExactly(spoiler.liar.id());
        }
    }

    @Test
    void snapshotArrivesAlthoughOnePeerStallsAndOneSendsRubbish() {
        runUnderLoad(LONG_HISTORY_MILLIS);
        layer.corrupt(
                layer.executor(0),
                envelope -> envelope.carries(ExecutionMessage.Chunk.class) ? null : envelope.message());
        layer.corrupt(
                layer.executor(1),
                envelope -> envelope.message() instanceof ExecutionMessage.Chunk chunk
                        ? spoilt(chunk)
                        : envelope.message());

        stateSyncClient.wipe();
        world.allowWaitsOf(8000);
        layer.awaitReady();

        assertThat(stateSyncClient.monitor().metric("snapshot.adopted")).isEqualTo(1);
        assertThat(client.receiptFrom(stateSyncClient, ancient).height()).isEqualTo(ancientHeight);
    }

    @Test
    void fullestBlockIsFetchedWholeAmongResultsThatFillSeveralChunks() {
        List<Transaction> crowd = Stream.generate(() -> layer.transfer(3, 4, 1))
                .limit(Block.STANDARD_WEIGHT)
                .toList();
        List<Transaction> more = Stream.generate(() -> layer.transfer(3, 4, 1))
                .limit(20_000 - Block.STANDARD_WEIGHT)
                .toList();
        assertThat(layer.order(crowd.toArray(Transaction[]::new))
                                .results()
                                .bytes()
                                .length()
                        + layer.order(more.toArray(Transaction[]::new))
                                .results()
                                .bytes()
                                .length())
                .isGreaterThan(ExecutionMessage.Chunk.MAX_PART_BYTES);
        runUnderLoad(10_000);

        stateSyncClient.wipe();
        layer.awaitReady();

        assertThat(stateSyncClient.monitor().metric("snapshot.adopted")).isEqualTo(1);
        assertThat(client.receiptFrom(stateSyncClient, crowd.getLast()).position())
                .isEqualTo(Block.STANDARD_WEIGHT - 1);
        assertThat(client.receiptFrom(stateSyncClient, more.getLast()).position())
                .isEqualTo(more.size() - 1);
    }

    @Test
    void answerThatIsTooLongForOnePartIsSentWholeInSeveral() {
        var expected = new ByteArrayOutputStream();
        var heights = new ArrayList<Long>();
        for (int block = 0; block < 2; block++) {
            ExecutedBlock ran = layer.order(
                    Stream.generate(() -> layer.transfer(3, 4, 1)).limit(10_000).toArray(Transaction[]::new));
            expected.writeBytes(ran.results().bytes().array());
            heights.add(ran.height());
        }
        world.runFor(3000);
        stateSyncClient.crash();
        ScriptedMachine asker = world.scripted(stateSyncClient.id());
        world.runFor(100);

        asker.send(
                layer.executor(0).id(),
                new ExecutionMessage.ChunkRequest(1, new ChunkQuery.Results(heights.getFirst(), heights.getLast())));
        world.runFor(3000);

        List<ExecutionMessage.Chunk> parts = asker.received(ExecutionMessage.Chunk.class).stream()
                .sorted(Comparator.comparingInt(ExecutionMessage.Chunk::part))
                .toList();
        int count = 1
                + Math.ceilDiv(
                        expected.size() - ExecutionMessage.Chunk.FIRST_PART_BYTES,
                        ExecutionMessage.Chunk.MAX_PART_BYTES);
        assertThat(parts)
                .map(ExecutionMessage.Chunk::part)
                .isEqualTo(IntStream.range(0, count).boxed().toList());
        assertThat(parts).hasSizeGreaterThan(1).allMatch(part -> part.parts() == count);
        var joined = new ByteArrayOutputStream();
        parts.forEach(part -> joined.writeBytes(part.bytes().array()));
        assertThat(joined.toByteArray()).isEqualTo(expected.toByteArray());
    }

    @Test
    void learnerJoinsAnswersWhosePartsComeInTheWrongOrder() {
        runUnderLoad(10_000);
        world.links().rewrite(envelope -> {
            if (!(envelope.message() instanceof ExecutionMessage.Chunk whole) || whole.parts() != 1) {
                return envelope.message();
            }
            byte[] bytes = whole.bytes().array();
            Bytes head = Bytes.wrap(Arrays.copyOfRange(bytes, 0, bytes.length / 2));
            Bytes tail = Bytes.wrap(Arrays.copyOfRange(bytes, bytes.length / 2, bytes.length));
            var first = new ExecutionMessage.Chunk(whole.request(), 0, 2, head);
            world.after(10, () -> world.links().inject(new SimMessage(envelope.from(), envelope.to(), first)));
            return new ExecutionMessage.Chunk(whole.request(), 1, 2, tail);
        });

        stateSyncClient.wipe();
        layer.awaitReady();

        assertThat(stateSyncClient.monitor().metric("snapshot.adopted")).isEqualTo(1);
        assertThat(stateSyncClient.monitor().blames()).isEmpty();
        assertThat(client.receiptFrom(stateSyncClient, ancient).height()).isEqualTo(ancientHeight);
    }

    @Test
    void runningNodeThatFellFarBehindTakesASnapshotWithoutARestart() {
        runUnderLoad(3000);
        SimNetwork.Rule noPieces = world.links()
                .drop(envelope ->
                        envelope.to().equals(stateSyncClient) && envelope.carries(StorageMessage.PiecesAnswer.class));

        world.allowWaitsOf(12_000);
        world.runUntil(() -> stateSyncClient.monitor().metric("snapshot.adopted") > 0);
        noPieces.lift();
        layer.awaitReady();

        assertThat(client.receiptFrom(stateSyncClient, ancient).height()).isEqualTo(ancientHeight);
    }

    @Test
    void executorsThatWereAllWipedReplayFromStorage() {
        runUnderLoad(20_000);

        layer.executors().forEach(SimNode::wipe);
        world.allowWaitsOf(5000);
        layer.awaitReady();

        assertThat(client.receiptFrom(stateSyncClient, ancient).height()).isEqualTo(ancientHeight);
        assertThat(layer.executors())
                .anyMatch(node -> client.rootsOf(node).getFirst().statement().height() == 1);
    }

    @Test
    void offerThatNobodyHonoursDoesNotStopTheReplay() {
        runUnderLoad(20_000);
        dropRequests(ChunkQuery.Page.class::isInstance);

        stateSyncClient.wipe();
        world.allowWaitsOf(15_000);
        layer.awaitReady();

        assertThat(stateSyncClient.monitor().metric("snapshot.adopted")).isZero();
        assertThat(client.rootsOf(stateSyncClient).getFirst().statement())
                .isEqualTo(layer.blockAt(1).attestation());
    }

    /** Only after one snapshot has failed does the replay race the next. */
    @Test
    void snapshotThatArrivesAfterTheReplayHasWonIsNotAdopted() {
        runUnderLoad(5000);
        layer.setOrdering(false);
        SimNetwork.Rule slowReplay = world.links()
                .hold(envelope ->
                        envelope.to().equals(stateSyncClient) && envelope.carries(StorageMessage.PiecesAnswer.class));
        SimNetwork.Rule slowSnapshot = world.links()
                .hold(envelope -> envelope.message() instanceof ExecutionMessage.ChunkRequest request
                        && request.wanted() instanceof ChunkQuery.Page);
        stateSyncClient.wipe();
        world.allowWaitsOf(15_000);
        world.runUntil(() -> stateSyncClient.monitor().metric("snapshot.abandoned") == 1
                && stateSyncClient.status().detail().contains("pages of the register"));
        slowReplay.lift();
        layer.awaitReady();

        slowSnapshot.lift();
        world.runFor(10_000);

        assertThat(stateSyncClient.monitor().metric("snapshot.abandoned")).isEqualTo(1);
        assertThat(stateSyncClient.monitor().metric("snapshot.adopted")).isZero();
        assertThat(client.receiptFrom(stateSyncClient, ancient).height()).isEqualTo(ancientHeight);
    }

    @Test
    void resultsThatNoExecutorHoldsAnyMoreAreReplayedFromStorage() {
        runUnderLoad(LONG_HISTORY_MILLIS);
        SimNetwork.Rule noOldRecords =
                dropRequests(wanted -> wanted instanceof ChunkQuery.Records records && records.first() == 1);
        for (SimNode node : layer.executors()) {
            node.wipe();
            layer.awaitState(node, NodeStatus.State.REFILLING);
        }

        noOldRecords.lift();
        world.allowWaitsOf(50_000);
        layer.awaitReady();

        assertThat(layer.executors()).anyMatch(node -> node.monitor().metric("replays_from_genesis") == 1);
        assertThat(client.receiptFrom(stateSyncClient, ancient).height()).isEqualTo(ancientHeight);
    }

    @Test
    void checkpointThatDoesNotMatchItsRootStopsTheNodeUntilItsOperatorSetsTheDiskAside() {
        runUnderLoad(5000);
        stateSyncClient.crash();
        Disk.Entry delta = stateSyncClient.disk().copy().entries().stream()
                .filter(entry -> entry.key().array()[0] == (byte) Writes.SHORT_LIVED)
                .toList()
                .getLast();
        byte[] changed = delta.value().array().clone();
        changed[changed.length - 1] ^= 1;
        stateSyncClient.disk().tamper(new Writes().put(delta.key().array(), changed));
        // The simulator lets only a faulty node, or a bad release, fail to read its disk.
        stateSyncClient.markFaulty();

        stateSyncClient.start();
        world.runUntil(stateSyncClient::hasStoppedOnUnreadableData);
        assertThat(stateSyncClient.disk().durableValue(delta.key().array())).isEqualTo(changed);
        stateSyncClient.wipe();
        layer.awaitState(stateSyncClient, NodeStatus.State.READY);

        assertThat(stateSyncClient.monitor().metric("snapshot.adopted")).isEqualTo(1);
    }

    private void runUnderLoad(long millis) {
        layer.setLoad(3);
        world.runFor(millis);
    }

    private SimNetwork.Rule dropRequests(Predicate<ChunkQuery> matches) {
        return world.links()
                .drop(envelope -> envelope.message() instanceof ExecutionMessage.ChunkRequest request
                        && matches.test(request.wanted()));
    }

    private static ExecutionMessage.Chunk spoilt(ExecutionMessage.Chunk chunk) {
        byte[] bytes = chunk.bytes().array().clone();
        if (bytes.length > 0) {
            bytes[bytes.length - 2] ^= 1;
        }
        return new ExecutionMessage.Chunk(chunk.request(), chunk.part(), chunk.parts(), Bytes.wrap(bytes));
    }

    /** Changes one bit in the answer to the first request of one kind, and notes who is blamed. */
    private final class Spoiler implements Observer {
        private final Class<? extends ChunkQuery> kind;
        private final List<Peer> blamed = new ArrayList<>();
        private SimNode liar;
        private long request;

        Spoiler(Class<? extends ChunkQuery> kind) {
            this.kind = kind;
            world.observe(this);
        }

        Message spoilFirstAnswer(SimMessage envelope) {
            if (liar == null
                    && envelope.message() instanceof ExecutionMessage.ChunkRequest asked
                    && kind.isInstance(asked.wanted())) {
                liar = (SimNode) envelope.to();
                request = asked.request();
            }
            return envelope.message() instanceof ExecutionMessage.Chunk chunk && chunk.request() == request
                    ? spoilt(chunk)
                    : envelope.message();
        }

        @Override
        public void blamed(SimProcess accuser, Peer accused, Fault fault) {
            blamed.add(accused);
        }
    }
}
