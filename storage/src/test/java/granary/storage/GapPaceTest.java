package granary.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class GapPaceTest {
    private final Fixture clock = new Fixture();
    private final GapPace pace = new GapPace(clock, new Random(1));

    @Test
    void aMinutesGapsAreHardlyTouchedAtFirstAndGoneInAMinute() {
        long afterTenSeconds = fill(1500, 10);

        assertThat(afterTenSeconds).isBetween(1400L, 1499L);
        assertThat(fill(afterTenSeconds, 50)).isZero();
    }

    @Test
    void theNextAbsenceBeginsGentlyAgain() {
        fill(30_000, 60);
        pace.allFilled();

        assertThat(fill(1500, 10)).isGreaterThan(1400);
    }

    private long fill(long gaps, int seconds) {
        long left = gaps;
        for (int step = 0; step < seconds * 100; step++) {
            for (; left > 0 && pace.waitMillis(left) == 0; left--) {
                pace.charge();
            }
            clock.advance(10);
        }
        return left;
    }
}
