package granary.gateway.http;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** The secret that lets a caller have things signed. */
public final class Token {
    private static final String SCHEME = "Bearer ";

    private final byte[] text;

    /** Callers send it in hexadecimal, as its file has it. */
    public Token(byte[] secret) {
        text = HexFormat.of().formatHex(secret).getBytes(StandardCharsets.US_ASCII);
    }

    /** How long this takes depends on the token's length, which is no secret, and not on its contents. */
    boolean isIn(@Nullable String authorization) {
        return authorization != null
                && authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())
                && MessageDigest.isEqual(
                        text, authorization.substring(SCHEME.length()).strip().getBytes(StandardCharsets.UTF_8));
    }
}
