package granary.protocol.transaction;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import java.util.List;

/** What an asset stands for, and the scale of its amounts: an amount of 12345 at scale 2 is 123.45. */
public sealed interface Goods extends Encodable {
    int MAX_SCALE = 9;

    int scale();

    static Goods read(LayoutReader in) {
        return switch (in.u8()) {
            case 1 -> new Currency(DisplayNames.read(in), in.u8());
            case 2 -> new Grain(DisplayNames.read(in), DisplayNames.read(in), in.u16(), DisplayNames.read(in), in.u8());
            default -> throw new MalformedException("unknown kind of goods");
        };
    }

    /** Returns the text if it can name a currency, a commodity, a grade or a measure. */
    static String requireName(String text) {
        DisplayNames.requireWords(text);
        return text;
    }

    private static void requireScale(int scale) {
        MalformedException.require(scale >= 0 && scale <= MAX_SCALE, "a scale is 0 to 9 decimal places");
    }

    record Currency(String name, int scale) implements Goods {
        public Currency {
            DisplayNames.requireWords(name);
            requireScale(scale);
        }

        @Override
        public void write(LayoutWriter out) {
            DisplayNames.write(out.u8(1), name);
            out.u8(scale);
        }
    }

    /** Counted in a measure, such as bushels or tonnes. */
    record Grain(String commodity, String grade, int cropYear, String measure, int scale) implements Goods {
        public Grain {
            List.of(commodity, grade, measure).forEach(DisplayNames::requireWords);
            MalformedException.require(cropYear >= 1000 && cropYear <= 9999, "a crop year has four digits");
            requireScale(scale);
        }

        @Override
        public void write(LayoutWriter out) {
            DisplayNames.write(out.u8(2), commodity);
            DisplayNames.write(out, grade);
            DisplayNames.write(out.u16(cropYear), measure);
            out.u8(scale);
        }
    }
}
