package granary.testbed.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.state.Outcome;
import granary.protocol.transaction.Operation.Transfer;
import granary.testbed.bench.load.Load;
import granary.testbed.bench.load.TraceFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StatisticsTest {
    private static final long NEVER = -1;

    private final Load load = new Load();
    private final List<Long> savedMillis = new ArrayList<>();

    @Test
    void percentilesAreByNearestRank() {
        long[] micros = LongStream.rangeClosed(1, 1000)
                .map(rank -> 1000 * (1001 - rank))
                .toArray();

        assertThat(Latencies.of(micros)).isEqualTo(new Latencies(1000, 500, 900, 990, 999, 1000));
        assertThat(Latencies.of(new long[] {1500}).p50Millis()).isEqualTo(1.5);
    }

    @Test
    void aTransferWithoutAnOutcomeIsInfinitelySlow() {
        for (int row = 0; row < 100; row++) {
            row(row, 0, row < 2 ? NEVER : row + 10);
        }
        Statistics statistics = statistics();

        assertThat(statistics.unanswered()).isEqualTo(2);
        assertThat(statistics.saved()).isEqualTo(98);
        assertThat(statistics.latencies().p50Millis()).isEqualTo(10);
        assertThat(statistics.latencies().p99Millis()).isInfinite();
        assertThat(statistics.longestGapMillis(5_000_000)).isEqualTo(5000 - 109);
    }

    @Test
    void theWorstMemberInTheWorstWindowIsNotAveragedAway() {
        for (long at = 0; at < 30_000; at += 10) {
            row(at, 1, at + 5);
            if (at == 19_990) {
                row(at, 45 + 7, at + 900);
            }
        }

        assertThat(statistics().latencies().p99Millis()).isEqualTo(5);
        assertThat(statistics().worst()).isEqualTo(new Statistics.Worst(7, 10, 900));
    }

    @Test
    void aPauseInTheLoadIsNoGapButAStallIs() {
        row(0, 0, 100);
        row(10_000, 0, 10_900);
        row(10_100, 0, 10_200);

        assertThat(statistics().longestGapMillis(20_000_000)).isEqualTo(700);
    }

    @Test
    void retriesThatAreAnsweredDuringAStallDoNotShortenIt(@TempDir Path dir) throws IOException {
        var log = new TransferLog(TraceFile.read(Files.writeString(dir.resolve("trace.csv"), """
            at_us,id,from,to,amount,after
            0,1,1,2,5,
            1000000,2,1,2,5,
            4000000,1,1,2,5,
            5000000,2,1,2,5,
            """)));
        long[] savedMicros = {100_000, NEVER, 4_010_000, 9_000_000};
        IntStream.of(0, 2, 3).forEach(row -> log.saved(row, savedMicros[row], Outcome.SETTLED, 1, row));

        assertThat(new Statistics(log, 5_000_000, Set.of()).longestGapMillis(60_000_000))
                .isEqualTo(8000);
    }

    @Test
    void lateTransfersAreCountedWithThoseThatHaveNoOutcome() {
        row(0, 0, 2000);
        row(0, 0, 2001);
        row(0, 0, 5001);
        row(0, 0, NEVER);
        row(0, 44, NEVER);

        assertThat(statistics(Set.of(44)).latePerMillion()).isEqualTo(750_000);
        assertThat(statistics(Set.of(44)).overFiveSeconds()).isEqualTo(2);
    }

    @Test
    void aBacklogLowersTheRate() {
        row(0, 0, 500);
        row(1000, 0, 4000);
        Statistics statistics = statistics();

        assertThat(statistics.savedPerSecond()).isEqualTo(0.5);
        assertThat(statistics.timeline())
                .extracting(Statistics.Step::offeredPerSecond)
                .containsExactly(1.0, 1.0, 0.0, 0.0, 0.0);
        assertThat(statistics.timeline())
                .extracting(Statistics.Step::savedPerSecond)
                .containsExactly(1.0, 0.0, 0.0, 0.0, 1.0);
    }

    @Test
    void anEmptyRunHasFiguresToo() {
        assertThat(statistics().worst().p99Millis()).isZero();
        assertThat(statistics().savedPerSecond()).isZero();
        assertThat(statistics().longestGapMillis(1000)).isZero();
    }

    @Test
    void countersAreFollowedAcrossARestartAndLeaveOutTheWarmUp() {
        var tally = new CounterTotals();
        tally.observe(1, Map.of("bytes", 1000L));
        tally.begin();
        tally.observe(1, Map.of("bytes", 1030L));
        tally.observe(2, Map.of("bytes", 2000L));
        tally.observe(2, Map.of("bytes", 2005L));

        assertThat(tally.growth("bytes")).isEqualTo(30 + 2005);
    }

    @Test
    void aLyingMembersTransfersAreCountedButNotItsWaits() {
        row(0, 7, 100);
        row(10, 44, 9000);
        row(20, 44, NEVER);

        Statistics statistics = statistics(Set.of(44));

        assertThat(statistics.worst()).isEqualTo(new Statistics.Worst(7, 0, 100));
        assertThat(statistics.latencies().maxMillis()).isEqualTo(100);
        assertThat(statistics.longestGapMillis(20_000_000)).isEqualTo(100);
        assertThat(statistics.saved()).isEqualTo(2);
        assertThat(statistics.unanswered()).isEqualTo(1);
    }

    private void row(long dueMillis, long payer, long savedAtMillis) {
        load.add(dueMillis * 1000, new Transfer(payer, 2, 1));
        savedMillis.add(savedAtMillis);
    }

    private Statistics statistics() {
        return statistics(Set.of());
    }

    private Statistics statistics(Set<Integer> liars) {
        var log = new TransferLog(load);
        for (int row = 0; row < load.rows(); row++) {
            if (savedMillis.get(row) != NEVER) {
                log.saved(row, savedMillis.get(row) * 1000, Outcome.SETTLED, 1, row);
            }
        }
        return new Statistics(log, load.lastMicros(), liars);
    }
}
