package granary.gateway.watch;

import granary.protocol.state.BlockRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The ledger's throughput and sampled latencies for each second of the last minute of ledger time. The newest block's
 * second is not over, and is left out.
 */
public record RecentThroughput(List<Second> seconds) {
    private static final int SECONDS = 60;
    private static final int LATEST_SECONDS = 10;

    /**
     * One whole second.
     *
     * @param results how many transactions ran, or null unless the records on hand prove that none is missing
     * @param latenciesMillis for each sampled transaction, the time from its id until the gateway verified a seal on
     *     its block
     */
    public record Second(long startMillis, @Nullable Long results, List<Long> latenciesMillis) {}

    /** Returns the mean over the last few seconds, leaving out those whose count is unknown. */
    public OptionalLong resultsPerSecond() {
        LongSummaryStatistics known = latest().map(Second::results)
                .filter(Objects::nonNull)
                .mapToLong(Long::longValue)
                .summaryStatistics();
        return known.getCount() == 0 ? OptionalLong.empty() : OptionalLong.of(Math.round(known.getAverage()));
    }

    public List<Long> latestLatenciesMillis() {
        return latest().flatMap(second -> second.latenciesMillis.stream()).toList();
    }

    private Stream<Second> latest() {
        return seconds.reversed().stream().limit(LATEST_SECONDS);
    }

    static RecentThroughput of(
            NavigableMap<Long, BlockRecord> records,
            Map<Long, List<Long>> idTimesMillis,
            Map<Long, Long> sealedAtMillis) {
        if (records.isEmpty()) {
            return new RecentThroughput(List.of());
        }
        long end = secondOf(records.lastEntry().getValue());
        Map<Long, Long> results = count(records, end - SECONDS);
        var latencies = new HashMap<Long, List<Long>>();
        idTimesMillis.forEach((height, timesMillis) -> {
            BlockRecord record = records.get(height);
            Long atMillis = sealedAtMillis.get(height);
            if (record != null && atMillis != null) {
                // An id may lie a little ahead of the block that runs it, and then says nothing of a wait.
                timesMillis.stream()
                        .map(time -> atMillis - time)
                        .filter(wait -> wait >= 0)
                        .forEach(latencies.computeIfAbsent(secondOf(record), _ -> new ArrayList<>())::add);
            }
        });
        return new RecentThroughput(LongStream.range(end - SECONDS, end)
                .mapToObj(second ->
                        new Second(second * 1000, results.get(second), latencies.getOrDefault(second, List.of())))
                .toList());
    }

    /** A second is known when an unbroken run of heights begins before it and ends after it. */
    private static Map<Long, Long> count(NavigableMap<Long, BlockRecord> records, long firstSecond) {
        var known = new HashMap<Long, Long>();
        BlockRecord previous = null;
        Long running = null;
        for (BlockRecord record : records.values()) {
            if (previous == null || record.height() != previous.height() + 1) {
                running = null;
            } else if (secondOf(record) > secondOf(previous)) {
                if (running != null) {
                    known.put(secondOf(previous), running);
                }
                LongStream.range(Math.max(firstSecond, secondOf(previous) + 1), secondOf(record))
                        .forEach(second -> known.put(second, 0L));
                running = (long) record.results();
            } else if (running != null) {
                running += record.results();
            }
            previous = record;
        }
        return known;
    }

    private static long secondOf(BlockRecord record) {
        return record.timeMillis() / 1000;
    }
}
