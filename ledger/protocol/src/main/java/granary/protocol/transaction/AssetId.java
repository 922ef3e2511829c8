package granary.protocol.transaction;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import java.util.Comparator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Identifies an asset by its code and the member that defined it. An asset is its issuer's promise, so each member has
 * its own codes: one bank's {@code USD@41} is not another's {@code USD@42}, and nobody can take a code before its
 * rightful user does.
 */
public record AssetId(int member, String code) implements Encodable, Comparable<AssetId> {
    private static final int MAX_CODE_LENGTH = 32;
    private static final Pattern TEXT = Pattern.compile("([^@]+)@(0|[1-9][0-9]{0,4})");
    private static final Comparator<AssetId> ORDER =
            Comparator.comparingInt(AssetId::member).thenComparing(AssetId::code);

    public AssetId {
        MalformedException.require(isCode(code), "an asset's code has 1 to 32 capitals, digits, dots and dashes");
        MalformedException.require(member >>> Short.SIZE == 0, "no member has that number");
    }

    public static AssetId parse(String text) {
        Matcher parts = TEXT.matcher(text);
        MalformedException.require(parts.matches(), "an asset is written CODE@MEMBER, such as USD@41");
        return new AssetId(Integer.parseInt(parts.group(2)), parts.group(1));
    }

    public static AssetId read(LayoutReader in) {
        return new AssetId(in.u16(), DisplayNames.read(in));
    }

    @Override
    public void write(LayoutWriter out) {
        DisplayNames.write(out.u16(member), code);
    }

    @Override
    public int compareTo(AssetId other) {
        return ORDER.compare(this, other);
    }

    @Override
    public String toString() {
        return code + "@" + member;
    }

    /** This check runs for every account that is decoded, which is too often for a regular expression. */
    private static boolean isCode(String code) {
        boolean valid = !code.isEmpty() && code.length() <= MAX_CODE_LENGTH;
        for (int i = 0; valid && i < code.length(); i++) {
            char c = code.charAt(i);
            valid = (c >= 'A' && c <= 'Z') || (c >= '0' && c <= '9') || (i > 0 && (c == '.' || c == '-'));
        }
        return valid;
    }
}
