package granary.testbed.scenario.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.Timing;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SmallReservationTest {
    private static final int SECONDS = 10;

    @ParameterizedTest
    @ValueSource(ints = {2000, 112})
    void nineTransfersASecondInAnOwnLaneAreChargedWithinTheReservation(int perSecond) {
        Capacity capacity = Capacity.sharedEqually(perSecond, TestGenesis.MEMBERS, 0, 4);
        var ledger = new Simulation(1, new TestGenesis(NetworkSize.SMALL, Timing.STANDARD, capacity))
                .start()
                .awaitReady();

        for (int sent = 0; sent < 9 * SECONDS; sent++) {
            var _ = ledger.submit(ledger.transfer(0, 49, 1), Simulation.TIMEOUT_MILLIS);
            ledger.world().runFor(111);
        }

        long batches = ledger.clientOf(0).process().monitor().metric("batches_cut");
        assertThat(batches * BatchHeader.MIN_WEIGHT / SECONDS)
                .as("the charge for each second")
                .isBetween(9L, (long) capacity.reservations().getFirst());
    }
}
