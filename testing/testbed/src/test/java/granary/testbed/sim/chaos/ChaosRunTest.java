package granary.testbed.sim.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.state.Entry;
import granary.protocol.state.Outcome;
import granary.testkit.Cores;
import granary.testkit.Slow;
import java.util.EnumSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.ValueSource;

@Cores(2)
@Slow(seconds = 400)
class ChaosRunTest {
    private static final int SMALL_RUNS = 120;

    @Test
    void smallLedgersKeepEveryPromiseThroughEveryKindOfFault() {
        SeedSweep.Summary summary = sweep(SizeDistribution.SMALL, SMALL_RUNS, 2);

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
                        "rolling-restore",
                        "fork-among-executors",
                        "fork-outlived",
                        "partition",
                        "one-way-partition",
                        "twins",
                        "mutated-message",
                        "lie:execution:false-entries");
        assertThat(summary.answers())
                .containsKeys(
                        "expired",
                        "unknown",
                        "read",
                        "account",
                        "record",
                        "feed",
                        "statement",
                        "payee's receipt",
                        "key log")
                .containsKeys(Stream.of(Entry.Kind.values())
                        .filter(kind -> kind != Entry.Kind.RETURN)
                        .map(kind -> "entry:" + kind)
                        .toArray(String[]::new))
                .containsKeys(EnumSet.complementOf(outcomesOfTicketsAndReturns()).stream()
                        .map(Outcome::toString)
                        .toArray(String[]::new));
    }

    /** Every fourth seed has the low limits at which the register must forget returns. */
    @Test
    void ticketsAndReturnsKeepEveryPromiseThroughFaults() {
        long first = ChaosRun.FIRST_SEED_WITH_RETURNS + 3;
        SeedSweep.Summary summary =
                SeedSweep.of(0, 8, 2, run -> new ChaosRun(first + 4 * run, SizeDistribution.SMALL).run(), _ -> {});

        assertThat(summary.failures()).map(RunReport::describe).isEmpty();
        assertThat(summary.answers())
                .containsKey("entry:return")
                .containsKeys(outcomesOfTicketsAndReturns().stream()
                        .map(Outcome::toString)
                        .toArray(String[]::new));
    }

    @Test
    void smallLedgersKeepEveryPromiseAmongSubtleLiars() {
        long first = ChaosRun.LAST_SEED_WITHOUT_SUBTLE_LIARS + 1;
        SeedSweep.Summary summary =
                SeedSweep.of(first, 18, 2, seed -> new ChaosRun(seed, SizeDistribution.SMALL).run(), _ -> {});

        assertThat(summary.failures()).map(RunReport::describe).isEmpty();
        assertThat(summary.fired().keySet())
                .containsAnyOf("withheld-finalize-vote", "late-answer", "old-offerers", "seat-taken");
    }

    @Test
    void theThirdVersionIsActivatedInAStorm() {
        long first = ChaosRun.FIRST_SEED_WITH_ACTIVATIONS + 1;
        SeedSweep.Summary summary =
                SeedSweep.of(0, 4, 2, run -> new ChaosRun(first + 10 * run, SizeDistribution.SMALL).run(), _ -> {});

        assertThat(summary.failures()).map(RunReport::describe).isEmpty();
        assertThat(summary.answers()).containsKey("entry:return");
    }

    /** The first and the last begin with version 3, and activate version 4 in the storm. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 11})
    void theFourthVersionKeepsEveryPromise(long offset) {
        var run = new ChaosRun(ChaosRun.FIRST_SEED_WITH_THE_FOURTH_VERSION + offset, SizeDistribution.SMALL);

        RunReport report = run.run();

        assertThat(report.failure()).as(report::describe).isNull();
        assertThat(run.world().genesis().version()).isEqualTo(offset % 10 == 1 ? 3 : 4);
        assertThat(run.world().epoch().version()).isEqualTo(4);
    }

    /** These prune, and found B3150 to B3153. */
    @ParameterizedTest
    @ValueSource(longs = {70_000_246, 70_000_521, 70_000_585, 70_000_627, 70_003_066, 70_005_705})
    void pruningLosesNothingInAStorm(long seed) {
        assertThat(new ChaosRun(seed, SizeDistribution.MIXED).run().failure()).isNull();
    }

    @Test
    void everyRetryOfAnExpiredIdInAStormGetsAnOutcome() {
        long first = ChaosRun.FIRST_SEED_WITH_RETRIES_IN_THE_STORM;
        SeedSweep.Summary summary =
                SeedSweep.of(0, 6, 2, run -> new ChaosRun(first + 3 * run, SizeDistribution.SMALL).run(), _ -> {});

        assertThat(summary.failures()).map(RunReport::describe).isEmpty();
        assertThat(summary.answers()).containsKeys("insisted, expired", "insisted, settled");
    }

    @Test
    void ledgersOfSizesBetweenKeepEveryPromise() {
        assertThat(sweep(SizeDistribution.BETWEEN, 8, 2).failures())
                .map(RunReport::describe)
                .isEmpty();
    }

    @Test
    void fullLedgerKeepsEveryPromise() {
        assertThat(sweep(SizeDistribution.FULL, 1, 1).failures())
                .map(RunReport::describe)
                .isEmpty();
    }

    @ParameterizedTest(name = "{0} {1}: {2}")
    @CsvFileSource(resources = "failed-seeds.csv", numLinesToSkip = 1)
    void seedThatOnceFailedPasses(SizeDistribution sizes, long seed, String found) {
        // These were found with plain transfers, and tell their stories only with those.
        RunReport report = new ChaosRun(seed, sizes, ChaosRun.WorkloadKind.TRANSFERS).run();

        assertThat(report.failure()).as(report::describe).isNull();
    }

    @ParameterizedTest(name = "{0} {1}: {2}")
    @CsvFileSource(resources = "failed-seeds-with-trading.csv", numLinesToSkip = 1)
    void seedThatOnceFailedWithTradingPasses(SizeDistribution sizes, long seed, String found) {
        RunReport report = new ChaosRun(seed, sizes, ChaosRun.WorkloadKind.TRADING).run();

        assertThat(report.failure()).as(report::describe).isNull();
    }

    @Test
    void traceDependsOnTheSeedsAlone() {
        long hash = sweep(SizeDistribution.SMALL, 4, 1).traceHash();

        assertThat(sweep(SizeDistribution.SMALL, 4, 3).traceHash()).isEqualTo(hash);
        assertThat(sweep(SizeDistribution.SMALL, 3, 1).traceHash()).isNotEqualTo(hash);
    }

    private static EnumSet<Outcome> outcomesOfTicketsAndReturns() {
        return EnumSet.range(Outcome.TICKET_USED, Outcome.PAYMENT_TOO_OLD);
    }

    private static SeedSweep.Summary sweep(SizeDistribution sizes, int runs, int threads) {
        return SeedSweep.of(1, runs, threads, seed -> new ChaosRun(seed, sizes).run(), _ -> {});
    }
}
