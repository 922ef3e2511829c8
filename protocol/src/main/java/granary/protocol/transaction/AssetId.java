package granary.protocol.transaction;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.MalformedException;
import granary.protocol.codec.Reader;
import granary.protocol.codec.Writer;
import java.util.Comparator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An asset is its issuer's promise, so each member has its own codes: one bank's {@code USD@41} is not another's
 * {@code USD@42}, and nobody can take a code before its rightful user does.
 */
public record AssetId(int member, String code) implements Encodable, Comparable<AssetId> {
    private static final int NO_MEMBER = 0xffff;
    private static final Pattern CODE = Pattern.compile("[A-Z0-9][A-Z0-9.-]{0,31}");
    private static final Pattern TEXT = Pattern.compile("([^@]+)@(0|[1-9][0-9]{0,4})");
    private static final Comparator<AssetId> ORDER =
            Comparator.comparingInt(AssetId::member).thenComparing(AssetId::code);

    /** What the founding accounts hold. Genesis fixes how much there is, and nobody can issue more. */
    public static final AssetId UNIT = new AssetId(NO_MEMBER, "UNIT");

    public AssetId {
        MalformedException.require(
                CODE.matcher(code).matches(), "an asset's code has 1 to 32 capitals, digits, dots and dashes");
        MalformedException.require(
                (member >= 0 && member < NO_MEMBER) || (member == NO_MEMBER && code.equals("UNIT")),
                "no member has that number");
    }

    public static AssetId parse(String text) {
        if (text.equals(UNIT.code)) {
            return UNIT;
        }
        Matcher parts = TEXT.matcher(text);
        MalformedException.require(parts.matches(), "an asset is written CODE@MEMBER, such as USD@41, or is UNIT");
        return new AssetId(Integer.parseInt(parts.group(2)), parts.group(1));
    }

    public static AssetId read(Reader in) {
        return new AssetId(in.u16(), Names.read(in));
    }

    @Override
    public void write(Writer out) {
        Names.write(out.u16(member), code);
    }

    @Override
    public int compareTo(AssetId other) {
        return ORDER.compare(this, other);
    }

    @Override
    public String toString() {
        return member == NO_MEMBER ? code : code + "@" + member;
    }
}
