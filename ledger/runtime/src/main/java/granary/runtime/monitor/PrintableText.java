package granary.runtime.monitor;

/** Sanitises untrusted text for a log or a terminal, so that it can neither start a line nor move the cursor. */
public final class PrintableText {
    private PrintableText() {}

    public static String of(String text, int mostChars) {
        var shown = new StringBuilder();
        text.codePoints().limit(mostChars).forEach(c -> shown.appendCodePoint(isHarmless(c) ? c : '?'));
        return shown.toString();
    }

    private static boolean isHarmless(int codePoint) {
        return switch (Character.getType(codePoint)) {
            case Character.CONTROL, Character.FORMAT, Character.LINE_SEPARATOR, Character.PARAGRAPH_SEPARATOR -> false;
            default -> true;
        };
    }
}
