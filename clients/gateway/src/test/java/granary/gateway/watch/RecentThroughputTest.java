package granary.gateway.watch;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.crypto.Hash;
import granary.protocol.state.BlockRecord;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RecentThroughputTest {
    private final NavigableMap<Long, BlockRecord> records = new TreeMap<>();

    @Test
    void countsOnlyWholeSecondsAndKnowsAnEmptyOne() {
        ran(1, 100_900, 7);
        ran(2, 101_000, 10);
        ran(3, 101_999, 20);
        ran(4, 103_100, 30);
        ran(5, 104_000, 999);

        RecentThroughput throughput = RecentThroughput.of(records, Map.of(), Map.of());

        assertThat(last(4, throughput)).containsExactly(null, 30L, 0L, 30L);
        assertThat(throughput.resultsPerSecond()).hasValue(20);
    }

    @Test
    void withheldRecordMakesItsSecondUnknownAndNotSlow() {
        LongStream.range(0, 17).forEach(height -> ran(height, 100_000 + 250 * height, 100));
        records.remove(9L);

        RecentThroughput throughput = RecentThroughput.of(records, Map.of(), Map.of());

        assertThat(last(3, throughput)).containsExactly(400L, null, 400L);
        assertThat(throughput.resultsPerSecond()).hasValue(400);
    }

    @Test
    void transactionIsTimedOnlyIfItsSealWasSeenToArriveAfterItsId() {
        ran(1, 100_200, 1);
        ran(2, 101_200, 2);
        ran(3, 102_000, 0);

        RecentThroughput throughput = RecentThroughput.of(
                records, Map.of(1L, List.of(100_100L), 2L, List.of(101_150L, 104_000L)), Map.of(2L, 101_330L));

        assertThat(throughput.latestLatenciesMillis()).containsExactly(180L);
    }

    private void ran(long height, long timeMillis, int results) {
        records.put(height, new BlockRecord(height, Hash.ZERO, timeMillis, results, Hash.ZERO, 0, Hash.ZERO));
    }

    private static List<Long> last(int seconds, RecentThroughput throughput) {
        return throughput.seconds().stream()
                .skip(throughput.seconds().size() - seconds)
                .map(RecentThroughput.Second::results)
                .toList();
    }
}
