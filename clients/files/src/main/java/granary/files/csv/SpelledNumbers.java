package granary.files.csv;

import granary.protocol.codec.MalformedException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads a number as spreadsheets spell it: with its thousands grouped, or with a decimal comma. */
final class SpelledNumbers {
    private static final Pattern EITHER = Pattern.compile("[1-9][0-9]{0,2}[.,][0-9]{3}");
    private static final Pattern UNGROUPED = Pattern.compile("[0-9]+([.,][0-9]+)?");

    /** The mark between the thousands is the same throughout, and is not the decimal mark. */
    private static final Pattern GROUPED = Pattern.compile(
            "[1-9][0-9]{0,2}([.,'\u2019 \u00a0\u202f])[0-9]{3}(?:\\1[0-9]{3}){0,9}(?:(?!\\1)[.,][0-9]+)?");

    private SpelledNumbers() {}

    /**
     * Returns digits with a decimal point, or the text itself if it is no number.
     *
     * @param pointIsDecimal true where commas separate the cells, and {@link DecimalColumn} then has the last word
     */
    static String plain(String text, boolean pointIsDecimal) {
        if (isDigits(text)) {
            return text;
        }
        if (isAmbiguous(text) && !(pointIsDecimal && text.contains("."))) {
            throw new MalformedException("%s. Write %s or 0%s"
                    .formatted(bothReadings(text), text.replaceAll("[.,]", ""), text.replace(',', '.')));
        }
        if (UNGROUPED.matcher(text).matches()) {
            return text.replace(',', '.');
        }
        Matcher grouped = GROUPED.matcher(text);
        return grouped.matches() ? text.replace(grouped.group(1), "").replace(',', '.') : text;
    }

    /** Most cells are bare digits, and this spares them the patterns. */
    static boolean isDigits(String text) {
        for (int index = 0; index < text.length(); index++) {
            if (text.charAt(index) < '0' || text.charAt(index) > '9') {
                return false;
            }
        }
        return !text.isEmpty();
    }

    static boolean isNumber(String text) {
        return UNGROUPED.matcher(text).matches() || GROUPED.matcher(text).matches();
    }

    static boolean isAmbiguous(String text) {
        return EITHER.matcher(text).matches();
    }

    static String bothReadings(String ambiguous) {
        return "%s is %s in some countries and %s in others"
                .formatted(ambiguous, ambiguous.replaceAll("[.,]", ""), ambiguous.replace(',', '.'));
    }

    /** Returns digits with a decimal point, for a number whose comma is taken to be decimal. */
    static String withDecimalComma(String number) {
        return number.replaceAll("[^0-9,]", "").replace(',', '.');
    }
}
