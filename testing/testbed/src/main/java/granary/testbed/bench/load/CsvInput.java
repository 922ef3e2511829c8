package granary.testbed.bench.load;

import granary.runtime.SetupException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Streams a file of comma-separated words and numbers, and names the line of whatever is wrong in it. */
public record CsvInput(Path file, List<String> columns) {
    private static final String BYTE_ORDER_MARK = "\ufeff";
    private static final int MAX_QUOTED_CHARACTERS = 40;

    public final class Line {
        private final long number;
        private final String[] fields;

        private Line(long number, String[] fields) {
            this.number = number;
            this.fields = fields;
        }

        public long number() {
            return number;
        }

        public String text(String column) {
            return fields[columns.indexOf(column)];
        }

        public long integer(String column) {
            try {
                return Long.parseLong(text(column));
            } catch (NumberFormatException e) {
                throw mustBe(column, "a signed 64-bit integer");
            }
        }

        public long integer(String column, long min, long max) {
            long value = integer(column);
            if (value < min || value > max) {
                throw mustBe(column, "between " + min + " and " + max);
            }
            return value;
        }

        public SetupException mustBe(String column, String expected) {
            String text = text(column);
            String quoted =
                    text.length() > MAX_QUOTED_CHARACTERS ? text.substring(0, MAX_QUOTED_CHARACTERS) + "..." : text;
            return malformed(column + " must be " + expected + ", not '" + quoted + "'");
        }

        public SetupException malformed(String problem) {
            return CsvInput.this.malformed(number, problem);
        }
    }

    /** Lines count from 1, the header included. The header may be left out, and blank lines are skipped. */
    public void forEachLine(Consumer<Line> action) {
        // This reader replaces bytes that are not UTF-8, so they too are reported with their line.
        try (var in = new BufferedReader(new InputStreamReader(Files.newInputStream(file), StandardCharsets.UTF_8))) {
            long number = 0;
            for (String text = in.readLine(); text != null; text = in.readLine()) {
                number++;
                String[] fields = split(number == 1 ? text.replace(BYTE_ORDER_MARK, "") : text);
                if (text.isBlank() || (number == 1 && Arrays.asList(fields).equals(columns))) {
                    continue;
                }
                if (fields.length != columns.size()) {
                    throw malformed(
                            number,
                            "expected the " + columns.size() + " fields " + String.join(",", columns) + ", but found "
                                    + fields.length);
                }
                action.accept(new Line(number, fields));
            }
        } catch (IOException e) {
            throw SetupException.unreadable(file, e);
        }
    }

    public SetupException malformed(long line, String problem) {
        return new SetupException(file + ", line " + line + ": " + problem);
    }

    private static String[] split(String text) {
        String[] fields = text.split(",", -1);
        Arrays.setAll(fields, index -> unquote(fields[index].strip()));
        return fields;
    }

    private static String unquote(String field) {
        boolean quoted = field.length() >= 2 && field.startsWith("\"") && field.endsWith("\"");
        return quoted ? field.substring(1, field.length() - 1) : field;
    }
}
