package granary.storage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AllowanceTest {
    @Test
    void anItemLargerThanTheBurstGetsThroughAndIsPaidForAfterwards() {
        var allowance = new Allowance(1000, 0);
        assertThat(allowance.waitMillis(10, 0)).isZero();
        allowance.spend(50);

        assertThat(allowance.waitMillis(10, 0)).isEqualTo(4000);
        assertThat(allowance.waitMillis(10, 3999)).isEqualTo(1);
        assertThat(allowance.waitMillis(10, 4000)).isZero();
    }

    @Test
    void idlingSavesUpNoMoreThanTheBurstAtThePresentRate() {
        var allowance = new Allowance(1000, 0);
        assertThat(allowance.waitMillis(1_000_000, 86_400_000)).isZero();
        assertThat(allowance.waitMillis(10, 86_400_000)).isZero();
        allowance.spend(11);

        assertThat(allowance.waitMillis(10, 86_400_000)).isEqualTo(100);
    }
}
