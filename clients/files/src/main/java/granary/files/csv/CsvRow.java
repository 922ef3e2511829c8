package granary.files.csv;

import granary.client.trade.SafeText;
import granary.protocol.codec.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One row of a CSV file. A column that the file lacks reads as empty. */
public record CsvRow(long line, char separator, List<String> columns, List<String> cells) {
    private static final Pattern WHOLE = Pattern.compile("'?([0-9]{1,16})");

    /** A spreadsheet keeps 15 digits of a number, and writes a zero for the next. It leaves text with an apostrophe alone. */
    private static final Pattern ROUNDED = Pattern.compile("[1-9][0-9]{14}0");

    public String text(String column) {
        int index = columns.indexOf(column);
        return index < 0 ? "" : cells.get(index);
    }

    public long number(String column) {
        String text = text(column);
        if (text.length() < 16 && SpelledNumbers.isDigits(text)) {
            return Long.parseLong(text);
        }
        Matcher whole = WHOLE.matcher(text);
        if (!whole.matches()) {
            throw new MalformedException("%s under \"%s\" is not a whole number of at most 16 digits"
                    .formatted(SafeText.quoted(text), column));
        }
        if (ROUNDED.matcher(text).matches()) {
            throw new MalformedException(
                    ("%s under \"%s\" may have lost its last digit in a spreadsheet, which keeps only 15."
                                    + " Look it up. If it does end in 0, the file must have it as '%s")
                            .formatted(text, column, text));
        }
        return Long.parseLong(whole.group(1));
    }

    public int smallNumber(String column) {
        return (int) Math.min(Integer.MAX_VALUE, number(column));
    }

    /** Returns a number as digits with a decimal point, however it was grouped. Any other text is returned as it is. */
    public String decimal(String column) {
        return SpelledNumbers.plain(text(column), separator == ',');
    }

    /** Returns the row as it would be if the comma after this cell were part of it, and its last cells left out. */
    CsvRow joinedAfter(int index) {
        var joined = new ArrayList<>(cells);
        joined.set(index, cells.get(index) + separator + joined.remove(index + 1));
        while (joined.size() < columns.size()) {
            joined.add("");
        }
        return new CsvRow(line, separator, columns, joined);
    }

    CsvRow with(int index, String cell) {
        var changed = new ArrayList<>(cells);
        changed.set(index, cell);
        return new CsvRow(line, separator, columns, changed);
    }

    CsvRow requireWhole() {
        if (cells.size() != columns.size()) {
            throw new MalformedException(
                    "it has %d cells, but the header has %d".formatted(cells.size(), columns.size()));
        }
        for (int index = 0; index < cells.size(); index++) {
            if (columns.get(index).isEmpty() && !cells.get(index).isEmpty()) {
                throw new MalformedException("%s is in column %d, which has no name in the header"
                        .formatted(SafeText.quoted(cells.get(index)), index + 1));
            }
        }
        return this;
    }
}
