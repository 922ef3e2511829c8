package granary.testbed.scenario.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.ExecutionTuning;
import granary.protocol.batch.Piece;
import granary.protocol.codec.Bytes;
import granary.protocol.genesis.Timing;
import granary.protocol.message.StorageMessage.Forwarded;
import granary.protocol.message.StorageMessage.PiecesAnswer;
import granary.protocol.message.StorageMessage.Store;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When messages take nearly four seconds, a seal is fresh enough only if its block's pieces came unasked. */
class SlowSealsTest {
    private final TestGenesis keys = new TestGenesis(new NetworkSize(4, 12, 4), Timing.STANDARD, TestGenesis.ACCOUNTS);
    private final Simulation ledger =
            new Simulation(1, keys, ExecutionTuning.STANDARD).start().awaitReady();
    private final SimWorld world = ledger.world();
    private int payers = 1;

    @Test
    void aThirdOfStorageThatSignsButWithholdsItsPiecesDoesNotStopReads() {
        List<SimNode> liars = liars();
        world.links()
                .drop(envelope -> liars.contains(envelope.from())
                        && (envelope.carries(Forwarded.class) || envelope.carries(PiecesAnswer.class)));

        assertIsRead(1);
    }

    /** A holder that is caught forging is ignored for a batch's lifetime, so the liars take turns. Theirs come first, and the true pieces come together. */
    @Test
    void aThirdOfStorageThatForwardsForgeriesInTurnDoesNotStopReads() {
        List<SimNode> liars = liars();
        liars.forEach(SimNode::markFaulty);
        world.links().rewrite(envelope -> {
            if (!liars.contains(envelope.from()) || !(envelope.message() instanceof Forwarded(List<Store> stores))) {
                return envelope.message();
            }
            SimNode inTurn = liars.get(Math.floorMod(world.wallMillis() / 9000, liars.size()));
            return envelope.from() == inTurn
                    ? new Forwarded(stores.stream().map(SlowSealsTest::forged).toList())
                    : null;
        });

        assertIsRead(1, envelope -> {
            long togetherMillis = 3990 - world.wallMillis() % 100;
            return !envelope.carries(Forwarded.class) ? 3990 : liars.contains(envelope.from()) ? 0 : togetherMillis;
        });
        assertThat(ledger.execution())
                .allSatisfy(executor -> assertThat(executor.monitor().metric("batches_not_prefetched"))
                        .isPositive());
    }

    /** So much waits to be ordered that the lane is over the usual limits on what is forwarded and checked ahead. */
    @ParameterizedTest
    @ValueSource(ints = {10, 250})
    void aHeavyLaneDoesNotStopReads(int transfersEachHalfSecond) {
        assertIsRead(transfersEachHalfSecond);
    }

    /** What is not checked ahead is more than an executor keeps of each holder's pieces. */
    @Test
    void severalHeavyLanesDoNotStopReads() {
        payers = TestGenesis.MEMBERS;

        assertIsRead(250);
    }

    private List<SimNode> liars() {
        return ledger.storage().reversed().stream()
                .filter(node -> node != ledger.disperser(0))
                .limit(world.genesis().storage().faults())
                .toList();
    }

    private static Store forged(Store store) {
        Piece piece = store.piece();
        byte[] data = piece.data().array().clone();
        data[0]++;
        return new Store(store.signedHeader(), new Piece(piece.index(), Bytes.wrap(data), piece.path()));
    }

    private void assertIsRead(int transfersEachHalfSecond) {
        assertIsRead(transfersEachHalfSecond, _ -> 3990);
    }

    private void assertIsRead(int transfersEachHalfSecond, ToLongFunction<SimMessage> delayMillis) {
        world.links().delay(delayMillis);
        world.runFor(120_000);
        world.allowWaitsOf(150_000);
        keepPaying(transfersEachHalfSecond);
        world.runFor(120_000);

        for (int i = 0; i < 3; i++) {
            var answered = new CompletableFuture<Boolean>();
            ledger.clientOf(0).account(0, 30_000, reading -> answered.complete(reading.isPresent()));
            assertThat(ledger.await(answered)).as("a read of a busy ledger").isTrue();
        }
    }

    private void keepPaying(int transfers) {
        for (int i = 0; i < payers * transfers; i++) {
            var _ = ledger.submit(ledger.transfer(i % payers, i % payers + 1, 1), 280_000);
        }
        world.after(500, () -> keepPaying(transfers));
    }
}
