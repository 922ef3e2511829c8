package granary.storage.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.chain.Reservations;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.genesis.Layer;
import granary.protocol.message.ChainMessage.Blocks;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimConditions;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.TestGenesis;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a piece may be deleted: by the finalized chain's time, and by nothing else. */
class ExpiryTest {
    /** A piece may wait this long before its sync begins. */
    private static final long ONE_TICK_MILLIS = TestGenesis.SHORT_TIMING.tickMillis();

    private final StorageLayer layer = new StorageLayer(StorageLayer.SMALL, 0);
    private final SimNode holder = layer.node(1);
    private final HandCut batch = HandCut.of(layer, 0);

    @Test
    void aPieceThatWasNeverOrderedIsDeletedAlsoAcrossARestart() {
        batch.certify(layer.honest());
        holder.cutPower();
        holder.start();
        assertThat(layer.hasOnDisk(holder, batch.pieceOf(holder))).isTrue();

        layer.world.allowWaitsOf(12_000);
        layer.outlive(batch.header(), layer.honest());

        assertThat(keepsPieceOf(batch)).isFalse();
    }

    @Test
    void theSameBytesUnderAnotherHeaderExpireWithoutTakingTheOrderedPiece() {
        BatchHeader header = batch.header();
        HandCut sameRoot = HandCut.of(layer, 0, batch.coded(), header.cutMillis() + 1, header.expiryMillis());
        sameRoot.certify(layer.honest());
        batch.order(layer.honest());

        layer.world.allowWaitsOf(12_000);
        layer.outlive(header, layer.honest());

        assertThat(keepsPieceOf(batch)).isTrue();
        assertThat(keepsPieceOf(sameRoot)).isFalse();
    }

    @Test
    void aCertificateOrderedInItsLastMillisecondFindsItsPiecesWhateverTheClocksSay() {
        layer.chain.setRunning(false);
        Certified certificate = batch.certify(layer.honest());
        holder.setClockSkew(86_400_000);
        layer.chain.append(batch.header().expiryMillis() - 1, List.of());
        layer.world.runFor(5 * layer.lifetimeMillis());

        layer.chain.append(batch.header().expiryMillis(), List.of(certificate));
        layer.chain.setRunning(true);
        layer.outlive(batch.header(), layer.honest());

        assertThat(keepsPieceOf(batch)).isTrue();
        assertThat(holder.monitor().metric("pieces_repaired")).isZero();
    }

    /** It looks at the disk, since a restart or a request would have a deleted piece rebuilt. */
    @Test
    void aPieceThatIsOrderedInItsLastMillisecondNeverLeavesTheDisk() {
        layer.chain.setRunning(false);
        Certified certificate = batch.certify(layer.honest());
        layer.chain.append(batch.header().expiryMillis() - 1, List.of());
        layer.world.runFor(layer.lifetimeMillis());

        layer.chain.append(batch.header().expiryMillis(), List.of(certificate));
        layer.chain.setRunning(true);
        layer.world.runFor(layer.lifetimeMillis());
        holder.disk().writeBack();

        assertThat(layer.hasOnDisk(holder, batch.pieceOf(holder))).isTrue();
        assertThat(holder.monitor().metric("pieces_repaired")).isZero();
    }

    @Test
    void aCertificateInABlockOutsideItsLifetimeCountsForNothing() {
        Certified certificate = batch.certify(layer.honest());
        layer.world.allowWaitsOf(12_000);
        layer.outlive(batch.header(), layer.honest());

        layer.chain.append(layer.chain.tip().timeMillis() + 1, List.of(certificate));
        layer.settle(layer.honest());

        assertThat(holder.isReady()).isTrue();
        assertThat(holder.monitor().metric("losses")).isZero();
    }

    @Test
    void aPowerCutThatUndoesFollowingLosesNoOrderedPiece() {
        batch.order(layer.honest());
        layer.world.allowWaitsOf(12_000);
        layer.outlive(batch.header(), layer.honest());
        assertThat(holder.disk().hasUnsyncedWrites()).isTrue();

        holder.cutPower();
        holder.start();
        layer.settle(layer.honest());

        assertThat(keepsPieceOf(batch)).isTrue();
        assertThat(holder.monitor().metric("losses")).isZero();
    }

