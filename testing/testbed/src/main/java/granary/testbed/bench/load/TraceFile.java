package granary.testbed.bench.load;

import granary.protocol.transaction.Operation;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads a recorded load. A transfer that the ledger will refuse is a good row; only the file's form is checked. */
public final class TraceFile {
    private static final List<String> COLUMNS = List.of("at_us", "id", "from", "to", "amount", "after");
    private static final long MAX_MICROS = Duration.ofDays(30).toMillis() * 1000;

    private final Load load = new Load();
    private final LongList after = new LongList();
    private final LongList lineNumbers = new LongList();
    private final Map<String, Long> standIns = new HashMap<>();

    private TraceFile() {}

    public static Load read(Path file) {
        var input = new CsvInput(file, COLUMNS);
        var trace = new TraceFile();
        input.forEachLine(trace::add);
        trace.load.link(trace.after);
        trace.load.links().firstRowAwaitingMissingId().ifPresent(row -> {
            throw input.malformed(trace.lineNumbers.get(row), "after names an id that no row has");
        });
        trace.load.links().firstRowNeverDue().ifPresent(row -> {
            throw input.malformed(
                    trace.lineNumbers.get(row), "this row can never be due: its after leads into a circle");
        });
        return trace.load;
    }

    private void add(CsvInput.Line line) {
        long at = line.integer("at_us", 0, MAX_MICROS);
        if (at < load.lastMicros()) {
            throw line.malformed("the trace must be sorted by time, but " + at + " follows " + load.lastMicros());
        }
        long id = id(line, "id");
        load.add(at, id, new Operation.Transfer(line.integer("from"), line.integer("to"), line.integer("amount")));
        after.add(line.text("after").isEmpty() ? 0 : id(line, "after"));
        lineNumbers.add(line.number());
    }

    private long id(CsvInput.Line line, String column) {
        BigInteger id;
        try {
            id = new BigInteger(line.text(column));
        } catch (NumberFormatException e) {
            throw line.mustBe(column, "a positive integer");
        }
        if (id.signum() <= 0) {
            throw line.mustBe(column, "a positive integer");
        }
        return id.bitLength() < Long.SIZE
                ? id.longValueExact()
                : standIns.computeIfAbsent(id.toString(), load::standInFor);
    }
}
