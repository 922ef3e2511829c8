package granary.member.csv;

import granary.client.trade.SafeText;
import granary.protocol.codec.MalformedException;
import granary.runtime.SetupException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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
    private static final Pattern SEPARATOR = Pattern.compile("[,;\t|]");
    private static final Pattern NAME = Pattern.compile("[^0-9]*");

    /** Spreadsheets put this character before the header. */
    private static final String BYTE_ORDER_MARK = "\ufeff";

    /** Titles and empty rows may come before the header, up to this many lines. */
    private static final int HEADER_WITHIN_LINES = 20;

    /**
     * Either function refuses a row by throwing what {@link RowErrors#check} records.
     *
     * @param parse has no side effect, since it is also tried on a row's other readings
     */
    public <T> void read(Path file, RowErrors errors, Function<CsvRow, T> parse, BiConsumer<CsvRow, T> accept) {
        String text = textOf(file);
        char separator = separatorOf(text);
        long line = 1;
        List<String> columns = List.of();
        try (CSVParser parser = CSVParser.parse(text, format(separator))) {
            for (CSVRecord record : parser) {
                var row = new CsvRow(
                        line,
                        separator,
                        columns,
                        record.stream().map(String::strip).toList());
                line = parser.getCurrentLineNumber() + 1;
                long filled =
                        row.cells().stream().filter(cell -> !cell.isEmpty()).count();
                if (filled == 0 || (columns.isEmpty() && needsHeader && filled == 1)) {
                    continue;
                }
                if (columns.isEmpty() && (needsHeader || row.cells().stream().allMatch(NAME.asMatchPredicate()))) {
                    columns = row.cells().stream().map(CsvTable::columnName).toList();
                    Optional<String> fault = faultOf(columns);
                    if (fault.isPresent()) {
                        errors.add(row.line(), fault.get() + ". " + headerRule());
                        return;
                    }
                    continue;
                }
                columns = columns.isEmpty() ? required : columns;
                var named = new CsvRow(row.line(), separator, columns, row.cells());
                errors.check(named.line(), () -> {
                    requireOneReading(named, text, (int) record.getCharacterPosition(), parse);
                    accept.accept(named, parse.apply(named.requireWhole()));
                });
            }
            if (columns.isEmpty() && needsHeader) {
                errors.add(1, "there is no header. " + headerRule());
            }
        } catch (IOException | UncheckedIOException _) {
            errors.add(line, "a quote is misplaced or never closed, so the rest of the file cannot be read");
        }
    }

    /** An unquoted {@code 1,250.00} is two cells, and if the row's last cell was left out, their count is right. */
    private void requireOneReading(CsvRow row, String text, int start, Function<CsvRow, ?> parse) {
        for (String column : row.separator() == ',' ? decimals : List.<String>of()) {
            int index = row.columns().indexOf(column);
            if (index < 0 || index + 1 >= row.cells().size()) {
                continue;
            }
            CsvRow other = row;
            // Each comma more that belongs to the number takes one more cell.
            for (int next = index + 1; next < row.cells().size() && startsWithDigit(other, index + 1); next++) {
                other = other.joinedAfter(index);
                String number = other.cells().get(index);
                if (isSound(other.with(index, SpelledNumbers.asThousands(number)), parse)
                        && lineAt(text, start, row).contains(number)) {
                    throw new MalformedException(
                            ("%s may be one number, or the %s %s and another cell. Write the number without a comma, or"
                                            + " put each cell in quotes")
                                    .formatted(number, column, row.cells().get(index)));
                }
            }
        }
    }

    private static boolean startsWithDigit(CsvRow row, int index) {
        return index < row.cells().size()
                && !row.cells().get(index).isEmpty()
                && Character.isDigit(row.cells().get(index).charAt(0));
    }

    private static boolean isSound(CsvRow row, Function<CsvRow, ?> parse) {
        return RowErrors.problemOf(() -> {
                    var _ = parse.apply(row.requireWhole());
                })
                .isEmpty();
    }

    /** Returns the row as the file has it, with its quotes. */
    private static String lineAt(String text, int start, CsvRow row) {
        long breaks = row.cells().stream()
                .mapToLong(cell -> cell.lines().skip(1).count())
                .sum();
        Matcher lines =
                Pattern.compile("(?:[^\r\n]*+\\R?){" + (breaks + 1) + "}").matcher(text);
        return lines.region(start, text.length()).lookingAt() ? lines.group() : "";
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
                .max(Comparator.comparingLong(line -> SEPARATOR
                        .splitAsStream(line.replace("\"", ""))
                        .map(CsvTable::columnName)
                        .filter(required::contains)
                        .count()))
                .flatMap(header -> SEPARATOR.matcher(header).results().findFirst())
                .map(found -> found.group().charAt(0))
                .orElse(',');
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