    @Test
    void aDeletionThatAPowerCutUndoesIsDoneAgain() {
        batch.certify(layer.honest());
        layer.world.allowWaitsOf(12_000);
        layer.outlive(batch.header(), layer.honest());
        holder.cutPower();
        assertThat(layer.hasOnDisk(holder, batch.pieceOf(holder))).isTrue();

        holder.start();
        layer.settle(layer.honest());

        assertThat(keepsPieceOf(batch)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPieceThatComesAfterItsBatchWasOrderedIsNotTakenForUnordered(boolean restart) {
        batch.order(List.of(layer.node(2), layer.node(3)), 0);
        layer.world.allowWaitsOf(15_000);
        layer.settle(layer.honest());
        if (restart) {
            assertThat(keepsPieceOf(batch)).isTrue();
        }

        batch.sendTo(List.of(holder));
        layer.outlive(batch.header(), layer.honest());

        assertThat(keepsPieceOf(batch)).isTrue();
    }

    @Test
    void aLatePieceIsNotTakenForUnorderedWhileTheChainStandsOnItsExpiry() {
        layer.chain.setRunning(false);
        Certified certificate = batch.certify(List.of(layer.node(2), layer.node(3)), 0);
        layer.chain.append(batch.header().expiryMillis(), List.of(certificate));
        layer.world.allowWaitsOf(15_000);
        layer.settle(layer.honest());

        batch.sendTo(List.of(holder));
        layer.world.runFor(ONE_TICK_MILLIS + 100);
        layer.chain.setRunning(true);
        layer.outlive(batch.header(), layer.honest());

        assertThat(keepsPieceOf(batch)).isTrue();
    }

    @Test
    void aPieceWhoseBatchIsOrderedWhileItIsBeingSyncedStays() {
        Certified certificate = batch.certify(List.of(layer.node(2), layer.node(3)), 0);
        layer.world.setConditions(new SimConditions(2000, 1000, 6_000_000, 0, 0, 0, 0));
        batch.sendTo(List.of(holder));
        layer.world.runFor(ONE_TICK_MILLIS + 10);
        layer.world.setConditions(SimConditions.CALM);

        layer.chain.see(certificate);
        layer.world.runFor(10_000);
        layer.outlive(batch.header(), layer.honest());

        assertThat(keepsPieceOf(batch)).isTrue();
    }

    /** The certificate names the holder, which therefore heals at once. Healing after the expiry would hide a deletion. */
    @Test
    void aPieceWhoseBatchIsOrderedWhileItWaitsForTheTickStays() {
        layer.chain.setRunning(false);
        Certified certificate = batch.certify(List.of(layer.node(2), layer.node(3)), 1);
        layer.world.runFor(1000 + Math.floorMod(55 - layer.world.wallMillis(), ONE_TICK_MILLIS));
        batch.sendTo(List.of(holder));
        layer.world.runFor(5);

        layer.chain.append(layer.world.wallMillis(), List.of(certificate));
        layer.world.runUntil(() -> holder.height() == layer.chain.tip().height(), ONE_TICK_MILLIS / 2);
        layer.chain.setRunning(true);
        layer.world.allowWaitsOf(10_000);
        layer.outlive(batch.header(), layer.honest());

        assertThat(keepsPieceOf(batch)).isTrue();
    }

    @Test
    void aPieceWhoseExpiryPassesWhileItWaitsForTheTickIsNotKept() {
        layer.chain.setRunning(false);
        layer.world.runFor(1000 + Math.floorMod(55 - layer.world.wallMillis(), ONE_TICK_MILLIS));
        batch.sendTo(List.of(holder));
        layer.world.runFor(5);

        layer.chain.append(batch.header().expiryMillis() + 1, List.of());
        layer.world.runFor(1000);

        assertThat(holder.monitor().metric("pieces_late"))
                .as("pieces that never waited")
                .isZero();
        assertThat(layer.hasOnDisk(holder, batch.pieceOf(holder))).isFalse();
        assertThat(batch.wasSignedBy(holder)).isFalse();
    }

    @Test
    void aPieceThatComesAfterTheChainPassedItsExpiryIsNotKept() {
        layer.world.allowWaitsOf(12_000);
        layer.outlive(batch.header(), layer.honest());

        assertThat(batch.isSignedBy(holder)).isFalse();
        assertThat(keepsPieceOf(batch)).isFalse();
    }

    @Test
    void blocksWithoutATrueFinalizationDeleteNothing() {
        layer.chain.setRunning(false);
        batch.certify(layer.honest());
        layer.world.runFor(1000);
        BlockHeader tip = layer.chain.tip();
        Block block = Block.after(
                tip,
                tip.view() + 1,
                batch.header().expiryMillis() + 1,
                AvailabilityCertificate.EMPTY,
                Reservations.FULL);
        Vote vote = Vote.toFinalize(block.header().view(), block.digest());
        var oneShort = new VoteCertificate(vote, layer.world.keys().signedBy(Layer.ORDERING, 2, vote));

        for (ScriptedMachine orderer : layer.chain.orderers()) {
            orderer.send(holder.id(), new Blocks(new ChainSegment(List.of(block), List.of(), oneShort)));
        }
        layer.await(() -> !holder.monitor().blames().isEmpty());

        assertThat(holder.height()).isEqualTo(tip.height());
        assertThat(keepsPieceOf(batch)).isTrue();
    }

    /** Asks after a sync and a restart, so that the answer comes from the disk and no deletion is undone. */
    private boolean keepsPieceOf(HandCut cut) {
        assertThat(HandCut.of(layer, 0).isSignedBy(holder)).isTrue();
        holder.restart();
        layer.world.allowWaitsOf(25_000);
        layer.awaitWorking(holder);
        return layer.servesOwnPiece(holder, cut.header());
    }
}
