package granary.files.csv;

import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Function;

/**
 * What one kind of file makes of its rows. Each function refuses a row by throwing what {@link RowErrors#check} records.
 *
 * @param parse has no side effect, since it is also tried on a row's other readings
 * @param isWhole tells whether a last cell's form proves that nothing was cut from it
 * @param accept takes each sound row, though a later one can still show that it is bad
 */
public record RowReader<T>(Function<CsvRow, T> parse, BiPredicate<LastCell, T> isWhole, BiConsumer<CsvRow, T> accept) {}
