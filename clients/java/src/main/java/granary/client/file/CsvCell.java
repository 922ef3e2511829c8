package granary.client.file;

import java.util.regex.Pattern;

/** Escapes untrusted text as a CSV cell that no spreadsheet will run as a formula (CSV injection). */
public final class CsvCell {
    /** Where a semicolon is the separator of lists, a spreadsheet starts a new cell at one, even between quotes. */
    private static final Pattern FORMULA = Pattern.compile("(^|;)(?=[ \"]*[-=+@'－＝＋＠])");

    private CsvCell() {}

    /**
     * Puts an apostrophe before whatever could start a formula, and quotes the cell if it must. To have the text back, drop
     * one apostrophe at its start and one after each semicolon, where there is one. The text has no line breaks.
     */
    public static String of(String text) {
        String inert = FORMULA.matcher(text).replaceAll("$1'");
        return inert.contains(",") || inert.contains("\"") ? '"' + inert.replace("\"", "\"\"") + '"' : inert;
    }
}
