package granary.testbed.bench;

import static org.assertj.core.api.Assertions.assertThat;

import granary.testbed.bench.load.Load;
import granary.testbed.bench.load.LoadGenerator;
import granary.testbed.bench.load.LoadShape;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunPlanTest {
    @ParameterizedTest
    @CsvSource({"1000, 70000", "40000, 70000", "100000, 150000", "800000, 1000000"})
    void theCapacityFitsTheRate(int rate, int capacity) {
        Load load = new LoadGenerator(100, 1).generate(new LoadShape(rate, 1, List.of(), List.of()), 1_000_000);

        assertThat(new RunPlan(load, 1_000_000, 0, List.of(), Optional.empty()).fittingCapacity())
                .isEqualTo(capacity);
    }
}
