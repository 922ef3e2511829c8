package granary.client.trade;

import granary.client.trade.TradeException.Reason;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Locale;
import java.util.regex.Pattern;

/** Converts amounts between decimal text and minor units. Nothing is ever rounded. */
public final class Amounts {
    private static final Pattern DECIMAL = Pattern.compile("[0-9]{1,30}(\\.[0-9]{1,30})?");
    private static final Pattern OVERLONG = Pattern.compile("[1-9][0-9]{30,}(\\.[0-9]+)?");

    private Amounts() {}

    /** Accepts only digits and one point, since a comma is a decimal mark in some countries and not in others. */
    public static long parse(String text, int scale) {
        long minorUnits = parseUnsigned(text, scale);
        if (minorUnits == 0) {
            throw Reason.BAD_AMOUNT.because("an amount must be above 0");
        }
        return minorUnits;
    }

    /** Reads a net position, which may be zero or have a minus sign. */
    public static long parseSigned(String text, int scale) {
        return text.startsWith("-") ? -parseUnsigned(text.substring(1), scale) : parseUnsigned(text, scale);
    }

    private static long parseUnsigned(String text, int scale) {
        if (!DECIMAL.matcher(text).matches()) {
            if (OVERLONG.matcher(text).matches()) {
                throw tooLarge(SafeText.quoted(text), scale);
            }
            throw Reason.BAD_AMOUNT.because(SafeText.quoted(text) + " is not an amount: write it like 1250 or 12.50");
        }
        var amount = new BigDecimal(text);
        if (amount.scale() > scale) {
            throw Reason.WRONG_SCALE.because("%s has %d decimal place%s, but the asset has %s"
                    .formatted(text, amount.scale(), amount.scale() == 1 ? "" : "s", scale == 0 ? "none" : scale));
        }
        BigInteger minorUnits = amount.setScale(scale).unscaledValue();
        if (minorUnits.bitLength() >= Long.SIZE) {
            throw tooLarge(text, scale);
        }
        return minorUnits.longValueExact();
    }

    public static String format(long minorUnits, int scale) {
        return BigDecimal.valueOf(minorUnits, scale).toPlainString();
    }

    /** Formats a sum, which may not fit in 64 bits. */
    public static String format(BigInteger minorUnits, int scale) {
        return new BigDecimal(minorUnits, scale).toPlainString();
    }

    /** Formats an amount for people, with commas between the thousands. */
    public static String grouped(long minorUnits, int scale) {
        return grouped(BigInteger.valueOf(minorUnits), scale);
    }

    /** Formats a sum, which may not fit in 64 bits, with commas between the thousands. */
    public static String grouped(BigInteger minorUnits, int scale) {
        return String.format(Locale.ROOT, "%,." + scale + "f", new BigDecimal(minorUnits, scale));
    }

    private static TradeException tooLarge(String text, int scale) {
        return Reason.BAD_AMOUNT.because(text + " is more than the largest amount, " + format(Long.MAX_VALUE, scale));
    }
}
