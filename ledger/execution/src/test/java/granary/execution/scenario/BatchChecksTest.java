package granary.execution.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.ledger.ExecutedBlock;
import granary.protocol.batch.BatchCode;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerklePath;
import granary.protocol.crypto.Signature;
import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ExecutionMessage;
import granary.protocol.message.StorageMessage;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.Authorisation;
import granary.protocol.transaction.Transaction;
import granary.protocol.verify.Fault;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimMonitor;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** An executor believes neither the orderers nor storage about a batch. */
class BatchChecksTest {
    private static final Signature NO_SIGNATURE = Signature.of(new byte[Signature.BYTES]);

    private final ExecutionLayer layer = new ExecutionLayer(1, new TestGenesis(new NetworkSize(4, 60, 4)));
    private final SimWorld world = layer.world;
    private final ChainWithStorage chain = layer.chain;
    private final Transaction sound = layer.transfer(3, 4, 1);
    private final Transaction skipped = layer.transfer(1, 2, 500);

    @Test
    void certificateWithThirtyNineSignaturesHasAllItsBatchesSkippedAndNotWaitedFor() {
        List<SignedHeader> batches = List.of(layer.disperse(skipped), layer.disperse(layer.transfer(1, 2, 7)));

        layer.order(chain.certificate(batches, 39), List.of());
        expectOnlyTheSoundBatchToRun();

        assertThat(requestedBatches())
                .doesNotContain(
                        batches.getFirst().header().id(),
                        batches.getLast().header().id());
        assertThat(layer.executors()).allMatch(node -> node.monitor().metric("alarm.uncertified_batch") == 2);
    }

    @Test
    void checkOfAForwardedBatchDoesNotStandInForItsCertificate() {
        SignedHeader genuine = layer.disperse(skipped);
        forward(genuine);
        assertThat(layer.executors()).allMatch(node -> node.monitor().metric("unordered_weight") > 0);

        layer.order(chain.certificate(List.of(genuine), 39), List.of());

        expectOnlyTheSoundBatchToRun();
    }

    @Test
    void forwardedHeaderWithAForgedSignatureDoesNotSpoilTheGenuineBatch() {
        SignedHeader genuine = layer.disperse(sound);
        forward(new SignedHeader(genuine.header(), NO_SIGNATURE));

        layer.order(List.of(genuine), List.of(sound));
        layer.awaitReady();

        assertThat(layer.executors())
                .allMatch(node ->
                        node.monitor().blames().stream().anyMatch(blame -> blame.fault() == Fault.BAD_SIGNATURE));
    }

    @Test
    void voidBatchUnderAForgedHeaderConvictsNobody() {
        SignedHeader signed = chain.disperse(new MemberId(2), wronglyCoded(), world.wallMillis());

        forward(new SignedHeader(signed.header(), NO_SIGNATURE));

        assertThat(layer.inquirer(0).evidenceOf(layer.executor(1))).isEmpty();
        assertThat(chain.storage().get(7).received(ExecutionMessage.Voided.class))
                .isEmpty();
    }

    @Test
    void falseForwardedPieceIsBlamedOnItsHolderAndTheBatchStillRuns() {
        SignedHeader genuine = layer.disperse(sound);
        NodeId liar = holderOfFirstPiece(genuine);
        world.links()
                .rewrite(envelope -> envelope.message() instanceof StorageMessage.Forwarded(var stores)
                                && envelope.from().equals(world.node(liar))
                        ? new StorageMessage.Forwarded(List.of(falsified(stores.getFirst())))
                        : envelope.message());

        forward(genuine);
        layer.order(List.of(genuine), List.of(sound));
        layer.awaitReady();

        assertThat(layer.executors())
                .allMatch(node -> node.monitor().blames().equals(List.of(new SimMonitor.Blame(liar, Fault.BAD_PIECE))));
    }

