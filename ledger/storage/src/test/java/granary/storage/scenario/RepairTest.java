package granary.storage.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.batch.BatchCode;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.evidence.Evidence;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.OperatorMessage.EvidenceItem;
import granary.protocol.message.OperatorMessage.EvidenceRequest;
import granary.protocol.message.StorageMessage.PieceRequest;
import granary.protocol.message.StorageMessage.PiecesAnswer;
import granary.protocol.message.StorageMessage.PiecesQuery;
import granary.protocol.port.Disk;
import granary.protocol.port.Writes;
import granary.protocol.transaction.Transaction;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Rejected;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimConditions;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testkit.Slow;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Pieces that were lost, spoilt or never sent are made again from the others. */
class RepairTest {
    private static final int[] TWENTY = IntStream.range(0, 20).toArray();

    @Test
    void aBareTwentyPiecesCanBeReadAndAreSoonFortyAgain() {
        var layer = new StorageLayer(StorageLayer.FULL, TWENTY);
        List<SimNode> signers = layer.honest().subList(0, 20);
        HandCut batch = HandCut.of(layer, 0);
        Certified certificate = batch.certify(signers, TWENTY);
        assertThat(layer.read(certificate).holds()).isTrue();

        layer.chain.see(certificate);
        layer.await(() -> layer.chain.hasOrdered(certificate.batch()));
        layer.world.allowWaitsOf(20_000);
        layer.settle(layer.honest());
        signers.forEach(SimNode::crash);

        assertThat(layer.read(certificate).holds()).isTrue();
    }

    @Test
    void aWronglyCodedBatchIsVoidFromAnyPiecesAndStaysProvableAfterEveryDiskIsWiped() {
        var layer = new StorageLayer(StorageLayer.MEDIUM, 0);
        HandCut batch = HandCut.wronglyCoded(layer, 0);
        Certified certificate = batch.order(layer.honest());
        var voided = new Rejected<List<Transaction>>(Fault.BAD_CODING);

        for (int first = 0; first < 8; first++) {
            List<SimNode> others = new ArrayList<>(layer.honest());
            others.subList(first, first + 4).clear();
            SimNetwork.Rule cut = layer.world.links().isolate(others);
            assertThat(layer.read(certificate)).isEqualTo(voided);
            cut.lift();
        }
        wipeInTurn(layer, 3);

        assertThat(layer.read(certificate)).isEqualTo(voided);
        assertThat(layer.piecesAt(layer.node(5), batch.header())).hasSize(4);
        layer.client(0).send(layer.ranked(5), new EvidenceRequest(1, 0));
        layer.await(() -> !layer.client(0).received(EvidenceItem.class).isEmpty());
        Evidence evidence =
                layer.client(0).received(EvidenceItem.class).getFirst().evidence();
        assertThat(layer.world
                        .keys()
                        .verifier()
                        .evidence(evidence)
                        .orThrow()
                        .value()
                        .accused())
                .isEqualTo(layer.ranked(0));
    }

    /** The proof is twenty times the size of a piece, and a reader is charged only once it has been read. */
    @Test
    void askingManyTimesAtOnceForTheProofOfAWronglyCodedBatchReadsLittleBeyondTheBudget() {
        var layer = new StorageLayer(StorageLayer.FULL, 0);
        var junk = new byte[60][BatchHeader.MAX_LENGTH / 20 + 1];
        junk[0][0] = 1;
        HandCut batch = HandCut.of(layer, 0, BatchCode.commit(new byte[BatchHeader.MAX_LENGTH], junk));
        SimNode repairer = layer.honest().getLast();
        batch.order(layer.honest().subList(0, layer.honest().size() - 1));
        layer.world.allowWaitsOf(15_000);
        layer.await(() -> repairer.monitor().metric("pieces_repaired") == 1);
        layer.world.runFor(1000);
        var request = new PieceRequest(batch.header().id(), batch.header().expiryMillis());
        repairer.pause();

        for (int i = 0; i < 68; i++) {
            layer.client(0).send(repairer.id(), request);
        }
        layer.world.runFor(100);
        repairer.resume();
        layer.world.runFor(1000);

        // The budget is 8 MB, and each proof has half of one.
        assertThat(repairer.monitor().metric("reads_refused")).isBetween(50L, 53L);
    }

