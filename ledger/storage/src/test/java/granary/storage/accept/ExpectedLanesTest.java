package granary.storage.accept;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.ClientId;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ExpectedLanesTest {
    private final ExpectedLanes expected = new ExpectedLanes();

    @Test
    void lastOfTheUsualLanesCompletesTheTickOnce() {
        assertThat(arrive(0, 1, 2)).containsExactly(false, false);

        assertThat(arrive(2, 2, 2, 3, 1, 1, 4)).containsExactly(false, false, false, true, false, false);
    }

    @Test
    void laneOfEvenTicksIsNotAwaitedInOddOnes() {
        assertThat(arrive(0, 1, 2)).containsOnly(false);
        assertThat(arrive(1, 1)).containsOnly(false);

        assertThat(arrive(2, 1, 2)).containsExactly(false, true);
        assertThat(arrive(3, 1)).containsExactly(true);
    }

    @Test
    void silentLaneIsForgotten() {
        assertThat(arrive(0, 1, 2)).containsOnly(false);

        assertThat(arrive(8, 1)).containsExactly(false);
        assertThat(arrive(10, 1)).containsExactly(true);
    }

    @Test
    void clockThatJumpsBackLeavesNoLaneAwaited() {
        assertThat(arrive(1000, 1, 2)).containsOnly(false);
        assertThat(arrive(0, 1)).containsOnly(false);

        assertThat(arrive(2, 1)).containsExactly(true);
    }

    private List<Boolean> arrive(long tick, int... members) {
        return IntStream.of(members)
                .mapToObj(member -> expected.completes(new ClientId(member, 1), tick))
                .toList();
    }
}
