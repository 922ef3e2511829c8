package granary.storage.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.certificate.Acknowledgement;
import granary.protocol.certificate.CertificateBuilder.Part;
import granary.protocol.chain.BlockHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Layer;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.ChainMessage.Blocks;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.StorageMessage.PiecesAnswer;
import granary.testbed.sim.SimDisk;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testkit.Slow;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a storage node that has been away may sign again, and when it may say that it is ready. */
class RecoveryTest {
    @Test
    void theWholeLayerComesBackFromAPowerCut() {
        var layer = new StorageLayer(StorageLayer.MEDIUM);
        Certified ordered = layer.order(0);
        Certified certified = layer.certify(1);

        layer.honest().forEach(SimNode::cutPower);
        layer.world.runFor(2 * layer.lifetimeMillis());
        layer.honest().forEach(SimNode::start);
        // A node that had yet to sync a piece never signed for it, and fills that gap only before it is ready.
        layer.await(
                () -> layer.honest().stream().allMatch(node -> node.status().state() == NodeStatus.State.REFILLING));

        assertThat(List.of(ordered, certified, layer.order(2)))
                .allMatch(batch -> layer.read(batch).holds());
        assertThat(layer.honest()).allMatch(node -> node.monitor().metric("losses") == 0);
        layer.world.allowWaitsOf(layer.lifetimeMillis() + 7000);
        layer.awaitReady(layer.honest());
        assertThat(layer.honest())
                .allMatch(node ->
                        layer.servesOwnPiece(node, ordered.header()) && layer.servesOwnPiece(node, certified.header()));
    }

    @Test
    void aNodeSignsNothingUntilItHasReachedTheTip() {
        var layer = new StorageLayer(StorageLayer.SMALL, 0);
        SimNode node = layer.node(1);
        node.crash();
        layer.world.runFor(1000);
        SimNetwork.Rule noBlocks = layer.world
                .links()
                .drop(envelope ->
                        envelope.carries(Blocks.class) && envelope.to().equals(node));
        node.start();
        layer.world.runFor(500);

        assertThat(HandCut.of(layer, 0).isSignedBy(node)).isFalse();
        assertThat(layer.takesTransfer(1)).isFalse();
        assertThat(node.status().state()).isEqualTo(NodeStatus.State.CATCHING_UP);

        noBlocks.lift();
        layer.awaitWorking(node);
        assertThat(HandCut.of(layer, 0).isSignedBy(node)).isTrue();
    }

    @Test
    @Slow
    void aDisperserServesItsMembersWhileItHealsALongAbsence() {
        var layer = new StorageLayer(StorageLayer.MEDIUM);
        SimNode absent = layer.node(0);
        absent.crash();
        while (layer.node(1).monitor().metric("pieces_kept") < 4200) {
            IntStream.range(1, 5).forEach(layer::submitTransfer);
            layer.world.runFor(100);
        }
        SimNetwork.Rule noPieces = layer.world.links().drop(envelope -> envelope.carries(PiecesAnswer.class));
        absent.start();
        layer.await(() -> absent.status().state() == NodeStatus.State.REFILLING);

        assertThat(layer.takesTransfer(0)).isTrue();

        noPieces.lift();
        layer.world.runUntil(absent::isReady, 120_000);
        assertThat(layer.takesTransfer(0)).isTrue();
    }

