package granary.client.trade;

import granary.protocol.codec.Bytes;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;

/** Escapes untrusted text for a terminal, so that it cannot move the cursor, hide itself or reorder other text. */
public final class SafeText {
    private static final int MAX_QUOTED = 72;

    private SafeText() {}

    public static String of(String text) {
        var safe = new StringBuilder();
        text.codePoints().forEach(point -> {
            if (point == '\\') {
                safe.append("\\\\");
            } else if (isHarmless(point)) {
                safe.appendCodePoint(point);
            } else {
                safe.append("\\u{").append(Integer.toHexString(point)).append('}');
            }
        });
        return safe.toString();
    }

    /** Quotes and shortens bad input for an error message. */
    public static String quoted(String text) {
        return '"' + of(text.length() <= MAX_QUOTED ? text : text.substring(0, MAX_QUOTED) + "...") + '"';
    }

    /** Shows a memo as text if it is UTF-8, and otherwise in hexadecimal. */
    public static String ofMemo(Bytes memo) {
        try {
            return of(StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(memo.array()))
                    .toString());
        } catch (CharacterCodingException _) {
            return "\\x{" + HexFormat.of().formatHex(memo.array()) + "}";
        }
    }

    /** Right-to-left letters are escaped too: they need no control character to swap the numbers around them. */
    private static boolean isHarmless(int point) {
        if (point < 0x7f) {
            return point >= ' ';
        }
        boolean isFiller = point == 0x115f || point == 0x1160 || point == 0x3164 || point == 0xffa0;
        boolean isVisible = Character.isLetter(point) || Character.getType(point) == Character.CURRENCY_SYMBOL;
        byte direction = Character.getDirectionality(point);
        return isVisible
                && !isFiller
                && direction != Character.DIRECTIONALITY_RIGHT_TO_LEFT
                && direction != Character.DIRECTIONALITY_RIGHT_TO_LEFT_ARABIC;
    }
}
