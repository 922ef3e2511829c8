package granary.files.csv;

import granary.client.trade.SafeText;
import granary.protocol.codec.MalformedException;
import java.util.Currency;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds what the writer of a row may have meant other than what RFC 4180 reads, since many writers quote nothing.
 *
 * @param required the columns that every row has
 */
record OtherReadings(List<String> required, Function<CsvRow, ?> parse) {
    private static final Pattern SPACES = Pattern.compile("\\h+");
    private static final Pattern NUMBER = Pattern.compile("[-+']?[0-9][0-9.'\u2019\\h]*");

    /** Thousands, also in the Indian way and with a sign or a unit after them, or else cents after a comma. */
    private static final Pattern USUAL_AMOUNT = Pattern.compile(
            "([1-9][0-9]{0,2}(,[0-9]{2,3}){0,9},[0-9]{3}(\\.[-0-9]*)?(\\p{L}+\\.?)?|([0-9'\u2019]+|[0-9]{1,3}(\\.[0-9]{3}){1,9}),([0-9]{1,2}|-))"
                    + "(-|\\p{Sc}|[A-Z]{3})?");

    private static final String CURRENCY = Currency.getAvailableCurrencies().stream()
            .map(Currency::getCurrencyCode)
            .collect(Collectors.joining("|", "[A-Z]{0,2}\\p{Sc}|(?i:", ")"));
    private static final Pattern UNIT = Pattern.compile("^([+']|%1$s)\\h?|\\h?(%1$s|[A-Z]{3})$".formatted(CURRENCY));
    private static final Pattern MARK = Pattern.compile("[.,'\u2019\\h]");
    private static final Pattern CENTS = Pattern.compile("[.,][0-9]{1,2}$");
    private static final Pattern INDIAN_AMOUNT = Pattern.compile("[1-9][0-9]?(,[0-9]{2}){1,9},[0-9]{3}(\\.[0-9]+)?");
    private static final Pattern LAST_ZEROS = Pattern.compile("(?<=[0-9])0{1,30}$");

    /** An IBAN is printed in at most this many groups, and an amount in fewer. */
    private static final int MAX_GROUPS = 9;

    private static final int MAX_WORDS = 24;

    /** Whether a line that is about to be taken for a title or for a part of a cell has the shape of a row. */
    boolean mayBeARow(String line, List<String> columns) {
        String bare = line.replace("\"", "").strip();
        List<String> cells =
                CsvTable.SEPARATOR.splitAsStream(bare).map(String::strip).toList();
        long numbers = cells.stream().filter(NUMBER.asMatchPredicate()).count();
        List<String> words = SPACES.splitAsStream(String.join(" ", cells).strip())
                .limit(MAX_WORDS)
                .toList();
        return (cells.size() >= required.size() && 2 * numbers >= required.size())
                || (words.stream().anyMatch(NUMBER.asMatchPredicate())
                        && Stream.of(required, columns).anyMatch(order -> completeARow(Map.of(), words, order)));
    }

    /** Whether the words can fill the columns that are left. An optional one takes any number, and one other cell may have spaces. */
    private boolean completeARow(Map<String, String> cells, List<String> words, List<String> columns) {
        if (cells.size() == required.size()) {
            return isSound(new CsvRow(
                    0,
                    ',',
                    required,
                    required.stream().map(name -> cells.getOrDefault(name, "")).toList()));
        }
        boolean needed = required.contains(columns.getFirst());
        int groups = cells.values().stream().anyMatch(cell -> cell.contains(" ")) ? 1 : MAX_GROUPS;
        List<String> rest = columns.stream()
                .skip(1)
                .dropWhile(next -> !needed && !required.contains(next))
                .toList();
        return IntStream.rangeClosed(needed ? 1 : 0, Math.min(words.size(), needed ? groups : MAX_WORDS))
                .anyMatch(count -> {
                    var more = new HashMap<>(cells);
                    if (needed) {
                        more.put(columns.getFirst(), String.join(" ", words.subList(0, count)));
                    }
                    return completeARow(more, words.subList(count, words.size()), rest);
                });
    }

    /** A quote that begins one memo and an inch mark that ends a later one make one cell of all that is between them. */
    void requireOneRow(CsvRow row, List<String> lines) {
        int[] rows = IntStream.range(0, lines.size())
                .filter(index -> mayBeARow(lines.get(index), row.columns()))
                .limit(2)
                .toArray();
        if (rows.length > 1) {
            throw new MalformedException(
                    ("a quote makes line %d a part of this row's cell, but it looks like a row of its own. Put a cell that"
                                    + " has a quote in quotes, and double that quote. If it is one cell, put it on one line")
                            .formatted(row.line() + rows[1]));
        }
    }