    @Test
    void forwardedBatchIsCheckedBeforeItIsOrdered() {
        SignedHeader batch = layer.disperse(sound);
        forward(batch);
        world.links().drop(envelope -> envelope.carries(StorageMessage.PiecesAnswer.class));

        long height = layer.order(List.of(batch), List.of(sound)).height();

        assertThat(layer.inquirer(0).receiptFrom(layer.executor(0), sound).height())
                .isEqualTo(height);
        assertThat(layer.executors()).allMatch(node -> node.monitor().metric("batches_not_prefetched") == 0);
    }

    @Test
    void onlyThePiecesThatWereNotForwardedAreFetched() {
        SignedHeader batch = layer.disperse(sound);
        SimNode silent = world.node(holderOfFirstPiece(batch));
        world.links()
                .drop(envelope -> envelope.from().equals(silent) && envelope.carries(StorageMessage.Forwarded.class));
        forward(batch);

        layer.order(List.of(batch), List.of(sound));
        layer.awaitReady();

        assertThat(requestedBatches()).hasSize(layer.executors().size());
    }

    @Test
    void laneWhoseBatchesAreNeverOrderedUsesUpOnlyItsOwnPrefetch() {
        for (int tick = 0; tick < 10; tick++) {
            chain.forward(Stream.generate(() -> chain.disperse(
                            new MemberId(1), chain.encode(List.of(layer.transfer(1, 2, 1))), world.wallMillis()))
                    .limit(50)
                    .toList());
            world.runFor(100);
        }
        assertThat(layer.executors())
                .allMatch(node -> node.monitor().metric("unordered_weight") == 2 * BatchHeader.MAX_WEIGHT);

        forwardedBatchIsCheckedBeforeItIsOrdered();

        world.runFor(world.genesis().timing().batchLifetimeMillis() + 1000);
        assertThat(layer.executors()).allMatch(node -> node.monitor().metric("unordered_weight") == 0);
    }

    @Test
    void laneThatHasLatelyHadMuchOrderedMayHaveMoreCheckedAhead() {
        List<Transaction> ordered =
                Stream.generate(() -> layer.transfer(1, 2, 1)).limit(60).toList();
        layer.order(ordered.stream().map(this::inALaneOfAMember).toList(), ordered);
        layer.awaitReady();

        chain.forward(Stream.generate(() -> inALaneOfAMember(layer.transfer(1, 2, 1)))
                .limit(250)
                .toList());
        world.runFor(200);

        int own = 2 * BatchHeader.MAX_WEIGHT;
        assertThat(layer.executor(0).monitor().metric("unordered_weight"))
                .isBetween(own + 1L, own + 60L * BatchHeader.MIN_WEIGHT);
    }

    private SignedHeader inALaneOfAMember(Transaction transaction) {
        return chain.disperse(new MemberId(1), chain.encode(List.of(transaction)), world.wallMillis());
    }

    @Test
    void piecesThatComeAfterTheirBlockAreNotCheckedAgain() {
        SignedHeader batch = layer.disperse(sound);
        layer.order(List.of(batch), List.of(sound));
        layer.awaitReady();

        forward(batch);

        assertThat(layer.executors()).allMatch(node -> node.monitor().metric("unordered_weight") == 0);
    }

    @Test
    void certificateCountsOnlyInABlockWithinItsLife() {
        BatchCode.Coded coded = chain.encode(List.of(skipped));
        long lifetimeMillis = world.genesis().timing().batchLifetimeMillis();

        expectOnlyTheSoundBatchToRun(chain.disperse(coded, world.wallMillis() - lifetimeMillis - 1));
        expectOnlyTheSoundBatchToRun(chain.disperse(coded, world.wallMillis() + 100));

        assertThat(layer.executors()).allMatch(node -> node.monitor().metric("alarm.uncertified_batch") == 2);
    }

    @Test
    void wronglyCodedBatchIsVoid() {
        expectOnlyTheSoundBatchToRun(chain.disperse(wronglyCoded(), world.wallMillis()));

        expectTheDisperserToBeConvicted(Fault.BAD_CODING);
    }

