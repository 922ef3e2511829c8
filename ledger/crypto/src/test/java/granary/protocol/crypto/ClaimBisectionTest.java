package granary.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A claim is a number here, and the test says which numbers are false. */
class ClaimBisectionTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 9, 600, 1024})
    void whereverTheFalseClaimIsOnlyItIsCheckedAloneAndTheJointWorkAtMostDoubles(int size) {
        for (int forged : claims(size)) {
            var together = new ArrayList<Integer>();
            var alone = new ArrayList<Integer>();

            boolean holds = ClaimBisection.allHold(
                    claims(size),
                    some -> together.addAll(some) && !some.contains(forged),
                    some -> alone.addAll(some) && !some.contains(forged));

            assertThat(holds).isFalse();
            assertThat(alone).containsExactly(forged);
            assertThat(together.size()).isLessThanOrEqualTo(2 * size);
        }
    }

    @Test
    void aJointCheckThatWronglyFailsLeavesTheVerdictToTheLibrary() {
        assertThat(ClaimBisection.allHold(claims(100), _ -> false, _ -> true)).isTrue();
        assertThat(ClaimBisection.allHold(claims(100), _ -> false, some -> !some.contains(99)))
                .isFalse();
    }

    private static List<Integer> claims(int size) {
        return IntStream.range(0, size).boxed().toList();
    }
}
