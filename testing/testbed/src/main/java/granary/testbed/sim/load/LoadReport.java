package granary.testbed.sim.load;

import granary.testbed.bench.measure.LateTransfers;
import granary.testbed.bench.measure.Latencies;
import granary.testbed.bench.measure.Statistics;
import java.util.List;
import java.util.SortedMap;

/**
 * What the honest members of a run saw, counted in real transfers. A transfer is timed from when it was due, and one that
 * was never saved is infinitely slow.
 *
 * @param worst the member and the ten seconds with the worst 99th percentile
 * @param timeline a step for each second, with the waits of the transfers that fell due in it
 * @param transactionBytes of all members, each counted once
 * @param dispersedBytes in the batches of all honest processes, before coding
 * @param usage by layer, with the clients as one more, while the load lasted
 * @param counters what the honest processes counted from time 0 on, added up
 */
public record LoadReport(
        long offered,
        long saved,
        Latencies waits,
        LateTransfers late,
        Statistics.Worst worst,
        List<Statistics.Step> timeline,
        long transactionBytes,
        long dispersedBytes,
        SortedMap<String, LayerUsage> usage,
        SortedMap<String, Long> counters,
        long events,
        long traceHash) {
    public record LayerUsage(double cores, double sentMegabytesPerSecond) {}

    public double dispersedOverTransactionBytes() {
        return (double) dispersedBytes / Math.max(1, transactionBytes);
    }
}
