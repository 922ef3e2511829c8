package granary.storage.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.certificate.CertifiedBatch;
import granary.protocol.follow.PieceFetcher;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.StorageMessage.PieceRequest;
import granary.protocol.message.StorageMessage.Pieces;
import granary.testbed.sim.ScriptedMachine;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An audit's link is so full that the holders' refusals take many seconds to arrive. */
class PatientFetchTest {
    private static final long ANSWER_MILLIS = 12_000;

    @Test
    void onceEveryHolderHasRefusedItAsksAgainSoon() {
        var layer = new StorageLayer(StorageLayer.SMALL, 0, 1, 2, 3);
        HandCut batch = HandCut.of(layer, 0);
        List<ScriptedMachine> holders =
                IntStream.range(0, 4).mapToObj(layer::liar).toList();
        ScriptedMachine auditor = layer.client(0);
        layer.world.runFor(100);
        var fetcher = PieceFetcher.patient(layer.world.keys().verifier(), auditor.host());
        auditor.on(Pieces.class, (holder, answer) -> fetcher.receive((NodeId) holder, answer));
        for (ScriptedMachine holder : holders) {
            holder.on(PieceRequest.class, (reader, request) -> {
                var _ = layer.world.after(
                        ANSWER_MILLIS, () -> holder.send(reader, new Pieces(request.batch(), List.of())));
            });
        }

        fetcher.fetch(new CertifiedBatch(batch.signedHeader(), List.of(0, 1, 2, 3)), _ -> {});
        layer.world.runFor(2 * ANSWER_MILLIS + 5000);

        assertThat(holders)
                .anyMatch(holder -> holder.received(PieceRequest.class).size() > 1);
    }
}
