package granary.protocol.dispersal;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.port.Clock;
import java.util.ArrayList;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;

class TickPhaseTest {
    private record StoppedClock(long wallMillis, long steadyMillis, List<Long> delays) implements Clock {
        @Override
        public Timer after(long delayMillis, Runnable event) {
            delays.add(delayMillis);
            return Timer.NONE;
        }
    }

    @Property
    void nodesWhoseWallClocksAgreeStepTogetherWhateverTheirSteadyClocksSay(
            @ForAll @LongRange(max = 2_000_000_000_000L) long wallMillis, @ForAll int steadyMillis) {
        var clock = new StoppedClock(wallMillis, steadyMillis, new ArrayList<>());

        for (TickPhase step : TickPhase.values()) {
            step.schedule(100, clock, () -> {});
        }

        assertThat(clock.delays()).map(delay -> (wallMillis + delay) % 100).containsExactly(0L, 50L, 85L);
        assertThat(clock.delays()).allMatch(delay -> delay > 0 && delay < 103);
    }

    @Test
    void aTimerThatFiresALittleEarlyDoesNotMeetTheSameStepAgain() {
        for (long earlyMillis = 0; earlyMillis <= 2; earlyMillis++) {
            var clock = new StoppedClock(1050 - earlyMillis, 7, List.of());

            assertThat(TickPhase.ACKNOWLEDGE.nextAfter(7, 100, clock)).isEqualTo(107 + earlyMillis);
        }
    }
}
