package granary.testbed.history.input;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** {@code transfers.csv} in flat columns: a row for each send, retries included. */
public final class Sends {
    private static final String HEADER = "id,from,to,amount,due_us,sent_us,saved_us,outcome,height,position";
    private static final int DIGITS_THAT_FIT = 18;

    final long[] id;
    public final long[] from;
    public final long[] to;
    public final long[] amount;
    final long[] sentMicros;
    public final long[] savedMicros;
    public final long[] height;
    public final int[] position;
    public final SendOutcome[] ending;

    private final Map<String, Long> standIns = new HashMap<>();
    private final List<String> longIds = new ArrayList<>();

    Sends(Path folder) throws IOException {
        var table = new RecordTable(folder.resolve("transfers.csv"), HEADER);
        int rows = table.countRows();
        id = new long[rows];
        from = new long[rows];
        to = new long[rows];
        amount = new long[rows];
        sentMicros = new long[rows];
        savedMicros = new long[rows];
        height = new long[rows];
        position = new int[rows];
        ending = new SendOutcome[rows];
        table.forEachRow(this::take);
    }

    public int rows() {
        return id.length;
    }

    public boolean isSaved(int row) {
        return ending[row].isSaved();
    }

    public boolean isSamePlace(int row, int other) {
        return height[row] == height[other] && position[row] == position[other];
    }

    public boolean isPlacedBefore(int row, int other) {
        return height[row] != height[other] ? height[row] < height[other] : position[row] < position[other];
    }

    public String describe(int row) {
        String name = id[row] >= 0 ? Long.toString(id[row]) : longIds.get((int) -id[row] - 1);
        String place = isSaved(row) ? " at " + height[row] + "/" + position[row] : "";
        return "id %s (line %d: %d from %d to %d, %s%s)"
                .formatted(name, row + 2, amount[row], from[row], to[row], ending[row], place);
    }

    private void take(RecordTable line) {
        int row = line.row();
        id[row] = line.length(0) <= DIGITS_THAT_FIT
                ? line.number(0)
                : standIns.computeIfAbsent(line.text(0), this::newStandIn);
        from[row] = line.number(1);
        to[row] = line.number(2);
        amount[row] = line.number(3);
        ending[row] = SendOutcome.of(line.text(7));
        boolean saved = isSaved(row);
        sentMicros[row] = saved ? line.number(5) : line.numberOrNone(5);
        savedMicros[row] = saved ? line.number(6) : RecordTable.NONE;
        height[row] = saved ? line.number(8) : RecordTable.NONE;
        position[row] = saved ? Math.toIntExact(line.number(9)) : 0;
    }

    private long newStandIn(String longId) {
        longIds.add(longId);
        return -longIds.size();
    }
}
