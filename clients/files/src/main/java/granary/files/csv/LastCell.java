package granary.files.csv;

/**
 * The cell in which a file ends with no line end and no closing quote. Some spreadsheets write every file so, but so does a
 * copy that was interrupted, and the first digits of a number are another number.
 *
 * @param decimalPlaces how many digits follow a mark that is surely a decimal one, or else 0
 */
public record LastCell(String column, String text, int decimalPlaces) {
    /** Whether this is a number to which an asset of that scale allows no further digit. */
    public boolean hasAllPlacesOf(int scale) {
        return decimalPlaces > 0 && decimalPlaces >= scale;
    }
}
