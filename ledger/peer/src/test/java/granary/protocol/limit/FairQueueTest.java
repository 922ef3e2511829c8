package granary.protocol.limit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FairQueueTest {
    private final FairQueue<String> queue = new FairQueue<>(String::length, 2);

    @Test
    void ownersTakeTurns() {
        List.of("a1", "a2", "a3").forEach(item -> queue.add(7, item));
        List.of("b1", "b2").forEach(item -> queue.add(3, item));

        assertThat(Stream.generate(queue::remove).limit(5)).containsExactly("a1", "b1", "a2", "b2", "a3");
        assertThat(queue.isEmpty()).isTrue();
    }

    @Test
    void aTurnTakesAsManyLightItemsAsWeighOneTurn() {
        List.of("heavy", "heavy").forEach(item -> queue.add(7, item));
        List.of("a", "b", "c").forEach(item -> queue.add(3, item));

        assertThat(Stream.generate(queue::remove).limit(5)).containsExactly("heavy", "a", "b", "heavy", "c");
    }

    @Test
    void weightsFollowWhatIsRemoved() {
        List.of("old", "fresh", "old").forEach(item -> queue.add(1, item));
        queue.add(2, "old");

        assertThat(queue.removeWhile("old"::equals)).hasSize(2);
        assertThat(queue.weightOf(1)).isEqualTo(8);
        assertThat(queue.weightOf(2)).isZero();
        assertThat(queue.totalWeight()).isEqualTo(8);
    }
}