    @Test
    void wipingEveryNodeAThirdAtATimeLosesNothing() {
        var layer = new StorageLayer(StorageLayer.FULL);
        List<Certified> history = List.of(layer.order(0), layer.order(1), layer.order(2));
        layer.settle(layer.honest());

        wipeInTurn(layer, 20);

        for (Certified certificate : history) {
            assertThat(layer.honest()).allMatch(node -> layer.servesOwnPiece(node, certificate.header()));
        }
    }

    @Test
    void repairingOutlastsPowerCutsLossAndLyingPeers() {
        var layer = new StorageLayer(StorageLayer.MEDIUM, 10, 11);
        ScriptedMachine liar = layer.liar(11);
        List<Piece> junk = HandCut.of(layer, 11).coded().pieces();
        liar.on(PiecesQuery.class, (sender, query) -> liar.sendPieces(sender, query, _ -> junk));
        IntStream.range(0, 200).forEach(i -> layer.certify(i % 4));
        layer.world.runFor(1000);
        SimNode node = layer.node(6);
        layer.world.setConditions(SimConditions.ROUGH);

        node.wipe();
        for (int cut = 0; cut < 10; cut++) {
            layer.world.runFor(layer.world.random().nextInt(700));
            node.crash();
            node.start();
        }
        layer.world.allowWaitsOf(30_000);
        layer.await(node::isReady);
        layer.world.setConditions(SimConditions.CALM);

        assertThat(layer.chain.certificates())
                .hasSize(200)
                .allMatch(batch -> layer.servesOwnPiece(node, batch.header()));
    }

    @Test
    @Slow
    void aWipedNodeReachesTheTipOfALongHistoryBeforeItHealsAndRepairsEachPieceOnce() {
        var layer = new StorageLayer(StorageLayer.SMALL);
        while (layer.node(0).monitor().metric("pieces_kept") < 6000) {
            IntStream.range(0, 3).forEach(layer::submitTransfer);
            layer.world.runFor(100);
        }
        layer.world.runFor(1000);
        SimNode node = layer.node(0);
        SimNetwork.Rule noPieces = layer.world.links().drop(envelope -> envelope.carries(PiecesAnswer.class));
        node.wipe();
        layer.world.runFor(3000);
        assertThat(node.height()).isGreaterThan(layer.chain.tip().height() - 5);
        assertThat(node.status().state()).isEqualTo(NodeStatus.State.REFILLING);

        noPieces.lift();
        layer.world.allowWaitsOf(20_000);
        layer.await(node::isReady);

        assertThat(node.monitor().metric("pieces_repaired"))
                .isEqualTo(layer.chain.certificates().size());
    }

    @Test
    void scrubbingFindsAPieceThatChangedOnDiskUnnoticed() {
        var layer = new StorageLayer(StorageLayer.SMALL, 0);
        SimNode node = layer.node(1);
        HandCut batch = HandCut.of(layer, 0);
        batch.order(layer.honest());
        Disk.Entry largest = Collections.max(
                node.disk().copy().entries(),
                Comparator.comparingInt(entry -> entry.value().length()));
        byte[] altered = largest.value().array().clone();
        altered[altered.length / 2] ^= 1;
        node.markFaulty();
        node.disk().tamper(new Writes().put(largest.key().array(), altered));
        assertThat(layer.hasOnDisk(node, batch.pieceOf(node))).isFalse();

        layer.world.runUntil(node::hasStoppedOnUnreadableData, layer.lifetimeMillis());
        assertThat(node.disk().durableValue(largest.key().array())).isEqualTo(altered);
        node.wipe();
        layer.world.allowWaitsOf(30_000);
        layer.await(node::isReady);

        assertThat(layer.hasOnDisk(node, batch.pieceOf(node))).isTrue();
    }

    private static void wipeInTurn(StorageLayer layer, int atOnce) {
        List<SimNode> nodes = layer.honest();
        for (int first = 0; first < nodes.size(); first += atOnce) {
            List<SimNode> group = nodes.subList(first, Math.min(first + atOnce, nodes.size()));
            group.forEach(SimNode::wipe);
            layer.world.allowWaitsOf(30_000);
            layer.awaitReady(group);
        }
    }
}
