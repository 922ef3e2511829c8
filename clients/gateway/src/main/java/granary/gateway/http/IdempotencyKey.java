package granary.gateway.http;

import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A caller's name for one request. The header is a string of RFC 9651, as the IETF's draft asks, or else the key itself
 * with no quotes. Nothing may follow the string, since a parameter that was ignored could make two payments one.
 *
 * @param parsed the key, unless the header is malformed
 * @param oldSpellings the names under which release 0.2 may have filed this key. It took the quotes off and read no
 *     escapes, so it also accepted headers that are malformed now
 */
public record IdempotencyKey(Optional<String> parsed, List<String> oldSpellings) {
    private static final Pattern KEY = Pattern.compile("[ -~]{1,255}");
    private static final Pattern STRING = Pattern.compile("\"(?:[^\"\\\\]|\\\\[\"\\\\])*+\"");

    /** A proxy makes this of a header that was sent twice. Some leave out the space, but {@code 1,1} is a likely key. */
    private static final Pattern JOINED = Pattern.compile("(.+?)(?:, \\1)+|(.{8,}?)(?:,\\2)+");

    private static final Pattern QUOTED = Pattern.compile("^\"(.*)\"$");
    private static final Pattern ESCAPE = Pattern.compile("\\\\(.)");
    private static final Pattern NEEDS_ESCAPE = Pattern.compile("[\"\\\\]");
    private static final int MAX_HEADER_CHARS = 512;

    /** Throws if no release could have accepted the header. */
    public static IdempotencyKey ofHeader(String header) {
        if (header.length() > MAX_HEADER_CHARS) {
            throw malformed();
        }
        String unquoted = QUOTED.matcher(header).replaceFirst("$1");
        Optional<String> key;
        if (header.startsWith("\"")) {
            key = Optional.of(ESCAPE.matcher(unquoted).replaceAll("$1"))
                    .filter(_ -> STRING.matcher(header).matches());
        } else {
            key = Optional.of(header)
                    .filter(_ ->
                            !(header.contains(",") && JOINED.matcher(header).matches()));
        }
        return of(key, unquoted);
    }

    /** Takes the key itself, as a path or a command gives it. */
    public static IdempotencyKey of(String key) {
        return of(Optional.of(key), key);
    }

    /** Returns the key, or throws if the header is malformed. Look its old spellings up first. */
    public String text() {
        return parsed.orElseThrow(IdempotencyKey::malformed);
    }

    private static IdempotencyKey of(Optional<String> key, String asItWasRead) {
        Optional<String> valid = key.filter(KEY.asMatchPredicate());
        List<String> old = Stream.concat(
                        Stream.of(asItWasRead),
                        valid.stream()
                                .flatMap(text -> Stream.of(
                                        text, NEEDS_ESCAPE.matcher(text).replaceAll("\\\\$0"))))
                .filter(KEY.asMatchPredicate())
                .distinct()
                .toList();
        if (old.isEmpty()) {
            throw malformed();
        }
        return new IdempotencyKey(valid, old);
    }

    private static ProblemException malformed() {
        return Problem.BAD_IDEMPOTENCY_KEY.because(
                "give one Idempotency-Key of 1 to 255 ASCII characters, bare or as one quoted string with nothing after"
                        + " it, and use it again for every retry");
    }
}
