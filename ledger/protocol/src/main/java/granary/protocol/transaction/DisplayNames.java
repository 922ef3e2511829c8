package granary.protocol.transaction;

import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;

/**
 * Validates and encodes names that people see before they sign, which may hold nothing that a screen could
 * misrepresent.
 */
final class DisplayNames {
    private static final Pattern WORDS = Pattern.compile("[A-Za-z0-9]([A-Za-z0-9 .#/-]{0,38}[A-Za-z0-9.])?");

    private DisplayNames() {}

    static String read(LayoutReader in) {
        return new String(in.raw(in.u8()), StandardCharsets.ISO_8859_1);
    }

    static void write(LayoutWriter out, String name) {
        out.u8(name.length()).raw(name.getBytes(StandardCharsets.ISO_8859_1));
    }

    static void requireWords(String name) {
        MalformedException.require(
                WORDS.matcher(name).matches(), "a name has 1 to 40 letters and digits, with spaces or .#/- between");
    }
}
