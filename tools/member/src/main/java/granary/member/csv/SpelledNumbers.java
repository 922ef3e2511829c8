package granary.member.csv;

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
     * @param pointIsDecimal true where commas separate the cells, since no country that groups by points saves CSV so
     */
    static String plain(String text, boolean pointIsDecimal) {
        if (EITHER.matcher(text).matches() && !(pointIsDecimal && text.contains("."))) {
            throw new MalformedException(
                    "%s is %s in some countries and %s in others. Save the file with commas between cells, and write one of those"
                            .formatted(text, text.replaceAll("[.,]", ""), text.replace(',', '.')));
        }
        if (UNGROUPED.matcher(text).matches()) {
            return text.replace(',', '.');
        }
        Matcher grouped = GROUPED.matcher(text);
        return grouped.matches() ? text.replace(grouped.group(1), "").replace(',', '.') : text;
    }

    /** Returns the number that the text is if its commas group thousands, or else the text. */
    static String asThousands(String text) {
        return EITHER.matcher(text).matches() ? text.replace(",", "") : text;
    }
}
