package granary.testbed.bench.measure;

import granary.protocol.state.Outcome;
import granary.testbed.bench.load.Load;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/** What became of each row of a load, at 37 bytes a row. Threads may write different rows at once. */
public final class TransferLog {
    /** The time of what never happened. It sorts after every real time. */
    public static final long NEVER = Long.MAX_VALUE;

    // A saved row has its outcome's code, which is never negative.
    private static final byte UNKNOWN = -1;
    private static final byte EXPIRED = -2;
    private static final byte INVALID = -3;

    private static final List<String> WORDS =
            Arrays.stream(Outcome.values()).map(Outcome::toString).toList();

    private final Load load;
    private final long[] dueMicros;
    private final long[] sentMicros;
    private final long[] savedMicros;
    private final long[] height;
    private final int[] position;
    private final byte[] ending;
    private volatile int rows;

    public TransferLog(Load load) {
        this.load = load;
        rows = load.rows();
        dueMicros = new long[rows];
        sentMicros = new long[rows];
        savedMicros = new long[rows];
        height = new long[rows];
        position = new int[rows];
        ending = new byte[rows];
        Arrays.setAll(dueMicros, load::atMicros);
        Arrays.fill(sentMicros, NEVER);
        Arrays.fill(savedMicros, NEVER);
        Arrays.fill(ending, UNKNOWN);
    }

    /** The row waited for another, which was saved at this time. */
    public void notDueBefore(int row, long micros) {
        dueMicros[row] = Math.max(dueMicros[row], micros);
    }

    public void sent(int row, long micros) {
        sentMicros[row] = micros;
    }

    public void saved(int row, long micros, Outcome outcome, long atHeight, int atPosition) {
        savedMicros[row] = micros;
        ending[row] = (byte) outcome.code();
        height[row] = atHeight;
        position[row] = atPosition;
    }

    public void expired(int row) {
        ending[row] = EXPIRED;
    }

    public void invalid(int row) {
        ending[row] = INVALID;
    }

    void writeFate(int row, DataOutput out) throws IOException {
        out.writeLong(sentMicros[row]);
        out.writeLong(savedMicros[row]);
        out.writeLong(height[row]);
        out.writeInt(position[row]);
        out.writeByte(ending[row]);
    }

    void readFate(int row, DataInput in) throws IOException {
        sentMicros[row] = in.readLong();
        savedMicros[row] = in.readLong();
        height[row] = in.readLong();
        position[row] = in.readInt();
        ending[row] = in.readByte();
    }

    /** For a load that is ended early. The rest of its rows were never offered. */
    public void keepFirst(int count) {
        rows = count;
    }

    public Load load() {
        return load;
    }

    public int rows() {
        return rows;
    }

    public long dueMicros(int row) {
        return dueMicros[row];
    }

    public long sentMicros(int row) {
        return sentMicros[row];
    }

    public long savedMicros(int row) {
        return savedMicros[row];
    }

    public long latencyMicros(int row) {
        return isSaved(row) ? savedMicros[row] - dueMicros[row] : NEVER;
    }

    public long height(int row) {
        return height[row];
    }

    public int position(int row) {
        return position[row];
    }

    public boolean isSaved(int row) {
        return ending[row] >= 0;
    }

    public boolean isSettled(int row) {
        return ending[row] == Outcome.SETTLED.code();
    }

    public boolean isUnknown(int row) {
        return ending[row] == UNKNOWN;
    }

    public boolean isInvalid(int row) {
        return ending[row] == INVALID;
    }

    /** The word that transfers.csv has for it. */
    public String outcome(int row) {
        return switch (ending[row]) {
            case UNKNOWN -> "unknown";
            case EXPIRED -> "expired";
            case INVALID -> "invalid";
            default -> WORDS.get(Outcome.ofCode(ending[row]).ordinal());
        };
    }
}