    /**
     * An unquoted {@code 1,250.00} is two cells, and if the row's last cell was left out, their count is right.
     *
     * @param written supplies the row as the file has it, with its quotes
     */
    void requireUnsplit(CsvRow row, String column, Supplier<String> written) {
        int index = row.columns().indexOf(column);
        CsvRow other = row;
        // Each comma more that belongs to the number takes one more cell.
        for (int next = index + 1; index >= 0 && next < Math.min(row.cells().size(), index + 10); next++) {
            String cell = row.cells().get(next);
            if (cell.isEmpty() || Character.isLetter(cell.charAt(0))) {
                // No amount has that after a comma.
                return;
            }
            other = other.joinedAfter(index);
            String number = withoutSpaces(other.cells().get(index));
            if (mayBeTheAmount(number, other, index)
                    && withoutSpaces(written.get()).contains(number)) {
                throw new MalformedException(
                        ("%s may be one number, or the %s %s and another cell. Write the number without a comma, or"
                                        + " put each cell in quotes")
                                .formatted(number, column, row.cells().get(index)));
            }
        }
    }

    /**
     * An unquoted separator in a text before the amount moves the amount into the next cell, which may have been left
     * out. Bare digits there are often a real reference, so {@link #requireUnbrokenText} judges those by the text.
     */
    void requireUnshifted(CsvRow row, String column, Supplier<String> written) {
        int index = row.columns().indexOf(column);
        // Stripping a unit is slow, and a cell with no mark is no marked number either way.
        if (index < 0
                || index + 1 >= row.cells().size()
                || !MARK.matcher(row.cells().get(index + 1)).find()) {
            return;
        }
        String next = UNIT.matcher(row.cells().get(index + 1)).replaceAll("").replaceFirst("(?<=[.,])-$", "00");
        // Texts seldom hold the other separators, so there an amount with cents is doubted only beside its like.
        if (!isMarkedNumber(next) || (row.separator() != ',' && hasCents(row.text(column)) && !hasCents(next))) {
            return;
        }
        for (int before = 0; before < index; before++) {
            CsvRow other = row.joinedAfter(before);
            String text = other.cells().get(before);
            if (!row.cells().get(before).isEmpty()
                    && isSound(other.with(index, "1"))
                    && withoutSpaces(written.get()).contains(withoutSpaces(text))) {
                throw new MalformedException("%s may be one cell, and the %s then %s. Put each cell in quotes"
                        .formatted(SafeText.quoted(text), column, other.text(column)));
            }
        }
    }

    /**
     * Refuses a row whose text seems to go on in the next cell, as {@code Invoices 12,13} does, if the row is also sound
     * with the two joined and its last cell left out. Every number after the text would then be in another column.
     *
     * @param totalled the columns whose sum will be checked, which shows whether their numbers have moved
     */
    void requireUnbrokenText(CsvRow row, List<String> totalled, Supplier<String> written) {
        int after = row.columns().size();
        while (!required.contains(row.columns().get(after - 1))) {
            after--;
        }
        if (after >= row.cells().size() || row.cells().get(after).isEmpty()) {
            return;
        }
        for (int index = 0; index < after; index++) {
            String column = row.columns().get(index);
            if (required.contains(column) || !goesOn(row, index, written)) {
                continue;
            }
            CsvRow other = row.joinedAfter(index);
            String text = other.cells().get(index);
            if (totalled.stream().allMatch(name -> other.text(name).equals(row.text(name)))
                    && withoutSpaces(written.get()).contains(withoutSpaces(text))
                    && isSound(other)) {
                String moved = row.columns().get(after - 1);
                throw new MalformedException("%s may be one cell, and \"%s\" then %s. Put the %s in quotes"
                        .formatted(SafeText.quoted(text), moved, other.text(moved), column));
            }
        }
    }

    /** Whether a text ends in a number like the next cell's, or has a space after its separator as only prose does. */
    private static boolean goesOn(CsvRow row, int index, Supplier<String> written) {
        String text = row.cells().get(index);
        if (text.isEmpty()) {
            return false;
        }
        if (Character.isDigit(text.charAt(text.length() - 1))
                && hasCents(text) == hasCents(row.cells().get(index + 1))) {
            return true;
        }
        String line = written.get();
        return line.contains(text + row.separator() + " ")
                && IntStream.range(0, line.length() - 1)
                        .anyMatch(at -> line.charAt(at) == row.separator() && line.charAt(at + 1) != ' ');
    }

    /** Whether it has decimals or grouped thousands, in any spelling that an amount may have. */
    private static boolean isMarkedNumber(String number) {
        return !SpelledNumbers.isDigits(number)
                && (SpelledNumbers.isNumber(number)
                        || INDIAN_AMOUNT.matcher(number).matches());
    }

    static boolean hasCents(String number) {
        return CENTS.matcher(number).find();
    }

    /** An export may print more decimal places than the asset has, so a usual amount need not be one that could be paid. */
    private boolean mayBeTheAmount(String number, CsvRow row, int index) {
        return USUAL_AMOUNT.matcher(number).matches()
                ? isSound(row.with(index, "1"))
                : SpelledNumbers.isNumber(number)
                        && isSound(row.with(
                                index,
                                SpelledNumbers.withDecimalComma(
                                        LAST_ZEROS.matcher(number).replaceFirst(""))));
    }

    private boolean isSound(CsvRow row) {
        return RowErrors.problemOf(() -> {
                    var _ = parse.apply(row.requireWhole());
                })
                .isEmpty();
    }

    private static String withoutSpaces(String text) {
        return SPACES.matcher(text).replaceAll("");
    }
}
