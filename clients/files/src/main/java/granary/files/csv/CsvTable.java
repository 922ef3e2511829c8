package granary.files.csv;

import granary.client.trade.SafeText;
import granary.runtime.SetupException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/**
 * One kind of CSV file, whose header names its columns in any order. Reading a file reports every bad row in it.
 *
 * @param decimals the columns that are read with {@link CsvRow#decimal}
 * @param needsHeader false if a file may leave its header out, and then has the required columns in their order
 */
public record CsvTable(
        List<String> required, List<String> optional, List<String> decimals, int maxMegabytes, boolean needsHeader) {
    static final Pattern SEPARATOR = Pattern.compile("[,;\t|]");
    private static final Pattern LINE_END = Pattern.compile("\r\n?|\n");
    private static final Pattern NAME = Pattern.compile("[^0-9]*");

    /** Spreadsheets put this character before the header. */
    private static final String BYTE_ORDER_MARK = "\ufeff";

    /** Titles and empty rows may come before the header, up to this many lines. */
    private static final int HEADER_WITHIN_LINES = 20;

    private record LastRow<T>(CsvRow cells, T parsed) {}

    /**
     * Reads a file, and reports an error if it may have been cut inside its last cell.
     *
     * @param hasTotal whether the caller will refuse the file unless its decimals add up to a sum that its maker gave
     */
    public <T> void read(Path file, boolean hasTotal, RowErrors errors, RowReader<T> rows) {
        String text = textOf(file);
        char separator = separatorOf(text);
        boolean headed = needsHeader
                || text.lines().limit(HEADER_WITHIN_LINES).anyMatch(first -> columnsNamedIn(first) == required.size());
        var others = new OtherReadings(required, rows.parse());
        List<DecimalColumn> numbers = decimals.stream().map(DecimalColumn::new).toList();
        var titles = new TreeMap<Long, List<String>>();
        long line = 1;
        List<String> columns = List.of();
        Optional<LastRow<T>> last = Optional.empty();
        try (CSVParser parser = CSVParser.parse(text, format(separator))) {
            for (CSVRecord record : parser) {
                var cells = new String[record.size()];
                int filled = 0;
                for (int index = 0; index < cells.length; index++) {
                    cells[index] = record.get(index).strip();
                    filled += cells[index].isEmpty() ? 0 : 1;
                }
                var row = new CsvRow(line, separator, columns, List.of(cells));
                line = parser.getCurrentLineNumber() + 1;
                last = Optional.empty();
                if (filled == 0) {
                    continue;
                }
                if (columns.isEmpty() && headed && filled == 1) {
                    titles.put(row.line(), String.join("", record).lines().toList());
                    continue;
                }
                if (columns.isEmpty() && (headed || row.cells().stream().allMatch(NAME.asMatchPredicate()))) {
                    columns = row.cells().stream().map(CsvTable::columnName).toList();
                    Optional<String> fault = faultOf(columns);
                    if (fault.isPresent()) {
                        errors.add(row.line(), fault.get() + ". " + headerRule());
                        return;
                    }
                    List<String> header = columns;
                    titles.forEach((first, lines) ->
                            requireTitle(first, lines, title -> others.mayBeARow(title, header), errors));
                    continue;
                }
                columns = columns.isEmpty() ? required : columns;
                var named = new CsvRow(row.line(), separator, columns, row.cells());
                long lines = line - row.line();
                Supplier<String> written = () -> linesAt(text, (int) record.getCharacterPosition(), lines);
                var sound = new ArrayList<LastRow<T>>(1);
                errors.check(named.line(), () -> {
                    if (lines > 1) {
                        others.requireOneRow(named, written.get().lines().toList());
                    }
                    for (String column : decimals) {
                        if (separator == ',') {
                            others.requireUnsplit(named, column, written);
                        }
                        others.requireUnshifted(named, column, written);
                    }
                    others.requireUnbrokenText(named, hasTotal ? decimals : List.of(), written);
                    T parsed = rows.parse().apply(named.requireWhole());
                    rows.accept().accept(named, parsed);
                    numbers.forEach(column -> column.add(named));
                    sound.add(new LastRow<>(named, parsed));
                });
                last = sound.isEmpty() ? Optional.empty() : Optional.of(sound.getFirst());
            }
            numbers.forEach(column -> column.report(errors));
            if (last.isPresent() && !isEnded(text, last.get().cells)) {
                requireUncut(last.get(), numbers, hasTotal, errors, rows);
            }
            if (columns.isEmpty() && headed) {
                errors.add(1, "there is no header. " + headerRule());
            }
        } catch (IOException | UncheckedIOException _) {
            errors.add(line, "a quote is misplaced or never closed, so the rest of the file cannot be read");
        }
    }

    /** A quote within an unquoted cell, such as an inch mark, closes nothing. */
    private static boolean isEnded(String text, CsvRow last) {
        String quoted = '"' + last.cells().getLast().replace("\"", "\"\"") + '"';
        return text.endsWith("\n")
                || text.endsWith("\r")
                || (text.stripTrailing().endsWith("\"")
                        && (!last.cells().getLast().endsWith("\"") || text.endsWith(quoted)));
    }

    private static <T> void requireUncut(
            LastRow<T> last, List<DecimalColumn> numbers, boolean hasTotal, RowErrors errors, RowReader<T> rows) {
        CsvRow row = last.cells;
        String column = row.columns().getLast();
        Optional<DecimalColumn> number =
                numbers.stream().filter(each -> each.name().equals(column)).findFirst();
        var cell = new LastCell(
                column,
                row.cells().getLast(),
                number.map(each -> each.surePlacesOf(row)).orElse(0));
        // A column with no name must be empty, so nothing can be missing from it.
        if (column.isEmpty() || (hasTotal && number.isPresent())) {
            return;
        }
        errors.check(row.line(), () -> {
            if (!rows.isWhole().test(cell, last.parsed)) {
                errors.mayBeCut(
                        row.line(),
                        ("the file ends with no line end after %s under \"%s\", so it may have been cut there."
                                        + " If it is whole, add a line end")
                                .formatted(SafeText.quoted(cell.text()), column));
            }
        });
    }

    private static void requireTitle(
            long firstLine, List<String> lines, Predicate<String> mayBeARow, RowErrors errors) {
        IntStream.range(0, lines.size())
                .filter(index -> mayBeARow.test(lines.get(index)))
                .forEach(
                        index -> errors.add(
                                firstLine + index,
                                "this looks like a row, but is above the header. Move it down and separate its cells as the header's, or remove it"));
    }

    private static String linesAt(String text, int start, long count) {
        Matcher ends = LINE_END.matcher(text).region(start, text.length());
        return text.substring(
                start,
                ends.results()
                        .skip(Math.max(0, count - 1))
                        .mapToInt(MatchResult::start)
                        .findFirst()
                        .orElse(text.length()));
    }

    private String textOf(Path file) {
        try {
            if (Files.size(file) > (long) maxMegabytes << 20) {
                throw new SetupException("%s has more than %d MB. Split it".formatted(file, maxMegabytes));
            }
            String text = Files.readString(file);
            return text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text;
        } catch (IOException e) {
            throw SetupException.unreadable(file, e);
        }
    }

    /** The separator is the one in the header, which is the line that names the most columns, or else the first. */
    private char separatorOf(String text) {
        return text.lines()
                .limit(HEADER_WITHIN_LINES)
                .filter(SEPARATOR.asPredicate())
                .max(Comparator.comparingLong(this::columnsNamedIn))
                .flatMap(header -> SEPARATOR.matcher(header).results().findFirst())
                .map(found -> found.group().charAt(0))
                .orElse(',');
    }

    private long columnsNamedIn(String line) {
        return SEPARATOR
                .splitAsStream(line.replace("\"", ""))
                .map(CsvTable::columnName)
                .filter(required::contains)
                .count();
    }

    private static CSVFormat format(char separator) {
        return CSVFormat.RFC4180
                .builder()
                .setDelimiter(separator)
                .setIgnoreSurroundingSpaces(separator != '\t')
                .get();
    }

    private Optional<String> faultOf(List<String> columns) {
        List<String> named = columns.stream().filter(name -> !name.isEmpty()).toList();
        if (named.stream().noneMatch(required::contains)) {
            return Optional.of("this is no header");
        }
        return Stream.of(
                        named.stream()
                                .filter(name -> !required.contains(name) && !optional.contains(name))
                                .map(name -> "the column %s is unknown: rename or remove it"
                                        .formatted(SafeText.quoted(name))),
                        named.stream()
                                .filter(name -> named.indexOf(name) != named.lastIndexOf(name))
                                .map(name -> "the column \"%s\" is there twice".formatted(name)),
                        required.stream()
                                .filter(name -> !named.contains(name))
                                .map(name -> "the column \"%s\" is missing".formatted(name)))
                .flatMap(Function.identity())
                .findFirst();
    }

    private String headerRule() {
        return "The first line must name the columns %s, in any order%s"
                .formatted(
                        String.join(",", required),
                        optional.isEmpty() ? "" : ", and may name " + String.join(",", optional));
    }

    private static String columnName(String cell) {
        return cell.strip().toLowerCase(Locale.ROOT).replace(' ', '_');
    }
}
