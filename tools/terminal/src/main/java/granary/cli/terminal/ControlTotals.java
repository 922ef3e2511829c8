package granary.cli.terminal;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The options by which the maker of a CSV file says what it holds, since nothing in the file shows that it has lost whole rows. */
public final class ControlTotals {
    @Option(names = "--count", paramLabel = "N", description = "Send nothing unless the file has this many rows.")
    private @Nullable Long count;

    @Option(
            names = "--total",
            paramLabel = "AMOUNT",
            converter = PlainDecimal.class,
            description = "Send nothing unless its amounts add up to this, whatever their assets.")
    private @Nullable BigDecimal total;

    static final class PlainDecimal implements ITypeConverter<BigDecimal> {
        private static final Pattern FORM = Pattern.compile("[0-9]{1,30}(\\.[0-9]{1,30})?");

        @Override
        public BigDecimal convert(String text) {
            if (!FORM.matcher(text).matches()) {
                throw new TypeConversionException("write it like 1250 or 1250.00");
            }
            return new BigDecimal(text);
        }
    }

    public boolean areGiven() {
        return count != null || total != null;
    }

    public boolean hasTotal() {
        return total != null;
    }

    /** Returns a sentence for each sign that the file is not the one that was meant. */
    public List<String> mismatches(long rows, BigDecimal sum) {
        var found = new ArrayList<String>();
        if (count != null && count != rows) {
            found.add("it has %,d row%s, but --count is %,d".formatted(rows, rows == 1 ? "" : "s", count));
        }
        if (total != null && total.compareTo(sum) != 0) {
            found.add("its amounts add up to %s, but --total is %s"
                    .formatted(sum.toPlainString(), total.toPlainString()));
        }
        return found;
    }
}
