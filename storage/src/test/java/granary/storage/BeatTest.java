package granary.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BeatTest {
    private final Beat beat = new Beat();

    @Test
    void dispersersThatCutAtDifferentMomentsMeetOnTheNextBeat() {
        assertThat(1001 + beat.millisToNext(1001)).isEqualTo(1100);
        assertThat(1060 + beat.millisToNext(1060)).isEqualTo(1100);
    }

    @Test
    void aTimerThatFiresEarlyDoesNotCutTwiceOnOneBeat() {
        assertThat(1099 + beat.millisToNext(1099)).isEqualTo(1200);
    }

    @Test
    void theBeatSlowsWithTheCertificatesAndRecoversWithThem() {
        assertThat(periodAfter(60)).isEqualTo(200);
        assertThat(periodAfter(5000)).isEqualTo(400);
        assertThat(periodAfter(10)).isEqualTo(100);
    }

    private long periodAfter(long dispersalMillis) {
        IntStream.range(0, 40).forEach(_ -> beat.onCertified(dispersalMillis));
        return beat.millisToNext(0);
    }
}
