package granary.protocol.transaction;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.MalformedException;
import granary.protocol.codec.Reader;
import granary.protocol.codec.Writer;
import java.util.List;

/** What an asset stands for, and the scale of its amounts: an amount of 12345 at scale 2 is 123.45. */
public sealed interface Goods extends Encodable {
    int MAX_SCALE = 9;

    int scale();

    static Goods read(Reader in) {
        return switch (in.u8()) {
            case 1 -> new Currency(Names.read(in), in.u8());
            case 2 -> new Grain(Names.read(in), Names.read(in), in.u16(), Names.read(in), in.u8());
            default -> throw new MalformedException("unknown kind of goods");
        };
    }

    /** Returns the text if it can name a currency, a commodity, a grade or a measure. */
    static String requireName(String text) {
        Names.requireWords(text);
        return text;
    }

    private static void requireScale(int scale) {
        MalformedException.require(scale >= 0 && scale <= MAX_SCALE, "a scale is 0 to 9 decimal places");
    }

    record Currency(String name, int scale) implements Goods {
        public Currency {
            Names.requireWords(name);
            requireScale(scale);
        }

        @Override
        public void write(Writer out) {
            Names.write(out.u8(1), name);
            out.u8(scale);
        }
    }

    /** Counted in a measure, such as bushels or tonnes. */
    record Grain(String commodity, String grade, int cropYear, String measure, int scale) implements Goods {
        public Grain {
            List.of(commodity, grade, measure).forEach(Names::requireWords);
            MalformedException.require(cropYear >= 1000 && cropYear <= 9999, "a crop year has four digits");
            requireScale(scale);
        }

        @Override
        public void write(Writer out) {
            Names.write(out.u8(2), commodity);
            Names.write(out, grade);
            Names.write(out.u16(cropYear), measure);
            out.u8(scale);
        }
    }
}
