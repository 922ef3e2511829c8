package granary.execution.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Reservations;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signature;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ChainMessage.Notarized;
import granary.protocol.message.StorageMessage;
import granary.protocol.transaction.Transaction;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What executors fetch while ordering is stalled. */
class EarlyFetchTest {
    private final ExecutionLayer layer = new ExecutionLayer(1, new TestGenesis(new NetworkSize(4, 60, 4)));
    private final SimWorld world = layer.world;
    private final ChainWithStorage chain = layer.chain;
    private final Transaction transfer = layer.transfer(3, 4, 1);
    private final SignedHeader batch = layer.disperse(transfer);

    @Test
    void aNotarizedBlocksBatchNeedsNoHolderOnceItIsFinal() {
        announce(world.genesis().ordering().quorum());
        assertThat(layer.executors()).allMatch(node -> node.monitor().metric("transactions_applied") == 0);

        expectItToRunWithoutHolders();
    }

    @Test
    void abandonedBlocksLeaveRoomForTheNextNotarizedOne() {
        List<Transaction> heavy = Collections.nCopies(BatchHeader.MAX_WEIGHT, layer.transfer(1, 2, 1));
        var coded = chain.encode(heavy);
        for (int block = 0; block < 4; block++) {
            List<SignedHeader> junk = IntStream.range(0, 16)
                    .mapToObj(age -> chain.disperse(coded, world.wallMillis() - age))
                    .toList();
            announce(world.genesis().ordering().quorum(), junk);
            world.runFor(300);
        }
        assertThat(layer.executor(0).monitor().metric("unordered_weight")).isEqualTo(4 * Block.STANDARD_WEIGHT);

        announce(world.genesis().ordering().quorum());

        expectItToRunWithoutHolders();
    }

    @Test
    void norDoesABatchThatWaitedWithTooFewForwardedPieces() {
        forwardFromHalfOfTheHolders(List.of(batch));
        world.runFor(800);

        expectItToRunWithoutHolders();
    }

    @Test
    void aFetchThatIsUnderWayWhenItsBlockBecomesFinalStillCounts() {
        SimNetwork.Rule held = world.links().hold(envelope -> envelope.carries(StorageMessage.PiecesAnswer.class));
        Transaction other = layer.transfer(1, 2, 1);
        List<SignedHeader> both = List.of(batch, layer.disperse(other));
        announce(world.genesis().ordering().quorum(), both);
        world.links().drop(envelope -> envelope.carries(StorageMessage.PiecesQuery.class));
        layer.order(both, List.of(transfer, other));
        world.runFor(100);

        held.lift();

        world.runUntil(() -> layer.executor(0).monitor().metric("transactions_applied") == 2, 300);
    }

    /** The holders that answer are those that are asked last. */
    @Test
    void batchesThatOnlyTwentyHoldersServeCostNoTimeout() {
        List<Transaction> transfers =
                Stream.generate(() -> layer.transfer(1, 2, 1)).limit(5).toList();
        List<SignedHeader> withheld = transfers.stream().map(layer::disperse).toList();
        forwardFromHalfOfTheHolders(withheld);
        world.runFor(50);
        world.links()
                .drop(envelope -> envelope.carries(StorageMessage.PiecesAnswer.class)
                        && envelope.from() instanceof SimNode holder
                        && holder.id().index() < 40);

        layer.order(withheld, transfers);

        world.runUntil(() -> layer.executor(0).monitor().metric("transactions_applied") == 5, 100);
    }

    @Test
    void tooFewVotesFetchNothing() {
        announce(world.genesis().ordering().quorum() - 1);

        assertThat(requests()).isEmpty();
        assertThat(layer.executors())
                .allMatch(node -> node.monitor().blames().stream()
                        .anyMatch(blame -> blame.peer().equals(NodeId.ordering(0))));
    }

    @Test
    void aForgedHeaderFetchesNothingAndCostsItsLaneNothing() {
        forwardFromHalfOfTheHolders(List.of(new SignedHeader(batch.header(), Signature.of(new byte[Signature.BYTES]))));
        world.runFor(800);

        assertThat(requests()).isEmpty();
        assertThat(layer.executors()).allMatch(node -> node.monitor().metric("unordered_weight") == 0);
    }

    @Test
    void aLaneWhoseBatchesCannotBeFetchedIsSoonLeftAlone() {
        world.links().drop(envelope -> envelope.carries(StorageMessage.PiecesAnswer.class));
        forwardFromHalfOfTheHolders(Stream.generate(() -> layer.disperse(layer.transfer(1, 2, 1)))
                .limit(60)
                .toList());
        world.runFor(2200);
        List<Hash> asked = requests();
        world.runFor(3000);

        assertThat(asked.stream().distinct())
                .hasSizeBetween(4, 4 * layer.executors().size());
        assertThat(requests()).isEqualTo(asked);
    }

    private void announce(int voters) {
        announce(voters, List.of(batch));
    }

    private void announce(int voters, List<SignedHeader> batches) {
        BlockHeader tip = chain.tip();
        Block block =
                Block.after(tip, tip.view() + 10, tip.timeMillis() + 1, chain.certificate(batches), Reservations.FULL);
        Vote vote = Vote.toNotarize(block.header().view(), block.digest());
        var notarization = new VoteCertificate(vote, world.keys().signedBy(Layer.ORDERING, voters, vote));
        chain.orderers().getFirst().sendToAll(world.genesis().execution().nodes(), new Notarized(block, notarization));
        world.runFor(300);
    }

    private void forwardFromHalfOfTheHolders(List<SignedHeader> batches) {
        world.links()
                .drop(envelope -> envelope.carries(StorageMessage.Forwarded.class)
                        && envelope.from() instanceof SimNode holder
                        && holder.id().index() % 2 == 0);
        chain.forward(batches);
    }

    private void expectItToRunWithoutHolders() {
        world.links().drop(envelope -> envelope.carries(StorageMessage.PiecesAnswer.class));

        long height = layer.order(List.of(batch), List.of(transfer)).height();

        assertThat(layer.inquirer(0).receiptFrom(layer.executor(0), transfer).height())
                .isEqualTo(height);
    }

    private List<Hash> requests() {
        return chain.storage().stream()
                .flatMap(node -> node.received(StorageMessage.PiecesQuery.class).stream())
                .flatMap(query -> query.batches().stream())
                .map(StorageMessage.PieceRequest::batch)
                .toList();
    }
}
