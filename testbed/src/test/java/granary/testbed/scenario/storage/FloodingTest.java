package granary.testbed.scenario.storage;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.batch.BatchCode;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Timing;
import granary.protocol.message.ExecutionMessage.Voided;
import granary.protocol.message.StorageMessage.Store;
import granary.protocol.message.StorageMessage.Stored;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.TestGenesis;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FloodingTest {
    private static final int STEP_MILLIS = 20;

    @Test
    void floodersShareWhatIsLeftOfTheBatchRateAndDelayNoDisperserInUse() {
        var layer = new StorageLayer(StorageLayer.MEDIUM, 0, 9, 10, 11);
        int[] flooders = {0, 9, 10, 11};
        var requests = new ArrayList<Long>();

        for (int step = 0; step < 150; step++) {
            Arrays.stream(flooders).forEach(rank -> HandCut.of(layer, rank).sendTo(layer.honest()));
            requests.add(layer.submit(0, 1 + step % 3, List.of(layer.transfer())));
            layer.world.runFor(STEP_MILLIS);
            if (step >= 10) {
                assertThat(layer.isDispersed(0, requests.get(step - 10))).isTrue();
            }
        }

        long flooded = Arrays.stream(flooders)
                .mapToLong(rank -> signedBy(layer, 1, rank))
                .sum();
        assertThat(flooded).as("of 600 batches offered in 3 s").isBetween(12L, 180L);
    }

    @Test
    void aLowRankThatClientsFellBackToCutsAtFullRateWhileTheTopFloods() {
        var layer = new StorageLayer(StorageLayer.MEDIUM, 0, 1, 2, 3);

        for (int step = 0; step < 200; step++) {
            IntStream.range(0, 4).forEach(rank -> HandCut.of(layer, rank).sendTo(layer.honest()));
            layer.submit(0, 8, List.of(layer.transfer()));
            layer.world.runFor(STEP_MILLIS);
        }

        assertThat(layer.node(8).monitor().figure("batches_certified")).isGreaterThanOrEqualTo(39);
    }

    @Test
    void aDisperserThatNeverOrdersItsBatchesFillsItsQuotaAndNotTheDisk() {
        var layer = new StorageLayer(new TestGenesis(StorageLayer.SMALL, Timing.STANDARD, 5), 0);
        BatchCode.Coded full = HandCut.code(layer).encode(new byte[BatchHeader.MAX_LENGTH]);

        for (int step = 0; step < 100; step++) {
            HandCut.of(layer, 0, full).sendTo(List.of(layer.node(1)));
            layer.world.runFor(100);
        }
        assertThat(signedBy(layer, 1, 0)).as("128 MiB of full batches").isEqualTo(64);
        assertThat(layer.takesTransfer(2)).isTrue();

        layer.world.runFor(layer.lifetimeMillis());
        assertThat(HandCut.of(layer, 0, full).isSignedBy(layer.node(1))).isTrue();
    }

    @Test
    void onlyAQuorumOfExecutorsCanCutADisperserDownToOneBatchASecond() {
        var layer = new StorageLayer(StorageLayer.SMALL, 0);
        var voided = new Voided(layer.ranked(0).index());
        List<NodeId> storage = layer.world.genesis().storage().nodes();

        layer.chain.executors().get(0).sendToAll(storage, voided);
        layer.chain.executors().get(0).sendToAll(storage, voided);
        layer.chain.executors().get(0).sendToAll(storage, new Voided(-1));
        assertThat(signedOfFiftyInFiveSeconds(layer)).isEqualTo(50);

        layer.chain.executors().get(1).sendToAll(storage, voided);
        assertThat(signedOfFiftyInFiveSeconds(layer)).isBetween(5L, 7L);
    }

    @Test
    void fullBatchesAreExemptFromTheBatchRateButNotFromTheByteRate() {
        var layer = new StorageLayer(StorageLayer.SMALL, 0);

        // A second's burst and a second's rate: 31 by the batch rate, and 39 at 40 MB/s.
        assertThat(signedOfFiftyFullBatchesInASecond(layer)).isBetween(35L, 40L);
    }

    @Test
    void aFullBatchIsSignedAlthoughSmallOnesHaveSpentTheBatchRate() {
        var layer = new StorageLayer(StorageLayer.SMALL, 0);
        HandCut full = HandCut.of(layer, 0, HandCut.code(layer).encode(new byte[BatchHeader.MAX_LENGTH]));
        // At one batch a second, the rate is still spent when the full batch arrives.
        layer.chain
                .executors()
                .forEach(executor -> executor.send(
                        layer.ranked(1), new Voided(layer.ranked(0).index())));
        layer.world.runFor(100);

        IntStream.range(0, 5).forEach(_ -> HandCut.of(layer, 0).sendTo(List.of(layer.node(1))));

        assertThat(full.isSignedBy(layer.node(1))).isTrue();
        assertThat(layer.node(1).monitor().figure("pieces_deferred")).isPositive();
    }

    @Test
    void aMinorityOfExecutorsSlowsAdmissionButCannotStopIt() {
        var layer = new StorageLayer(StorageLayer.SMALL, 0);
        layer.chain.stopExecutors(2);
        layer.world.runFor(15_000);

        assertThat(signedOfFiftyFullBatchesInASecond(layer)).isBetween(20L, 25L);
    }

    @Test
    void headersThatClaimFullBatchesAndBringNoPieceTakeNothingFromTheByteBudget() {
        assertThat(signedOfFullBatchesBesideEmptyClaims(10)).isEqualTo(signedOfFullBatchesBesideEmptyClaims(0));
    }

    /** For three seconds, four liars each send this many claims a second, while rank 0 offers 40 MB a second. */
    private static long signedOfFullBatchesBesideEmptyClaims(int claimsPerSecond) {
        var layer = new StorageLayer(new TestGenesis(StorageLayer.MEDIUM, Timing.STANDARD, 5), 0, 1, 2, 10, 11);
        BatchCode.Coded full = HandCut.code(layer).encode(new byte[BatchHeader.MAX_LENGTH]);
        SimNode holder = layer.node(3);
        for (int step = 0; step < 60; step++) {
            for (int rank : step % 20 < claimsPerSecond ? List.of(1, 2, 10, 11) : List.<Integer>of()) {
                HandCut claim = HandCut.of(layer, rank, full);
                Piece own = claim.pieceOf(holder);
                var tiny = new Piece(own.index(), Bytes.wrap(new byte[1]), own.path());
                layer.liar(rank).send(holder.id(), new Store(claim.signedHeader(), tiny));
            }
            HandCut.of(layer, 0, full).sendTo(List.of(holder));
            layer.world.runFor(50);
        }
        return signedBy(layer, 3, 0);
    }

    private static long signedOfFiftyFullBatchesInASecond(StorageLayer layer) {
        BatchCode.Coded full = HandCut.code(layer).encode(new byte[BatchHeader.MAX_LENGTH]);
        for (int i = 0; i < 50; i++) {
            HandCut.of(layer, 0, full).sendTo(List.of(layer.node(1)));
            layer.world.runFor(STEP_MILLIS);
        }
        return signedBy(layer, 1, 0);
    }

    @Test
    void holdersEnforceBackPressureOnADisperserThatIgnoresIt() {
        var layer = new StorageLayer(StorageLayer.SMALL, 0);
        layer.chain.stopExecutors(3);
        layer.world.runFor(15_000);

        assertThat(signedOfFiftyInFiveSeconds(layer)).isZero();
    }

    private static long signedOfFiftyInFiveSeconds(StorageLayer layer) {
        layer.world.runFor(100);
        layer.liar(0).forgetReceived();
        for (int i = 0; i < 50; i++) {
            HandCut.of(layer, 0).sendTo(List.of(layer.node(1)));
            layer.world.runFor(100);
        }
        return signedBy(layer, 1, 0);
    }

    private static long signedBy(StorageLayer layer, int holderRank, int flooderRank) {
        return layer.liar(flooderRank).received().stream()
                .filter(received -> received.message() instanceof Stored
                        && received.sender().equals(layer.ranked(holderRank)))
                .count();
    }
}
