package granary.testbed.bench.measure;

import granary.localnet.NetworkPlan;
import granary.protocol.genesis.Capacity;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The statistics that are computed from the log of transfers. A transfer belongs to the moment at which it was due. */
public final class Statistics {
    private static final long SECOND_MICROS = 1_000_000;
    private static final long WINDOW_MICROS = 10 * SECOND_MICROS;
    private static final int MAX_TIMELINE_STEPS = 900;
    private static final int MEMBERS = NetworkPlan.MEMBERS;

    private final TransferLog log;
    private final long loadMicros;
    private final Set<Integer> liars;
    private final long[] sortedDue;
    private final long[] sortedSaved;
    private final SortedMap<String, Integer> outcomes = new TreeMap<>();

    /** The member and the ten seconds with the worst 99th percentile. */
    public record Worst(int member, long fromSeconds, double p99Millis) {}

    /** One step of the timeline: the rates within it, and the latencies of what fell due in it. */
    public record Step(double seconds, double offeredPerSecond, double savedPerSecond, Latencies latencies) {}

    /** The load was meant to last for {@code loadMicros}. The transfers of the members that lie are counted, but not their waits. */
    public Statistics(TransferLog log, long loadMicros, Set<Integer> liars) {
        this.liars = liars;
        this.log = log;
        this.loadMicros = loadMicros;
        sortedDue = sorted(rows().filter(row -> !log.isInvalid(row)), log::dueMicros);
        sortedSaved = sorted(rows().filter(log::isSaved), log::savedMicros);
        rows().forEach(row -> outcomes.merge(log.outcome(row), 1, Integer::sum));
    }

    public int offered() {
        return log.rows();
    }

    public int saved() {
        return sortedSaved.length;
    }

    public int unanswered() {
        return outcomes.getOrDefault("unknown", 0);
    }

    public SortedMap<String, Integer> outcomes() {
        return outcomes;
    }

    /** Over the load and the time that it took to save the last of it, so that a backlog cannot flatter. */
    public double savedPerSecond() {
        return saved() * 1e6 / Math.max(1, Math.max(loadMicros, lastOf(sortedSaved)));
    }

    public double savedPerSecondDuringLoad() {
        return Arrays.stream(sortedSaved).filter(at -> at <= loadMicros).count() * 1e6 / Math.max(1, loadMicros);
    }

    public Latencies latencies() {
        return grouped(1, _ -> 0).getFirst();
    }

    public List<Latencies> byMember() {
        return grouped(MEMBERS, log.load()::member);
    }

    /** From due until its member took it up: the part of the latency that passed before any signing or sending. */
    public Latencies waitToSend() {
        return Latencies.of(waitsToSend().toArray());
    }

    public double meanWaitToSendMillis() {
        return waitsToSend().average().orElse(0) / 1000;
    }

    public Worst worst() {
        int windows = (int) (lastOf(sortedDue) / WINDOW_MICROS) + 1;
        List<Latencies> cells = grouped(
                windows * MEMBERS,
                row -> (int) (log.dueMicros(row) / WINDOW_MICROS) * MEMBERS
                        + log.load().member(row));
        return IntStream.range(0, cells.size())
                .mapToObj(cell -> new Worst(
                        cell % MEMBERS, cell / MEMBERS * 10L, cells.get(cell).p99Millis()))
                .max(Comparator.comparingDouble(Worst::p99Millis))
                .orElseThrow();
    }

    /**
     * The longest time without a save while some transfer was waiting; a pause in the load is no gap. After k saves,
     * something is waiting from the moment that the k+1st transfer falls due. Each id counts once, from its first send to
     * its first outcome, because a retry can be answered from old results while the ledger stands still.
     */
    public double longestGapMillis(long endMicros) {
        long[] due = firstOfEachId(log::dueMicros);
        long[] saved = firstOfEachId(log::savedMicros);
        long longest = 0;
        for (int k = 0; k <= saved.length && k < due.length; k++) {
            long waitingSince = k == 0 ? due[k] : Math.max(due[k], saved[k - 1]);
            longest = Math.max(longest, (k < saved.length ? saved[k] : endMicros) - waitingSince);
        }
        return longest / 1000.0;
    }

    /** The share of sends that had no outcome within two seconds of being due. */
    public double latePerMillion() {
        return slowerThan(LateTransfers.LATE_MICROS)
                * 1e6
                / Math.max(1, rows().filter(this::hasWait).count());
    }

    public long overFiveSeconds() {
        return slowerThan(LateTransfers.REJECTED_MICROS);
    }

    public LateTransfers lateWithin(Capacity capacity) {
        var late = new LateTransfers(capacity);
        rows().filter(this::hasWait)
                .forEach(row -> late.add(log.load().member(row), log.dueMicros(row), log.latencyMicros(row), 1));
        return late;
    }

    /** Steps of one second, or of several if the run was long. */
    public List<Step> timeline() {
        long last = Math.max(lastOf(sortedDue), lastOf(sortedSaved));
        long stepSeconds = last / SECOND_MICROS / MAX_TIMELINE_STEPS + 1;
        long stepMicros = stepSeconds * SECOND_MICROS;
        int steps = (int) (last / stepMicros) + 1;
        List<Latencies> latencies = grouped(steps, row -> (int) (log.dueMicros(row) / stepMicros));
        int[] offers = new int[steps];
        Arrays.stream(sortedDue).forEach(at -> offers[(int) (at / stepMicros)]++);
        int[] saves = new int[steps];
        Arrays.stream(sortedSaved).forEach(at -> saves[(int) (at / stepMicros)]++);
        return IntStream.range(0, steps)
                .mapToObj(step -> new Step(
                        (step + 0.5) * stepSeconds,
                        (double) offers[step] / stepSeconds,
                        (double) saves[step] / stepSeconds,
                        latencies.get(step)))
                .toList();
    }

    /** A row that the client would not send has no latency. */
    private boolean hasWait(int row) {
        return !log.isInvalid(row) && !liars.contains(log.load().member(row));
    }

    private long slowerThan(long micros) {
        return rows().filter(row -> hasWait(row) && log.latencyMicros(row) > micros)
                .count();
    }

    /** Returns the earliest of these times for each id that has one, sorted. */
    private long[] firstOfEachId(IntToLongFunction micros) {
        long[] byHead = new long[log.rows()];
        Arrays.fill(byHead, TransferLog.NEVER);
        rows().filter(this::hasWait).forEach(row -> {
            int head = log.load().links().head(row);
            byHead[head] = Math.min(byHead[head], micros.applyAsLong(row));
        });
        return sorted(rows().filter(head -> byHead[head] != TransferLog.NEVER), head -> byHead[head]);
    }

    private List<Latencies> grouped(int groups, IntUnaryOperator groupOf) {
        return Latencies.byGroup(
                log.rows(),
                groups,
                row -> hasWait(row) ? groupOf.applyAsInt(row) : Latencies.NO_GROUP,
                log::latencyMicros);
    }

    private LongStream waitsToSend() {
        return rows().filter(row -> log.sentMicros(row) != TransferLog.NEVER
                        && !liars.contains(log.load().member(row)))
                .mapToLong(row -> log.sentMicros(row) - log.dueMicros(row));
    }

    private IntStream rows() {
        return IntStream.range(0, log.rows());
    }

    private static long[] sorted(IntStream rows, IntToLongFunction micros) {
        long[] times = rows.mapToLong(micros).toArray();
        Arrays.parallelSort(times);
        return times;
    }

    private static long lastOf(long[] sorted) {
        return sorted.length == 0 ? 0 : sorted[sorted.length - 1];
    }
}
