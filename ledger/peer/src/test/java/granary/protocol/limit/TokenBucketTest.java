package granary.protocol.limit;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TokenBucketTest {
    @Test
    void anItemLargerThanTheBurstGetsThroughAndIsPaidForAfterwards() {
        var bucket = new TokenBucket(10, 10, 0);
        assertThat(bucket.waitMillis(0)).isZero();
        bucket.spend(50, 0);

        assertThat(bucket.waitMillis(0)).isEqualTo(4000);
        assertThat(bucket.waitMillis(3999)).isEqualTo(1);
        assertThat(bucket.waitMillis(4000)).isZero();
    }

    @Test
    void yearsOfIdlingAtAHighRateSaveUpNoMoreThanTheBurst() {
        var bucket = new TokenBucket(1_000_000_000, 10, 0);
        long laterMillis = 10L * 365 * 86_400_000;

        bucket.spend(1_000_000_010, laterMillis);

        assertThat(bucket.waitMillis(laterMillis)).isEqualTo(1000);
    }

    @Test
    void aNewRateCountsOnlyFromWhenItIsSet() {
        var bucket = new TokenBucket(10, 0, 0);
        bucket.spend(110, 0);

        bucket.setRate(100, 1000);

        assertThat(bucket.waitMillis(1000)).isEqualTo(1000);
    }

    @Test
    void idlingSavesUpNoMoreThanTheBurstAtThePresentRate() {
        var bucket = new TokenBucket(1_000_000, 1_000_000, 0);
        bucket.setRateAndBurst(10, 1000, 86_400_000);
        bucket.spend(11, 86_400_000);

        assertThat(bucket.waitMillis(86_400_000)).isEqualTo(100);
    }
}
