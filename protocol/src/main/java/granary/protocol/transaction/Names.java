package granary.protocol.transaction;

import granary.protocol.codec.MalformedException;
import granary.protocol.codec.Reader;
import granary.protocol.codec.Writer;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;

/** Words that people will be shown before they sign, and so may hold nothing that a screen could misrepresent. */
final class Names {
    private static final Pattern WORDS = Pattern.compile("[A-Za-z0-9]([A-Za-z0-9 .#/-]{0,38}[A-Za-z0-9.])?");

    private Names() {}

    static String read(Reader in) {
        return new String(in.raw(in.u8()), StandardCharsets.ISO_8859_1);
    }

    static void write(Writer out, String name) {
        out.u8(name.length()).raw(name.getBytes(StandardCharsets.ISO_8859_1));
    }

    static void requireWords(String name) {
        MalformedException.require(
                WORDS.matcher(name).matches(), "a name has 1 to 40 letters and digits, with spaces or .#/- between");
    }
}
