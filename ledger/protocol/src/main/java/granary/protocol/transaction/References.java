package granary.protocol.transaction;

import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Validates and encodes payment references, the text by which a payee matches a payment to an invoice. A reference is
 * one line of UTF-8, and may be empty. The payer chose it, so whoever shows it must still escape it for a terminal, a
 * web page or a spreadsheet.
 */
public final class References {
    /** ISO 20022 allows 140 characters of remittance information, which take 140 bytes in the banks' Latin set. */
    public static final int MAX_BYTES = 140;

    private References() {}

    /** Returns the text if it can be a reference, and throws {@link MalformedException} with the reason if not. */
    public static String require(String text) {
        int bytes = 0;
        for (int at = 0; at < text.length(); ) {
            int point = text.codePointAt(at);
            if (Character.isISOControl(point)) {
                throw new MalformedException("a reference has no line breaks or other control characters");
            }
            if (point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE) {
                throw new MalformedException("a reference has half of a surrogate pair, which is no character");
            }
            bytes += point < 0x80 ? 1 : point < 0x800 ? 2 : point < 0x10000 ? 3 : 4;
            at += Character.charCount(point);
        }
        MalformedException.require(bytes <= MAX_BYTES, "a reference has at most 140 bytes");
        return text;
    }

    /** Checks only that the bytes are UTF-8. The record that takes the text checks the rest. */
    public static String read(LayoutReader in) {
        byte[] bytes = in.raw(in.u8());
        String text = new String(bytes, StandardCharsets.UTF_8);
        MalformedException.require(Arrays.equals(bytes, bytesOf(text)), "a reference is not UTF-8");
        return text;
    }

    public static void write(LayoutWriter out, String reference) {
        byte[] bytes = bytesOf(reference);
        out.u8(bytes.length).raw(bytes);
    }

    public static byte[] bytesOf(String reference) {
        return reference.getBytes(StandardCharsets.UTF_8);
    }
}
