package granary.execution.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.certificate.SignedHeader;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.message.StorageMessage.Forwarded;
import granary.protocol.message.StorageMessage.PiecesAnswer;
import granary.protocol.transaction.Transaction;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.TestGenesis;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An executor that was away asks each holder once for all the batches of a block. */
class BulkCatchUpTest {
    private static final int BLOCKS = 5;
    private static final int BATCHES_EACH = 12;
    private static final int PIECES_NEEDED = 20;

    @ParameterizedTest
    @ValueSource(ints = {0, 20})
    void itFetchesWhatItMissedInBulkBesideSilentHolders(int silent) {
        SimNode executor = afterAnAbsence(ProtocolVersions.THIRD, silent);

        assertThat(executor.monitor().metric("pieces.single_requests")).isZero();
        assertThat(executor.monitor().metric("pieces.bulk_requests"))
                .isBetween((long) BLOCKS * PIECES_NEEDED, BLOCKS * (silent == 0 ? PIECES_NEEDED : 60L));
    }

    @Test
    void partlyForwardedBatchesAreCompletedByOneRequestToEachOfFewHolders() {
        var layer = new ExecutionLayer(1, new TestGenesis(new NetworkSize(4, 60, 4)));
        layer.world.links().drop(sent -> sent.carries(Forwarded.class) && isOfEveryFourthHolder(sent.from()));

        SimNode executor = afterAForwardedBlock(layer);

        assertThat(executor.monitor().metric("pieces.single_requests")).isZero();
        assertThat(executor.monitor().metric("pieces.bulk_requests")).isBetween(1L, (long) PIECES_NEEDED);
    }

    @Test
    void piecesThatAreForwardedAfterTheirBlockEndItsFetch() {
        var layer = new ExecutionLayer(1, new TestGenesis(new NetworkSize(4, 60, 4)));
        layer.world.links().drop(sent -> sent.carries(PiecesAnswer.class));
        layer.world
                .links()
                .delay(sent -> sent.carries(Forwarded.class) && isOfEveryFourthHolder(sent.from()) ? 100 : 0);

        SimNode executor = afterAForwardedBlock(layer);

        assertThat(executor.monitor().metric("pieces.single_requests")).isZero();
    }

    private static boolean isOfEveryFourthHolder(SimProcess sender) {
        return sender instanceof SimNode holder && holder.id().index() % 4 == 0;
    }

    private static SimNode afterAForwardedBlock(ExecutionLayer layer) {
        List<Transaction> transfers = IntStream.range(0, BATCHES_EACH)
                .mapToObj(payer -> layer.transfer(payer, payer + 1, 1))
                .toList();
        List<SignedHeader> batches = transfers.stream().map(layer::disperse).toList();
        layer.chain.forward(batches);
        layer.world.runFor(20);
        long height = layer.order(batches, transfers).height();
        SimNode executor = layer.executor(3);
        layer.world.runUntil(() -> executor.height() >= height, 200);
        return executor;
    }

    /** A holder of release 0.4 would blame an executor for the request. */
    @Test
    void itAsksSinglyUntilVersionThreeIsActive() {
        SimNode executor = afterAnAbsence(ProtocolVersions.FIRST, 0);

        assertThat(executor.monitor().metric("pieces.bulk_requests")).isZero();
    }

    private static SimNode afterAnAbsence(int version, int silent) {
        var layer = new ExecutionLayer(1, new TestGenesis(new NetworkSize(4, 60, 4)).atVersion(version));
        layer.world
                .links()
                .drop(sent -> sent.carries(PiecesAnswer.class)
                        && sent.from() instanceof SimNode holder
                        && holder.id().index() < silent);
        SimNode executor = layer.executor(3);
        executor.crash();
        for (int block = 0; block < BLOCKS; block++) {
            List<Transaction> transfers = IntStream.range(0, BATCHES_EACH)
                    .mapToObj(payer -> layer.transfer(payer, payer + 1, 1))
                    .toList();
            layer.order(transfers.stream().map(layer::disperse).toList(), transfers);
        }
        long height = layer.chain.tip().height();
        layer.world.runFor(1200);

        executor.start();

        layer.world.runUntil(() -> executor.height() >= height, 1000);
        return executor;
    }
}
