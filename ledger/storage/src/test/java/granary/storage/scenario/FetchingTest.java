package granary.storage.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.certificate.CertifiedBatch;
import granary.protocol.follow.PieceFetcher;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.StorageMessage.Pieces;
import granary.protocol.port.Clock;
import granary.testbed.sim.ScriptedMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FetchingTest {
    private static final int BATCHES = 100;
    private static final long MILLIS_A_PIECE = 2;

    @Test
    void aReaderWhoseOwnLinkIsFullDoesNotAskForMorePieces() {
        assertFetchesNoMoreThanItNeeds(0);
    }

    @Test
    void aReaderWhoseLinkIsTakenByEarlierTrafficWaitsForItsFirstAnswers() {
        assertFetchesNoMoreThanItNeeds(1000);
    }

    /** The first answers are slow, as behind a backlog, so a fetch that waits for its timeout takes twice as long. */
    @Test
    void aHolderThatFailsManyFetchesAtOnceIsReplacedInEachWithoutATimeout() {
        var layer = new StorageLayer(StorageLayer.MEDIUM);
        List<Certified> batches =
                Stream.generate(() -> layer.order(0)).limit(BATCHES).toList();
        ScriptedMachine reader = layer.world.scriptedClient(1);
        var fetcher = new PieceFetcher(layer.world.keys().verifier(), reader.host());
        Clock clock = reader.host().clock();
        long linkFreeMillis = clock.steadyMillis() + 1000;
        int faults = layer.world.genesis().storage().faults();
        reader.on(Pieces.class, (sender, pieces) -> {
            var holder = (NodeId) sender;
            Pieces answer = holder.index() < faults ? new Pieces(pieces.batch(), List.of()) : pieces;
            clock.after(Math.max(0, linkFreeMillis - clock.steadyMillis()), () -> fetcher.receive(holder, answer));
        });

        var fetched = new ArrayList<Certified>();
        for (Certified batch : batches) {
            fetcher.fetch(new CertifiedBatch(batch.signedHeader(), batch.holders()), _ -> fetched.add(batch));
        }
        layer.await(() -> fetched.size() == BATCHES);

        assertThat(clock.steadyMillis() - linkFreeMillis)
                .as("the time from the first answers to the last batch, in ms")
                .isLessThan(500);
    }

    private static void assertFetchesNoMoreThanItNeeds(long linkBusyMillis) {
        var layer = new StorageLayer(StorageLayer.MEDIUM);
        List<Certified> batches =
                Stream.generate(() -> layer.order(0)).limit(BATCHES).toList();
        ScriptedMachine reader = layer.world.scriptedClient(1);
        var fetcher = new PieceFetcher(layer.world.keys().verifier(), reader.host());
        var linkFreeMillis = new AtomicLong(reader.host().clock().steadyMillis() + linkBusyMillis);
        reader.on(Pieces.class, (sender, pieces) -> {
            long nowMillis = reader.host().clock().steadyMillis();
            long throughMillis = linkFreeMillis.updateAndGet(free -> Math.max(free, nowMillis) + MILLIS_A_PIECE);
            reader.host().clock().after(throughMillis - nowMillis, () -> fetcher.receive((NodeId) sender, pieces));
        });

        var fetched = new ArrayList<Certified>();
        for (Certified batch : batches) {
            fetcher.fetch(new CertifiedBatch(batch.signedHeader(), batch.holders()), _ -> fetched.add(batch));
        }
        layer.await(() -> fetched.size() == BATCHES);

        assertThat(reader.received(Pieces.class))
                .hasSize(BATCHES * layer.world.genesis().piecesNeeded());
    }
}
