package granary.testbed.sim.load;

import granary.protocol.genesis.Capacity;
import granary.testbed.bench.measure.LateTransfers;
import granary.testbed.bench.measure.Latencies;
import granary.testbed.bench.measure.Statistics;
import granary.testbed.bench.measure.TransferLog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** When each transaction was due, and when it was saved. Times are microseconds from time 0, before which is the warm-up. */
final class WaitLog {
    private static final long SECOND_MICROS = 1_000_000;
    private static final int WINDOW_SECONDS = 10;

    private final List<Row> rows = new ArrayList<>();

    static final class Row {
        final int member;
        final long dueMicros;
        long savedMicros = TransferLog.NEVER;

        private Row(int member, long dueMicros) {
            this.member = member;
            this.dueMicros = dueMicros;
        }

        boolean isSaved() {
            return savedMicros != TransferLog.NEVER;
        }

        private long waitMicros() {
            return isSaved() ? savedMicros - dueMicros : TransferLog.NEVER;
        }
    }

    /** A transaction of the warm-up gets a row, which the log does not keep. */
    Row due(int member, long dueMicros) {
        var row = new Row(member, dueMicros);
        if (dueMicros >= 0) {
            rows.add(row);
        }
        return row;
    }

    WaitLog without(Set<Integer> members) {
        var others = new WaitLog();
        rows.stream().filter(row -> !members.contains(row.member)).forEach(others.rows::add);
        return others;
    }

    long offered() {
        return rows.size();
    }

    long saved() {
        return rows.stream().filter(Row::isSaved).count();
    }

    Latencies waits() {
        return waitsOf(rows);
    }

    LateTransfers lateWithin(Capacity capacity, int weight) {
        var late = new LateTransfers(capacity);
        rows.forEach(row -> late.add(row.member, row.dueMicros, row.waitMicros(), weight));
        return late;
    }

    Statistics.Worst worst() {
        var cells = new ArrayList<Statistics.Worst>();
        group(rows, row -> row.dueMicros / (WINDOW_SECONDS * SECOND_MICROS))
                .forEach((window, inWindow) -> group(inWindow, row -> (long) row.member)
                        .forEach((member, cell) -> cells.add(new Statistics.Worst(
                                member.intValue(),
                                window * WINDOW_SECONDS,
                                waitsOf(cell).p99Millis()))));
        return cells.stream()
                .max(Comparator.comparingDouble(Statistics.Worst::p99Millis))
                .orElse(new Statistics.Worst(0, 0, 0));
    }

    List<Statistics.Step> timeline(long endMicros, int weight) {
        Map<Long, List<Row>> byDue = group(rows, row -> row.dueMicros / SECOND_MICROS);
        Map<Long, List<Row>> bySaved = group(rows, row -> row.savedMicros / SECOND_MICROS);
        return LongStream.range(0, Math.ceilDiv(endMicros, SECOND_MICROS))
                .mapToObj(second -> {
                    List<Row> due = byDue.getOrDefault(second, List.of());
                    int saved = bySaved.getOrDefault(second, List.of()).size();
                    return new Statistics.Step(
                            (double) second, (double) due.size() * weight, (double) saved * weight, waitsOf(due));
                })
                .toList();
    }

    private static Map<Long, List<Row>> group(List<Row> rows, Function<Row, Long> key) {
        return rows.stream().collect(Collectors.groupingBy(key, TreeMap::new, Collectors.toList()));
    }

    private static Latencies waitsOf(List<Row> rows) {
        return Latencies.of(rows.stream().mapToLong(Row::waitMicros).toArray());
    }
}
