package granary.testbed.campaign;

import granary.testbed.bench.measure.Latencies;
import granary.testbed.bench.measure.TransferLog;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * What the members measured during one scenario, from its first fault until the network was whole again.
 *
 * @param savedMeanwhile new transfers that were both sent and saved while all its faults were in force
 */
record ScenarioMetrics(ScenarioResult performance, Latencies latencies, double longestGapMillis, long savedMeanwhile) {
    static ScenarioMetrics of(ScenarioResult performance, TransferLog log) {
        long from = performance.startMicros();
        long until = performance.recoveredMicros();
        long[] latencies = IntStream.range(0, log.rows())
                .filter(row -> from <= log.dueMicros(row) && log.dueMicros(row) < until)
                .mapToLong(log::latencyMicros)
                .toArray();
        long savedMeanwhile = newTransfers(log)
                .filter(row -> log.sentMicros(row) >= performance.struckMicros())
                .filter(row -> log.savedMicros(row) < performance.releasedMicros())
                .count();
        return new ScenarioMetrics(
                performance, Latencies.of(latencies), longestGapMillis(log, from, until), savedMeanwhile);
    }

    /** A retry can be answered from old results while the ledger stands still, so it shows no progress. */
    private static IntStream newTransfers(TransferLog log) {
        return IntStream.range(0, log.rows()).filter(row -> log.load().links().sends(row) == 1);
    }

    private static double longestGapMillis(TransferLog log, long from, long until) {
        LongStream saves = newTransfers(log).mapToLong(log::savedMicros).filter(at -> from <= at && at < until);
        long[] moments =
                LongStream.concat(saves, LongStream.of(from, until)).sorted().toArray();
        return IntStream.range(1, moments.length)
                        .mapToLong(index -> moments[index] - moments[index - 1])
                        .max()
                        .orElseThrow()
                / 1000.0;
    }
}
