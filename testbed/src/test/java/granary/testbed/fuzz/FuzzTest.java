package granary.testbed.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The short, repeatable form of {@code scripts/fuzz}. */
class FuzzTest {
    @ParameterizedTest
    @EnumSource
    void holdsOnItsSeedsOnWhatOnceBrokeItAndOnMutations(Targets named) throws IOException {
        List<byte[]> inputs = named.startingInputs();
        inputs.forEach(input -> check(named, input));

        var random = new SplittableRandom(1);
        for (int i = 0; i < named.target.tries(); i++) {
            byte[] input = inputs.get(random.nextInt(inputs.size()));
            for (int edits = random.nextInt(1, 4); edits > 0; edits--) {
                input = Edit.draw(random).applyTo(input);
            }
            check(named, input);
        }
    }

    @Test
    void layoutsAreFoundInEveryModule() {
        assertThat(Layouts.READERS)
                .map(reader -> reader.getDeclaringClass().getSimpleName())
                .contains("Body", "Segment", "Evidence", "Holding", "Gap", "Checkpoint");
    }

    private static void check(Targets named, byte[] input) {
        try {
            named.target.check().accept(input);
        } catch (RuntimeException | AssertionError e) {
            throw new AssertionError(named + " fails on " + HexFormat.of().formatHex(input), e);
        }
    }
}
