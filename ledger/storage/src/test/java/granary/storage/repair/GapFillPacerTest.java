package granary.storage.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GapFillPacerTest {
    private final Fixture clock = new Fixture();
    private boolean crowded;
    private final GapFillPacer pace = new GapFillPacer(clock, new Random(1), () -> crowded);
    private int repairers = 20;

    @Test
    void aNodeThatWasAwayAloneIsSoonWhole() {
        repairers = 1;
        pace.onNewGaps(400);

        assertThat(fill(400, 15)).isZero();
    }

    @Test
    void aMinutesGapsAreHardlyTouchedAtFirstAndGoneInAMinute() {
        pace.onNewGaps(1500);
        long afterTenSeconds = fill(1500, 10);

        assertThat(afterTenSeconds).isBetween(1400L, 1499L);
        assertThat(fill(afterTenSeconds, 50)).isZero();
    }

    @Test
    void theWaitForACrowdedMachineCountsTowardsTheHalfMinute() {
        crowded = true;
        pace.onNewGaps(500);

        assertThat(fill(500, 29)).isEqualTo(500);
        assertThat(fill(500, 6)).isZero();
    }

    @Test
    void theNextAbsenceBeginsGentlyAgain() {
        pace.onNewGaps(30_000);
        fill(30_000, 60);
        pace.allFilled();
        pace.onNewGaps(1500);

        assertThat(fill(1500, 10)).isGreaterThan(1400);
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5, 10, 20, 55, 500})
    void aSteadyStreamOfGapsIsOutrunAndStaysSo(int perSecond) {
        long left = fillBesideStream(0, perSecond, 100);

        for (int second = 0; second < 300; second++) {
            assertThat(left).as("%d s later", second).isLessThanOrEqualTo(1);
            left = fillBesideStream(left, perSecond, 1);
        }
    }

    @Test
    void aStreamOfGapsIsHardlyTouchedAtFirst() {
        assertThat(fillBesideStream(0, 55, 15)).isGreaterThan(15 * 50);
    }

    @Test
    void aBurstBeginsGentlyAfterAStreamHasThinnedToATrickle() {
        long left = fillBesideStream(fillBesideStream(0, 55, 100), 1, 60);
        pace.onNewGaps(1500);

        assertThat(fill(left + 1500, 10)).isGreaterThan(1400);
    }

    private long fillBesideStream(long gaps, int perSecond, int seconds) {
        long left = gaps;
        for (int step = 0; step < seconds * 100; step++) {
            long count = (step + 1) * perSecond / 100 - step * perSecond / 100;
            pace.onNewGaps(count);
            for (left += count; left > 0 && pace.waitMillis(left, repairers) == 0; left--) {
                pace.charge(1);
            }
            if (left == 0) {
                pace.allFilled();
            }
            clock.advance(10);
        }
        return left;
    }

    private long fill(long gaps, int seconds) {
        long left = gaps;
        for (int step = 0; step < seconds * 100; step++) {
            for (; left > 0 && pace.waitMillis(left, repairers) == 0; left--) {
                pace.charge(1);
            }
            clock.advance(10);
        }
        return left;
    }
}
