package granary.testbed.history.input;

import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.MalformedException;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.function.Consumer;
import java.util.function.Function;

/** One file of the record, streamed line by line without a string for each field. */
public final class RecordTable {
    /** Stands for an empty time or height. It sorts after every real one. */
    public static final long NONE = Long.MAX_VALUE;

    private final Path file;
    private final String header;
    private final int[] ends;
    private String line = "";
    private int row;

    public RecordTable(Path file, String header) {
        this.file = file;
        this.header = header;
        ends = new int[header.split(",", -1).length];
    }

    int countRows() throws IOException {
        try (var lines = Files.lines(file, StandardCharsets.ISO_8859_1)) {
            return (int) Math.max(0, lines.count() - 1);
        }
    }

    /** The action reads the current row from this table. Whatever it finds illegal is reported with the line. */
    public void forEachRow(Consumer<RecordTable> action) throws IOException {
        try (BufferedReader in = Files.newBufferedReader(file, StandardCharsets.ISO_8859_1)) {
            if (!header.equals(in.readLine())) {
                throw new IOException(file + " must begin with " + header);
            }
            row = 0;
            for (String next = in.readLine(); next != null; next = in.readLine()) {
                split(next);
                action.accept(this);
                row++;
            }
        } catch (IllegalArgumentException | ArithmeticException | MalformedException e) {
            throw new IOException(file + ", line " + (row + 2) + ": " + e.getMessage(), e);
        }
    }

    /** Counts from 0, after the header. */
    int row() {
        return row;
    }

    int length(int column) {
        return ends[column] - start(column);
    }

    public String text(int column) {
        return line.substring(start(column), ends[column]);
    }

    public long number(int column) {
        return Long.parseLong(line, start(column), ends[column], 10);
    }

    long numberOrNone(int column) {
        return length(column) == 0 ? NONE : number(column);
    }

    /** The field is a layout in hex, with nothing left over. */
    <T> T decode(int column, Function<LayoutReader, T> layout) {
        var in = new LayoutReader(HexFormat.of().parseHex(line, start(column), ends[column]));
        T value = layout.apply(in);
        MalformedException.require(in.remaining() == 0, "bytes are left over");
        return value;
    }

    private int start(int column) {
        return column == 0 ? 0 : ends[column - 1] + 1;
    }

    private void split(String next) {
        line = next;
        for (int column = 0; column < ends.length; column++) {
            int comma = line.indexOf(',', start(column));
            if ((comma < 0) != (column == ends.length - 1)) {
                throw new IllegalArgumentException("expected the fields " + header);
            }
            ends[column] = comma < 0 ? line.length() : comma;
        }
    }
}
