package granary.files.csv;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Judges one column's numbers together. Between commas the point of {@code 1.250} is a decimal point, unless another
 * number of the column gives reason to doubt it.
 */
final class DecimalColumn {
    /** These have a decimal comma, or points between their thousands. */
    private static final Pattern CONTRARY = Pattern.compile("[^,]*,[0-9]+|[0-9]+(\\.[0-9]{3}){2,10}");

    /** A writer that leaves out zeros after the point may have written nothing but whole numbers. */
    private static final Pattern SMALL_WHOLE = Pattern.compile("[1-9][0-9]{0,2}");

    private static final Pattern FRACTION = Pattern.compile("(.*)([.,])([0-9]+)");

    private record Cell(long line, String text) {}

    private final String name;
    private final List<Cell> ambiguous = new ArrayList<>();
    private Optional<Cell> contrary = Optional.empty();
    private Optional<Cell> smallWhole = Optional.empty();
    private boolean showsThatPointsDoNotGroup;
    private Optional<Cell> firstWithCents = Optional.empty();

    DecimalColumn(String name) {
        this.name = name;
    }

    String name() {
        return name;
    }

    /** The row must be sound, so that its cell is a number or empty. */
    void add(CsvRow row) {
        var cell = new Cell(row.line(), row.text(name));
        boolean isMarked = !SpelledNumbers.isDigits(cell.text);
        if (isMarked && firstWithCents.isEmpty() && OtherReadings.hasCents(cell.text)) {
            firstWithCents = Optional.of(cell);
        }
        if (isMarked && SpelledNumbers.isAmbiguous(cell.text)) {
            ambiguous.add(cell);
        } else if (isMarked && CONTRARY.matcher(cell.text).matches()) {
            contrary = contrary.or(() -> Optional.of(cell));
        } else if (SMALL_WHOLE.matcher(cell.text).matches()) {
            smallWhole = smallWhole.or(() -> Optional.of(cell));
        } else {
            // Spanish groups only from five digits.
            showsThatPointsDoNotGroup |= cell.text.contains(".") || cell.text.length() > 4;
        }
    }

    /**
     * Returns the decimal places of the last row's number, or 0 if its mark may have grouped thousands before a cut, as
     * that of {@code 1.25} did in {@code 1.250,00}.
     */
    int surePlacesOf(CsvRow last) {
        Matcher parts = FRACTION.matcher(last.text(name));
        if (!parts.matches()) {
            return 0;
        }
        String mark = parts.group(2);
        boolean isDecimal = !SMALL_WHOLE.matcher(parts.group(1)).matches()
                || parts.group(3).length() > 3
                || (last.separator() == ',' && mark.equals(".") && contrary.isEmpty())
                || firstWithCents
                        .filter(earlier -> earlier.line < last.line())
                        .filter(earlier -> FRACTION.matcher(earlier.text)
                                .replaceFirst("$2")
                                .equals(mark))
                        .isPresent();
        return isDecimal && !parts.group(1).contains(mark) ? parts.group(3).length() : 0;
    }

    void report(RowErrors errors) {
        contrary.or(() -> smallWhole.filter(_ -> !showsThatPointsDoNotGroup))
                .ifPresent(doubt -> ambiguous.forEach(cell -> errors.add(
                        cell.line,
                        "%s, and line %d has %s. Group no thousands, and write %s or 0%s"
                                .formatted(
                                        SpelledNumbers.bothReadings(cell.text),
                                        doubt.line,
                                        doubt.text,
                                        cell.text.replace(".", ""),
                                        cell.text))));
    }
}
