package granary.storage.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.batch.BatchCode;
import granary.protocol.certificate.Acknowledgement;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.CertificateBuilder.Part;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Timing;
import granary.protocol.message.StorageMessage.PiecesQuery;
import granary.protocol.message.StorageMessage.Repairing;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.TestGenesis;
import granary.testkit.Slow;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One storage node of 60 has lost its disk, and 19 are Byzantine. Their dispersers send it no piece of the ordinary load
 * at the harvest's peak, which is 7.5 MB a second. The test plays all 59 others, and each serves its piece at once.
 */
@Slow
class OutrunRepairTest {
    private static final int VICTIM = 59;
    private static final int LIARS = 19;
    private static final int BATCHES_PER_SECOND = 15;

    private final StorageLayer layer = new StorageLayer(
            new TestGenesis(StorageLayer.FULL, Timing.STANDARD, TestGenesis.ACCOUNTS),
            IntStream.range(0, VICTIM).toArray());

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWipedNodeBecomesReadyWhateverItsPeersClaim(boolean liarsClaimToRepair) {
        var bytes = new byte[500_000];
        layer.world.random().nextBytes(bytes);
        BatchCode code = HandCut.code(layer);
        BatchCode.Coded coded = code.encode(bytes);
        for (int rank = 0; rank < VICTIM; rank++) {
            ScriptedMachine holder = layer.liar(rank);
            int index = layer.ranked(rank).index();
            holder.on(
                    PiecesQuery.class,
                    (reader, query) -> holder.sendPieces(
                            reader, query, batch -> List.of(coded.pieces().get(code.pieceOf(index, batch)))));
        }
        SimNode victim = layer.node(VICTIM);
        victim.wipe();

        var lacking = new ArrayList<Long>();
        for (int second = 1; second <= 240 && !victim.isReady(); second++) {
            for (int rank = 0; liarsClaimToRepair && rank < LIARS; rank++) {
                layer.liar(rank).send(victim.id(), new Repairing());
            }
            for (int batch = 0; batch < BATCHES_PER_SECOND; batch++) {
                layer.chain.see(certifiedWithoutTheVictim(HandCut.of(layer, batch % TestGenesis.MEMBERS, coded)));
                layer.world.runFor(batch < 10 ? 67 : 66);
            }
            if (second % 30 == 0) {
                lacking.add(victim.monitor().metric("pieces_missing"));
            }
        }

        assertThat(victim.isReady())
                .as("%s; every 30 s it lacked %s", victim.status(), lacking)
                .isTrue();
        assertThat(victim.monitor().metric("pieces_missing"))
                .as("the backlog of repair")
                .isLessThan(2 * BATCHES_PER_SECOND);
    }

    private Certified certifiedWithoutTheVictim(HandCut batch) {
        BatchHeader header = batch.header();
        List<Hash> ids = List.of(header.id());
        List<Part> parts = IntStream.range(0, layer.world.genesis().storage().quorum())
                .mapToObj(rank -> {
                    NodeId holder = layer.ranked(rank);
                    return new Part(
                            ids,
                            holder.index(),
                            layer.world.keys().identity(holder).sign(Acknowledgement.held(ids)));
                })
                .toList();
        return new Certified(batch.signedHeader(), parts);
    }
}
