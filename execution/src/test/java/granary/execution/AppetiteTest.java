package granary.execution;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.Timing;
import org.junit.jupiter.api.Test;

class AppetiteTest {
    private static final long MIB = 1 << 20;
    private static final int ACCOUNTS = 2_000_000;

    @Test
    void theUsualHeapSustainsThePeakAndNeverPacesTheHarvest() {
        var limits = Appetite.Limits.forHeap(2400 * MIB, ACCOUNTS, Timing.STANDARD);

        assertThat(limits.resultsPerSecond()).isGreaterThan(44_000);
        assertThat(limits.crowdedIds()).isGreaterThan(15_000 * Timing.STANDARD.idWindowMillis() / 1000);
    }

    @Test
    void aLargerHeapSustainsMore() {
        var limits = Appetite.Limits.forHeap(6000 * MIB, ACCOUNTS, Timing.STANDARD);

        assertThat(limits.resultsPerSecond()).isGreaterThan(120_000);
    }

    @Test
    void theRegisterTakesItsRoomFromTheWindow() {
        var limits = Appetite.Limits.forHeap(2400 * MIB, ACCOUNTS, Timing.STANDARD);

        assertThat(limits.beside(MIB / 10)).isEqualTo(limits);
        assertThat(limits.beside(300 * MIB).resultsPerSecond()).isBetween(20_000L, 30_000L);
        assertThat(limits.beside(3000 * MIB).resultsPerSecond()).isBetween(1000L, 5000L);
    }

    @Test
    void aHeapThatIsTooSmallStillRunsSomething() {
        var limits = Appetite.Limits.forHeap(500 * MIB, ACCOUNTS, Timing.STANDARD);

        assertThat(limits.resultsPerSecond()).isBetween(1000L, 5000L);
    }
}