    @Test
    void voidBatchThatWasForwardedConvictsItsDisperserOnce() {
        SignedHeader batch = chain.disperse(wronglyCoded(), world.wallMillis());
        forward(batch);

        expectOnlyTheSoundBatchToRun(batch);

        expectTheDisperserToBeConvicted(Fault.BAD_CODING);
    }

    @Test
    void batchThatUnderstatesItsWorkIsVoid() {
        BatchCode.Coded coded = chain.encode(List.of(skipped, layer.transfer(1, 2, 7)));
        long nowMillis = world.wallMillis();
        var header = new BatchHeader(
                NodeId.storage(0), coded.batch().length(), 1, coded.root(), nowMillis, nowMillis + 1000);

        expectOnlyTheSoundBatchToRun(chain.disperse(header, coded));

        expectTheDisperserToBeConvicted(Fault.FALSE_WORK);
    }

    @Test
    void orderersHearAtOnceThatAHeavyBlockOfVoidBatchesHasRun() {
        BatchCode.Coded coded = chain.encode(List.of(skipped));
        layer.awaitReady();

        // The repeated report, every two seconds, could cover for only one of these.
        for (int block = 0; block < 2; block++) {
            long nowMillis = world.wallMillis();
            List<SignedHeader> overstated = Stream.of(nowMillis - 1, nowMillis)
                    .map(cutMillis -> new BatchHeader(
                            NodeId.storage(0),
                            coded.batch().length(),
                            BatchHeader.MAX_WEIGHT,
                            coded.root(),
                            cutMillis,
                            cutMillis + 1000))
                    .map(header -> chain.disperse(header, coded))
                    .toList();
            long height = layer.order(overstated, List.of()).height();
            world.runFor(300);

            assertThat(chain.orderers().getFirst().received(ExecutionMessage.Progress.class))
                    .filteredOn(report -> report.height() >= height)
                    .hasSizeGreaterThanOrEqualTo(layer.executors().size());
        }
    }

    @Test
    void forgedSignatureVoidsItsBatchAlthoughATrueOneForTheSameRootCameFirst() {
        var forged = new Authorisation(NO_SIGNATURE, 0, 1, MerklePath.EMPTY);

        expectOnlyTheSoundBatchToRun(layer.disperse(skipped, Transaction.of(skipped.body(), List.of(forged))));

        expectTheDisperserToBeConvicted(Fault.BAD_SIGNATURE);
    }

    @Test
    void batchIsReadFromABareTwentyPieces() {
        world.links()
                .drop(envelope -> envelope.from() instanceof SimNode node
                        && node.isIn(Layer.STORAGE)
                        && (node.id().index() < 20 || node.id().index() >= 40));

        layer.order(sound);

        assertThat(layer.inquirer(0).receiptFrom(layer.executor(0), sound).outcome())
                .isEqualTo(Outcome.SETTLED);
    }

    @Test
    void sameBatchNamedTwiceRunsOnce() {
        List<SignedHeader> batch = List.of(layer.disperse(sound));

        layer.order(batch, List.of(sound));
        layer.order(chain.certificate(batch, 41), List.of(sound));
        layer.awaitReady();
        ExecutedBlock block = layer.order(batch, List.of(sound));

        assertThat(layer.inquirer(0).balanceFrom(layer.executor(0), 4, block.height()))
                .isEqualTo(TestGenesis.OPENING_BALANCE + 1);
    }

    @Test
    void certificateThatNamesABatchTwiceIsInvalid() {
        SignedHeader batch = layer.disperse(skipped);

        layer.order(List.of(batch, batch), List.of());

        expectOnlyTheSoundBatchToRun();
    }

