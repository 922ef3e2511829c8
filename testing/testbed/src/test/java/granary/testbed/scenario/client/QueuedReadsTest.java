package granary.testbed.scenario.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.ExecutionTuning;
import granary.protocol.genesis.Timing;
import granary.protocol.message.ClientMessage;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

/** A gateway reads every payer before it signs, so a single transfer's read may come behind those of several bulks. */
class QueuedReadsTest {
    private static final int DELAY_MILLIS = 3500;
    private static final int READS = 201;

    /** This is time for one round trip and a wait for the next seal. */
    private static final long TIMEOUT_MILLIS = 12_000;

    private final TestGenesis keys = new TestGenesis(NetworkSize.SMALL, Timing.STANDARD, TestGenesis.ACCOUNTS);
    private final Simulation ledger =
            new Simulation(1, keys, ExecutionTuning.STANDARD).start().awaitReady();
    private final SimWorld world = ledger.world();

    @Test
    void thePayersOfTwoBulksAndOfOneTransferAreReadTogetherOnASlowNetwork() {
        world.links().delay(_ -> DELAY_MILLIS);

        assertAllAreReadInTime();
    }

    @Test
    void theyAreReadTogetherWhenOnlyTheClientIsFarAway() {
        world.links().delay(envelope -> envelope.message() instanceof ClientMessage ? DELAY_MILLIS : 0);

        assertAllAreReadInTime();
    }

    private void assertAllAreReadInTime() {
        world.runFor(60_000);
        for (int i = 0; i < 3; i++) {
            assertThat(answered(1)).as("a read on its own").isOne();
        }

        assertThat(answered(READS)).as("reads that were answered").isEqualTo(READS);
    }

    private long answered(int reads) {
        var answers = new ArrayList<Boolean>();
        for (int i = 0; i < reads; i++) {
            ledger.clientOf(0).account(i, TIMEOUT_MILLIS, reading -> answers.add(reading.isPresent()));
        }
        world.runFor(TIMEOUT_MILLIS);
        return answers.stream().filter(Boolean::booleanValue).count();
    }
}
