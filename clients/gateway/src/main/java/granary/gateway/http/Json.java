package granary.gateway.http;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.JsonErrors;
import granary.protocol.transaction.TransactionKey;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Reads and writes the gateway's JSON, with strict limits on what a caller sends. */
public final class Json {
    /**
     * The densest content that can fill the longest body is clearings' positions, which take over four bytes for each token.
     * Junk can be far denser, and a tree takes many times the room of its text.
     */
    static final int MAX_TOKENS = RequestClass.BULK.maxBodyBytes / 4;

    private static final JsonMapper STRICT = JsonMapper.builder(JsonFactory.builder()
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxNestingDepth(16)
                            .maxNumberLength(40)
                            .maxTokenCount(MAX_TOKENS)
                            .build())
                    .build())
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    /** Many large trees that grow at once keep the collector and the processors from every other request. */
    private static final Semaphore LARGE_PARSES = new Semaphore(2, true);

    private static final int MAX_SMALL_BYTES = 16 << 10;

    private Json() {}

    public static ObjectNode object() {
        return STRICT.createObjectNode();
    }

    /** Parses JSON that the gateway itself has written, without the limits for callers. */
    public static JsonNode tree(String text) {
        return JsonMapper.shared().readTree(text);
    }

    public static byte[] bytes(JsonNode json) {
        return STRICT.writeValueAsBytes(json);
    }

    /** Returns bytes that do not depend on the spacing or on the order of the fields. */
    public static byte[] canonical(JsonNode json) {
        return STRICT.writer().with(JsonNodeFeature.WRITE_PROPERTIES_SORTED).writeValueAsBytes(json);
    }

    public static ObjectNode putKey(ObjectNode json, TransactionKey key) {
        return json.put("origin", Long.toString(key.origin()))
                .put("id", key.id().toString())
                .put("body_hash", key.bodyHash().toString());
    }

    public static String base64(Encodable value) {
        return base64(value.encode());
    }

    public static String base64(byte[] bytes) {
        return Base64.getEncoder().encodeToString(bytes);
    }

    public static String time(long millis) {
        return Instant.ofEpochMilli(millis).toString();
    }

    /** Bounds the tokens of the body's tree without parsing it. Each but the first is a closing bracket, or follows a comma, a colon or an opening one. */
    static int mostTokensIn(byte[] body) {
        int tokens = 1;
        for (byte next : body) {
            tokens += switch (next) {
                case '{', '}', '[', ']', ',', ':' -> 1;
                default -> 0;
            };
        }
        return Math.min(tokens, MAX_TOKENS);
    }

    static JsonNode parse(byte[] body, Duration timeLeft) {
        if (body.length <= MAX_SMALL_BYTES) {
            return parse(body);
        }
        try {
            if (LARGE_PARSES.tryAcquire(timeLeft.toNanos(), TimeUnit.NANOSECONDS)) {
                try {
                    return parse(body);
                } finally {
                    LARGE_PARSES.release();
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        throw Problem.BUSY.because("other large bodies were still being parsed");
    }

    static JsonNode parse(byte[] body) {
        try {
            JsonNode json = STRICT.readTree(body);
            if (json.isMissingNode()) {
                throw Problem.BAD_JSON.because("the body is empty");
            }
            return json;
        } catch (JacksonException e) {
            if (e instanceof StreamConstraintsException
                    && e.getOriginalMessage().startsWith("Token count")) {
                throw Problem.TOO_LARGE.because("a body has at most " + MAX_TOKENS + " names, values and brackets");
            }
            throw Problem.BAD_JSON.because(JsonErrors.describe(e));
        }
    }
}