    @Test
    void executorThatIsFarBehindReportsARecentVoidBatchAndNoOldOne() {
        layer.executors().forEach(SimNode::crash);
        layer.order(List.of(chain.disperse(new MemberId(1), wronglyCoded(), world.wallMillis())), List.of());
        layer.setOrdering(false);
        world.runFor(20 * world.genesis().timing().batchLifetimeMillis());
        SignedHeader recent = chain.disperse(new MemberId(2), wronglyCoded(), world.wallMillis());
        layer.order(List.of(recent), List.of());
        layer.setOrdering(true);
        world.runFor(200 * ExecutionLayer.BLOCK_MILLIS);

        layer.executors().forEach(SimNode::start);
        layer.awaitReady();

        assertThat(layer.executors()).allMatch(node -> node.monitor().metric("void_batches") == 2);
        assertThat(chain.storage().get(7).received(ExecutionMessage.Voided.class))
                .hasSize(4)
                .containsOnly(new ExecutionMessage.Voided(recent));
    }

    @Test
    void executorGivesEachHolderTheProofOfAVoidBatchOnce() {
        SignedHeader signed = chain.disperse(new MemberId(2), wronglyCoded(), world.wallMillis());
        expectOnlyTheSoundBatchToRun(signed);
        var holder = chain.storage().get(7);
        var request = new StorageMessage.PieceRequest(
                signed.header().id(), signed.header().expiryMillis());

        holder.send(NodeId.execution(0), request);
        holder.send(NodeId.execution(0), request);
        world.runFor(1000);

        assertThat(holder.received(StorageMessage.Pieces.class))
                .singleElement()
                .matches(proof -> world.keys()
                        .verifier()
                        .evidence(new Evidence.VoidBatch(signed, proof.pieces()))
                        .holds());
    }

    private void expectOnlyTheSoundBatchToRun(SignedHeader... bad) {
        List<SignedHeader> batches =
                Stream.concat(Stream.of(bad), Stream.of(layer.disperse(sound))).toList();
        long height = layer.order(batches, List.of(sound)).height();
        layer.awaitReady();
        QueryClient client = layer.inquirer(0);
        assertThat(client.balanceFrom(layer.executor(0), 2, height)).isEqualTo(TestGenesis.OPENING_BALANCE);
        assertThat(client.balanceFrom(layer.executor(0), 4, height)).isEqualTo(TestGenesis.OPENING_BALANCE + 1);
    }

    private void expectTheDisperserToBeConvicted(Fault fault) {
        assertThat(layer.executors()).allMatch(node -> node.monitor().hasBlamed(NodeId.storage(0), fault));
        assertThat(layer.inquirer(0).evidenceOf(layer.executor(1)))
                .singleElement()
                .isInstanceOf(Evidence.VoidBatch.class);
        assertThat(chain.storage().get(7).received(ExecutionMessage.Voided.class))
                .hasSize(4);
    }

    /** Runs on until the next block, at which the executors bring their figures up to date. */
    private void forward(SignedHeader batch) {
        chain.forward(List.of(batch));
        world.runFor(2 * ExecutionLayer.BLOCK_MILLIS);
    }

    private BatchCode.Coded wronglyCoded() {
        BatchCode.Coded honest = chain.encode(List.of(skipped));
        byte[][] pieces = honest.pieces().stream()
                .map(piece -> piece.data().array().clone())
                .toArray(byte[][]::new);
        pieces[59][0] ^= 1;
        return BatchCode.commit(honest.batch().array(), pieces);
    }

    private NodeId holderOfFirstPiece(SignedHeader batch) {
        BatchCode code = world.keys().verifier().batches().code();
        return world.genesis().storage().nodes().stream()
                .filter(node -> code.pieceOf(node.index(), batch.header().id()) == 0)
                .findFirst()
                .orElseThrow();
    }

    private static StorageMessage.Store falsified(StorageMessage.Store store) {
        Piece piece = store.piece();
        byte[] data = piece.data().array().clone();
        data[0] ^= 1;
        return new StorageMessage.Store(store.signedHeader(), new Piece(piece.index(), Bytes.wrap(data), piece.path()));
    }

    private List<Hash> requestedBatches() {
        return chain.storage().stream()
                .flatMap(node -> node.received(StorageMessage.PiecesQuery.class).stream())
                .flatMap(query -> query.batches().stream())
                .map(StorageMessage.PieceRequest::batch)
                .toList();
    }
}
