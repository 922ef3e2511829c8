package granary.testbed.scenario.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.ExecutionTuning;
import granary.protocol.genesis.Timing;
import granary.protocol.message.StorageMessage.Forwarded;
import granary.protocol.message.StorageMessage.Pieces;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import granary.testkit.KnownBug;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When messages take nearly four seconds, a seal is fresh enough only if its block's pieces came unasked. */
class SlowSealsTest {
    private final TestGenesis keys = new TestGenesis(new NetworkSize(4, 12, 4), Timing.STANDARD, TestGenesis.ACCOUNTS);
    private final Simulation ledger =
            new Simulation(1, keys, ExecutionTuning.STANDARD).start().awaitReady();
    private final SimWorld world = ledger.world();

    @Test
    void aThirdOfStorageThatSignsButWithholdsItsPiecesDoesNotStopReads() {
        List<SimNode> liars = ledger.storage().reversed().stream()
                .filter(node -> node != ledger.disperser(0))
                .limit(world.genesis().storage().faults())
                .toList();
        world.links()
                .drop(envelope -> liars.contains(envelope.from())
                        && (envelope.carries(Forwarded.class) || envelope.carries(Pieces.class)));

        assertIsRead(1);
    }

    /** So much waits to be ordered that the lane is over the limits on what is forwarded and checked ahead. */
    @ParameterizedTest
    @ValueSource(ints = {10, 250})
    @KnownBug(value = "B382", failsWith = "a read of a busy ledger", controls = 1)
    void aHeavyLaneDoesNotStopReads(int transfersEachHalfSecond) {
        assertIsRead(transfersEachHalfSecond);
    }

    private void assertIsRead(int transfersEachHalfSecond) {
        world.links().delay(_ -> 3990);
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
        for (int i = 0; i < transfers; i++) {
            var _ = ledger.submit(ledger.transfer(0, 1, 1), 280_000);
        }
        world.after(500, () -> keepPaying(transfers));
    }
}
