package granary.testbed.scenario.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.Answer;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.Timing;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** Real clients on the real layers. Every member offers more than its part of the capacity, and one five times as much. */
class OverloadTest {
    private static final int PER_SECOND = 2000;

    private final Simulation ledger = new Simulation(
            1,
            new TestGenesis(NetworkSize.SMALL, Timing.STANDARD, TestGenesis.ACCOUNTS)
                    .with(Capacity.sharedEqually(PER_SECOND, TestGenesis.MEMBERS, 2, 4)));
    private final long[] saved = new long[TestGenesis.MEMBERS];

    @Test
    void theLedgerIsFullyAndEvenlyUsed() {
        ledger.start().awaitReady();
        overload(15);
        Arrays.fill(saved, 0);

        overload(15);

        assertThat(Arrays.stream(saved).sum()).isGreaterThan(15L * PER_SECOND * 9 / 10);
        assertThat(saved[0]).isLessThan(Arrays.stream(saved).min().orElseThrow() * 5 / 4);
    }

    private void overload(int seconds) {
        for (int tick = 0; tick < seconds * 10; tick++) {
            for (int member = 0; member < TestGenesis.MEMBERS; member++) {
                offer(member, member == 0 ? 300 : 60);
            }
            ledger.world().runFor(100);
        }
    }

    private void offer(int member, int transfers) {
        for (int i = 0; i < transfers; i++) {
            var _ = ledger.submit(ledger.transfer(member, 49, 1), 300_000)
                    .thenAccept(answer -> saved[member] += answer instanceof Answer.Saved ? 1 : 0);
        }
    }
}
