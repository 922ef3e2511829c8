package granary.storage.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.CertifiedBatch;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.message.StorageMessage.PiecesAnswer;
import granary.protocol.message.StorageMessage.Store;
import granary.protocol.port.Writes;
import granary.storage.store.MissingPieces;
import granary.testbed.sim.SimDisk;
import granary.testbed.sim.SimNode;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node's disk has followed a final block, and ordering goes on without that block. */
class GivenUpBlockTest {
    /** Two runs of one network stand for the chain that was given up and the one that took its place. */
    @ParameterizedTest(name = "its last block was given up: {0}")
    @ValueSource(booleans = {false, true})
    void aNodeFollowsTheChainFromItsOldDisk(boolean givenUp) {
        var before = new StorageLayer(StorageLayer.SMALL);
        if (givenUp) {
            before.order(0);
        }
        before.world.runFor(10_000);
        before.node(3).disk().writeBack();
        SimDisk.Copy old = before.node(3).disk().copy();
        var after = new StorageLayer(StorageLayer.SMALL);
        after.world.runFor(20_000);
        long height = after.chain.tip().height();
        SimNode node = after.node(3);

        node.rollBack(old);

        assertThat(after.world.reaches(() -> node.height() > height, 30_000))
                .as("follows the chain")
                .isTrue();
    }

    @Test
    void itStopsRepairingABatchThatWasGivenUpAndGetsThoseOfTheNewChain() {
        var before = new StorageLayer(StorageLayer.SMALL);
        SimNode lacking = lackingABatch(before);
        var after = new StorageLayer(StorageLayer.SMALL);
        after.world.runFor(20_000);
        Certified ordered = after.order(0);
        SimNode node = after.node(3);

        node.rollBack(lacking.disk().copy());

        assertThat(after.world.reaches(node::isReady, 30_000)).isTrue();
        assertThat(node.monitor().metric("pieces_missing")).isZero();
        assertThat(after.servesOwnPiece(node, ordered.header())).isTrue();
    }

    /** Variants of one batch that it lacks are put in its queue, since ordering thousands would take minutes. */
    @Test
    void itNoticesEvenIfItOwesSoManyPiecesThatItHadStoppedFollowing() {
        var before = new StorageLayer(StorageLayer.SMALL);
        SimNode lacking = lackingABatch(before);
        var missing = new MissingPieces(lacking.disk().inspect());
        CertifiedBatch batch = Objects.requireNonNull(missing.gaps().take()).batch();
        var writes = new Writes();
        IntStream.range(0, 4096).forEach(number -> missing.owed().add(variantOf(batch, number), writes));
        lacking.disk().tamper(writes);
        var after = new StorageLayer(StorageLayer.SMALL);
        after.world.runFor(20_000);
        SimNode node = after.node(3);

        node.rollBack(lacking.disk().copy());

        assertThat(after.world.reaches(node::isReady, 30_000)).as("is ready").isTrue();
    }

    /** Here it is the orderers that show the chain that was given up. */
    @Test
    void anOlderChainDoesNotMakeItLeaveItsOwn() {
        var later = new StorageLayer(StorageLayer.SMALL);
        later.chain.setRunning(false);
        later.world.runFor(5_000);
        later.chain.setRunning(true);
        later.world.runFor(5_000);
        later.node(3).disk().writeBack();
        var older = new StorageLayer(StorageLayer.SMALL);
        older.world.runFor(20_000);
        SimNode node = older.node(3);

        node.rollBack(later.node(3).disk().copy());
        older.world.runFor(10_000);

        assertThat(node.height()).isEqualTo(later.node(3).height());
    }

    private static CertifiedBatch variantOf(CertifiedBatch batch, int number) {
        BatchHeader real = batch.header();
        var header = new BatchHeader(
                real.disperser(),
                real.length(),
                real.work(),
                new Hash(number, 0, 0, 0),
                real.cutMillis(),
                real.expiryMillis());
        return new CertifiedBatch(new SignedHeader(header, batch.signedHeader().signature()), batch.holders());
    }

    private static SimNode lackingABatch(StorageLayer before) {
        SimNode lacking = before.node(3);
        before.world
                .links()
                .drop(message -> message.to().equals(lacking)
                        && (message.carries(Store.class) || message.carries(PiecesAnswer.class)));
        before.order(0);
        before.await(() -> lacking.monitor().metric("pieces_missing") > 0);
        before.world.runFor(1_000);
        lacking.disk().writeBack();
        return lacking;
    }
}