    @Test
    void aNodeThatWasMerelyDownSignsBeforeItHasRepairedButIsNotReady() {
        var layer = new StorageLayer(StorageLayer.MEDIUM, 0);
        SimNode node = layer.node(5);
        node.crash();
        Certified missed = layer.order(1);
        SimNetwork.Rule noPieces = layer.world.links().drop(envelope -> envelope.carries(PiecesAnswer.class));
        node.start();
        layer.world.runFor(1000);

        assertThat(HandCut.of(layer, 0).isSignedBy(node)).isTrue();
        assertThat(node.status().state()).isEqualTo(NodeStatus.State.REFILLING);

        noPieces.lift();
        layer.world.allowWaitsOf(25_000);
        layer.await(node::isReady);
        node.cutPower();
        node.start();
        assertThat(layer.servesOwnPiece(node, missed.header())).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeWithAnOldOrEmptyDiskSignsOnlyAtTheTipAndIsReadyOnlyOnceItHasMadeGoodItsPromises(boolean empty) {
        var layer = new StorageLayer(StorageLayer.SMALL, 0);
        SimNode node = layer.node(1);
        SimDisk.Copy older = empty ? SimDisk.Copy.EMPTY : node.disk().copy();
        Certified promised = HandCut.of(layer, 0).order(layer.honest());
        SimNetwork.Rule noPieces = layer.world.links().drop(envelope -> envelope.carries(PiecesAnswer.class));
        SimNetwork.Rule noBlocks = layer.world
                .links()
                .drop(envelope -> envelope.to().equals(node) && envelope.carries(ChainMessage.Blocks.class));
        node.rollBack(older);
        layer.world.runFor(15_000);

        assertThat(HandCut.of(layer, 0).isSignedBy(node)).isFalse();
        assertThat(node.status().state()).isEqualTo(NodeStatus.State.CATCHING_UP);

        noBlocks.lift();
        layer.world.runFor(15_000);

        assertThat(HandCut.of(layer, 0).isSignedBy(node)).isTrue();
        assertThat(node.status().state()).isEqualTo(NodeStatus.State.REFILLING);
        assertThat(node.status().detail()).startsWith("rebuilding 1 pieces that it signed for and lost");

        noPieces.lift();
        layer.world.allowWaitsOf(5000);
        layer.await(node::isReady);
        assertThat(layer.servesOwnPiece(node, promised.header())).isTrue();
        assertThat(HandCut.of(layer, 0).isSignedBy(node)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWipedNodeIsNotReadyWhileAHeldBackCertificateCanStillBeOrdered(boolean restartMeanwhile) {
        var layer = new StorageLayer(StorageLayer.SMALL, 0);
        SimNode node = layer.node(1);
        long cutMillis = layer.world.wallMillis() + 4000;
        HandCut batch =
                HandCut.of(layer, 0, HandCut.of(layer, 0).coded(), cutMillis, cutMillis + layer.lifetimeMillis());
        Certified heldBack = batch.certify(layer.honest());
        node.wipe();
        if (restartMeanwhile) {
            layer.world.runFor(1000);
            node.cutPower();
            node.start();
        }

        long expiryMillis = batch.header().expiryMillis();
        layer.world.allowWaitsOf(25_000);
        layer.await(() -> node.isReady() || layer.world.wallMillis() > expiryMillis - 500);
        assertThat(node.status().state()).isEqualTo(NodeStatus.State.REFILLING);
        layer.chain.append(expiryMillis, List.of(heldBack));
        layer.await(node::isReady);

        assertThat(layer.hasOnDisk(node, batch.pieceOf(node))).isTrue();
    }

    @Test
    void aNodeThatMayNotSignYetFallsNoFurtherBehind() {
        var layer = new StorageLayer(StorageLayer.SMALL, 0);
        SimNode node = layer.node(1);
        HandCut.of(layer, 0).order(layer.honest());
        layer.world.links().drop(envelope -> envelope.carries(PiecesAnswer.class));
        layer.world.links().drop(envelope -> envelope.to().equals(node) && envelope.carries(ChainMessage.Tip.class));
        node.wipe();
        layer.world.runFor(1000);

        HandCut fresh = HandCut.of(layer, 0);
        assertThat(fresh.isSignedBy(node)).isFalse();
        fresh.order(List.of(layer.node(2), layer.node(3)), 0);
        layer.world.runFor(2 * layer.lifetimeMillis());

        assertThat(node.monitor().metric("pieces_missing")).isEqualTo(1);
        assertThat(layer.hasOnDisk(node, fresh.pieceOf(node))).isTrue();
    }

    @Test
    void aWipedNodeWithASlowClockWaitsByTheChain() {
        var layer = new StorageLayer(StorageLayer.SMALL);
        SimNode node = layer.node(1);
        node.setClockSkew(-3_600_000);
        node.wipe();

        assertThat(layer.world.reaches(node::isReady, layer.lifetimeMillis() + 4000))
                .isFalse();
        layer.world.allowWaitsOf(4000);
        layer.await(node::isReady);
    }

    /** The orderers have not heard that the last 20 s of blocks are final, and only two show that they were notarized. */
    @Test
    void aWipedNodeThatIsShownAnOldTipWaitsByTheLatestCertificate() {
        var layer = new StorageLayer(StorageLayer.SMALL);
        SimNode node = layer.node(1);
        BlockHeader old = layer.chain.tip();
        layer.world.runFor(20_000);
        layer.chain.showTip(0, old, layer.chain::notarizationOfTip);
        layer.chain.showTip(1, old, layer.chain::notarizationOfTip);
        layer.chain.showTip(2, old, () -> null);
        layer.chain.showTip(3, old, () -> null);
        node.wipe();
        layer.world.runFor(1000);

        assertThat(layer.world.reaches(node::isReady, layer.lifetimeMillis() + 3000))
                .isFalse();
        layer.world.allowWaitsOf(4000);
        layer.await(node::isReady);
    }

    @Test
    void aForgedCertificateInTheChainMakesNoNodeBelieveInALossOrWaitForEver() {
        var layer = new StorageLayer(StorageLayer.SMALL, 0);
        HandCut never = HandCut.of(layer, 0);
        List<Part> wrong =
                layer.world.keys().quorum(Layer.STORAGE, Acknowledgement.held(List.of(Hash.ZERO))).entries().stream()
                        .map(entry -> new Part(List.of(never.header().id()), entry.signer(), entry.signature()))
                        .toList();
        layer.chain.append(layer.world.wallMillis() + 1, List.of(new Certified(never.signedHeader(), wrong)));
        layer.world.runFor(1000);

        assertThat(layer.honest()).allMatch(node -> HandCut.of(layer, 0).isSignedBy(node));
        layer.settle(layer.honest());
        assertThat(layer.honest()).allMatch(node -> node.monitor().metric("false_certificates") == 1);
    }

    @Test
    void eachGapInALargeCertificateIsCheckedWhenItIsRepairedEvenAfterARestart() {
        var layer = new StorageLayer(StorageLayer.MEDIUM, 0);
        SimNode leftOut = layer.honest().getLast();
        HandCut sound = HandCut.of(layer, 0);
        Certified certified =
                sound.certify(layer.honest().subList(0, layer.honest().size() - 1));
        HandCut never = HandCut.of(layer, 0);
        List<Part> wrong = certified.parts().stream()
                .map(part -> new Part(List.of(never.header().id()), part.holder(), part.signature()))
                .toList();
        layer.chain.append(
                layer.world.wallMillis() + 1, List.of(certified, new Certified(never.signedHeader(), wrong)));
        layer.await(() -> leftOut.monitor().metric("pieces_missing") == 2);
        layer.world.runFor(1000);
        assertThat(leftOut.monitor().metric("false_certificates")).isZero();

        layer.world.allowWaitsOf(20_000);
        leftOut.restart();
        layer.awaitWorking(leftOut);

        assertThat(leftOut.monitor().metric("false_certificates")).isEqualTo(1);
        assertThat(leftOut.monitor().metric("pieces_repaired")).isEqualTo(1);
        assertThat(leftOut.monitor().metric("losses")).isZero();
    }
}
