package granary.testbed.sim.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.state.Entry;
import granary.protocol.state.Outcome;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

class ChaosRunTest {
    private static final int SMALL_RUNS = 60;

    @Test
    void smallLedgersKeepEveryPromiseThroughEveryKindOfFault() {
        Sweep.Summary summary = sweep(Sizes.SMALL, SMALL_RUNS, 2);

        assertThat(summary.failures()).map(RunReport::describe).isEmpty();
        assertThat(summary.fired())
                .containsKeys(
                        "crash-with-torn-tail",
                        "power-loss",
                        "pause",
                        "clock-skew",
                        "full-disk",
                        "bit-rot",
                        "wipe",
                        "rollback",
                        "partition",
                        "one-way-partition",
                        "twins",
                        "mutated-message",
                        "lie:execution:false-entries");
        assertThat(summary.answers())
                .containsKeys("expired", "unknown", "read", "account", "record", "feed", "statement", "payee's receipt")
                .containsKeys(Stream.of(Entry.Kind.values())
                        .map(kind -> "entry:" + kind)
                        .toArray(String[]::new))
                .containsKeys(Stream.of(Outcome.values()).map(Outcome::toString).toArray(String[]::new));
    }

    @Test
    void ledgersOfSizesBetweenKeepEveryPromise() {
        assertThat(sweep(Sizes.BETWEEN, 8, 2).failures())
                .map(RunReport::describe)
                .isEmpty();
    }

    @Test
    void fullLedgerKeepsEveryPromise() {
        assertThat(sweep(Sizes.FULL, 1, 1).failures()).map(RunReport::describe).isEmpty();
    }

    @ParameterizedTest(name = "{0} {1}: {2}")
    @CsvFileSource(resources = "failed-seeds.csv", numLinesToSkip = 1)
    void seedThatOnceFailedPasses(Sizes sizes, long seed, String found) {
        // These were found with plain transfers, and tell their stories only with those.
        RunReport report = new ChaosRun(seed, sizes, ChaosRun.Business.TRANSFERS).run();

        assertThat(report.failure()).as(report::describe).isNull();
    }

    @Test
    void traceDependsOnTheSeedsAlone() {
        long hash = sweep(Sizes.SMALL, 4, 1).traceHash();

        assertThat(sweep(Sizes.SMALL, 4, 3).traceHash()).isEqualTo(hash);
        assertThat(sweep(Sizes.SMALL, 3, 1).traceHash()).isNotEqualTo(hash);
    }

    private static Sweep.Summary sweep(Sizes sizes, int runs, int threads) {
        return Sweep.of(1, runs, threads, seed -> new ChaosRun(seed, sizes).run(), _ -> {});
    }
}
