package granary.gateway.http;

import granary.backoffice.iso20022.XmlDocument;
import granary.client.answer.Answer;
import granary.gateway.access.ApiCaller;
import granary.gateway.access.TokenGrant;
import granary.protocol.codec.MalformedException;
import granary.protocol.genesis.Epoch;
import granary.protocol.transaction.TransactionKey;
import io.javalin.http.Context;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntToLongFunction;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.eclipse.jetty.util.Fields;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** One admitted HTTP request and its response. Any mistake in the request throws a {@link ProblemException}. */
public final class ApiCall {
    /** The query parameter that says whether a receipt or a statement carries the handovers that lead to it from genesis. */
    public static final String HANDOVERS = "handovers";

    private static final int USUAL_WAIT_SECONDS = 30;
    private static final int MAX_WAIT_SECONDS = 120;
    private static final Pattern NUMBER = Pattern.compile("[0-9]{1,18}");

    private static final Duration LEAST_LOG_PATIENCE = Duration.ofSeconds(2);

    private static final int HASH_DIGITS = 64;
    private static final int ROUTE_HASH_DIGITS = 16;

    /** What the cache of keys and the log keep for a transaction, beyond what the request's body held. */
    private static final long STORED_BYTES = 1024;

    private final Context context;
    private final Fields query;
    private final RequestBody.Limit bodyLimit;
    private final RequestShare share;
    private final RequestAdmission admission;
    private final RequestLogContext notes;
    private final long beganNanos;
    private long bodyLength;
    private int bodyTokens;

    /** An answer that is too long to be held whole. It must be the same each time that it is written. */
    public interface Text {
        void writeTo(Writer out) throws IOException;
    }

    ApiCall(
            Context context,
            RequestBody.Limit bodyLimit,
            RequestShare share,
            List<String> parameters,
            RequestAdmission admission,
            RequestLogContext notes) {
        this.admission = admission;
        this.notes = notes;
        this.context = context;
        this.bodyLimit = bodyLimit;
        this.share = share;
        beganNanos = beganNanos(context);
        // A mistyped 'floor' that was ignored would quietly give a stale answer.
        query = HeaderRules.queryOf(context);
        for (Fields.Field field : query) {
            if (!parameters.contains(field.getName()) || field.hasMultipleValues()) {
                throw Problem.BAD_REQUEST.because("the parameter '%s' is unknown or repeated; this route takes %s"
                        .formatted(field.getName(), parameters));
            }
        }
        var _ = timeLeft();
        var _ = floor();
    }

    public Context context() {
        return context;
    }

    public RequestShare share() {
        return share;
    }

    public String callerName() {
        return notes.caller().name();
    }

    /** Returns the time since the request's head arrived, which includes its wait for a processor. */
    public Duration elapsed() {
        return Duration.ofNanos(System.nanoTime() - beganNanos);
    }

    public TokenGrant grant() {
        return notes.caller().grant();
    }

    public ApiCaller caller() {
        return notes.caller();
    }

    /** Returns whether the caller's token has neither been revoked nor expired since the request began. */
    public boolean isStillAdmitted() {
        return admission.stillKnows(context, notes, this::timeLeft);
    }

    public void requireStillAdmitted() {
        if (!isStillAdmitted()) {
            throw Problem.NO_TOKEN.because("that token has just been revoked, or has expired");
        }
    }

    /**
     * Logs which caller had these transactions signed. It must be called before the signatures are stored or shown, and
     * if it throws they must be discarded. The token is checked again, since a caller can take all its wait to
     * send its body.
     */
    public void logSignatures(List<TransactionKey> signed) {
        admission.logSignature(
                notes.caller(),
                signatureLine(signed, HASH_DIGITS),
                bodyLength + STORED_BYTES * signed.size(),
                logPatience());
        beginSending();
    }

    /**
     * Does the same for a route's signature, of which nothing but the line is kept.
     *
     * @param allow is shown the line's length in bytes, and throws if it may not be written
     */
    public void logRouteSignature(List<TransactionKey> signed, IntConsumer allow) {
        ObjectNode line = signatureLine(signed, ROUTE_HASH_DIGITS);
        int bytes = Json.bytes(line).length + 1;
        allow.accept(bytes);
        admission.logSignature(notes.caller(), line, bytes, logPatience());
    }

    /** A wait that is merely used up must not look like a failed disk. */
    private Duration logPatience() {
        return Collections.max(List.of(timeLeft(), LEAST_LOG_PATIENCE));
    }

    /** Must be called before a note is sent that has no line in the log. */
    public void admitNote() {
        requireStillAdmitted();
        admission.store(notes.caller(), STORED_BYTES);
        beginSending();
    }

    /** Must be called before anything else is sent to the ledger, or an error would say that nothing was. */
    public void beginSending() {
        notes.beginSending();
    }

    /** Counts the outcome of a transaction that this request sent. */
    public void count(Answer answer) {
        count(answer.toString());
    }

    public void count(String outcome) {
        admission.count(outcome);
    }

    public Optional<String> query(String name) {
        return Optional.ofNullable(query.getValue(name));
    }

    public Optional<Long> queryNumber(String name) {
        return query(name).map(text -> number(name, text));
    }

    /** Returns a query parameter that must be one of these words. The first is the default. */
    public String choice(String name, String... words) {
        String word = query(name).orElse(words[0]);
        if (!List.of(words).contains(word)) {
            throw Problem.BAD_REQUEST.because("'" + name + "' must be " + String.join(" or ", words));
        }
        return word;
    }

    public String path(String name) {
        return context.pathParam(name);
    }

    /**
     * Returns the caller's name for something, which is the rest of the path and may have slashes. The router drops a
     * last one, which may be the name's or may be not. A guess would look up or cancel another name.
     */
    public String nameInPath(String parameter) {
        if (context.req().getRequestURI().endsWith("/")) {
            throw Problem.BAD_REQUEST.because(
                    "the path ends with a slash. If that is part of the name, write it as %2F");
        }
        return path(parameter);
    }

    public <T> T path(String name, Function<String, T> parse) {
        return MalformedException.naming(name, () -> parse.apply(path(name)));
    }

    public long pathNumber(String name) {
        return number(name, path(name));
    }

    /** Returns the epoch up to which the answer's files carry handovers: the present one, or the first, which needs none. */
    public Epoch carriedUpTo(Epoch present) {
        return wantsHandovers(query, notes.requestClass().orElseThrow()) ? present : present.genesis();
    }

    static boolean wantsHandovers(Fields query, RequestClass requestClass) {
        return switch (query.getValue(HANDOVERS)) {
            case null -> requestClass.usuallyCarriesHandovers();
            case "true" -> true;
            case "false" -> false;
            default -> throw Problem.BAD_REQUEST.because("'" + HANDOVERS + "' must be true or false");
        };
    }

    /** Returns the lowest height that the caller will accept. */
    public long floor() {
        return queryNumber("floor").orElse(0L);
    }

    /** Returns what remains of the caller's {@code wait}, which is never negative. */
    public Duration timeLeft() {
        return timeLeft(query, beganNanos);
    }

    /** Does the same for a request that has not been admitted yet. */
    static Duration timeLeft(Context context) {
        return timeLeft(HeaderRules.queryOf(context), beganNanos(context));
    }

    private static long beganNanos(Context context) {
        return ServletContextRequest.getServletContextRequest(context.req()).getHeadersNanoTime();
    }

    private static Duration timeLeft(Fields query, long beganNanos) {
        String wait = query.getValue("wait");
        long seconds = wait == null ? USUAL_WAIT_SECONDS : number("wait", wait);
        if (seconds < 1 || seconds > MAX_WAIT_SECONDS) {
            throw Problem.BAD_REQUEST.because("'wait' must be 1 to " + MAX_WAIT_SECONDS + " seconds");
        }
        Duration left = Duration.ofSeconds(seconds).minusNanos(System.nanoTime() - beganNanos);
        return left.isNegative() ? Duration.ZERO : left;
    }

    public IdempotencyKey idempotencyKey() {
        List<String> given = Collections.list(context.req().getHeaders("Idempotency-Key"));
        return IdempotencyKey.ofHeader(given.size() == 1 ? given.getFirst() : "");
    }

    public RequestFields body(List<String> known) {
        byte[] body = jsonBytes();
        holdWithBody(0);
        return new RequestFields(Json.parse(body, timeLeft()), known);
    }

    /**
     * Reads a body that will need much memory, and queues for all of it before parsing. Requests that each held a part
     * of what they need could keep each other waiting.
     *
     * @param mostBytes gives, from the body's length, the most that {@link #holdWithBody} will be asked for
     */
    public RequestFields bodyInTurn(List<String> known, IntToLongFunction mostBytes) {
        byte[] body = jsonBytes();
        share.hold(body.length);
        share.holdInTurn(
                MemoryCosts.ofJson(bodyLength, bodyTokens) + mostBytes.applyAsLong(body.length),
                timeLeft().dividedBy(2));
        return new RequestFields(Json.parse(body, timeLeft()), known);
    }

    /** Charges the request this much memory, on top of its parsed JSON. */
    public void holdWithBody(long bytes) {
        share.hold(MemoryCosts.ofJson(bodyLength, bodyTokens) + bytes);
    }

    /** Does the same for a request that keeps no part of its body's tree. */
    public void holdWithText(long bytes) {
        share.hold(MemoryCosts.ofText(bodyLength) + bytes);
    }

    /** Has the body parsed as it arrives. The parser must charge the memory of what it keeps. */
    public <T> T streamedBody(Function<InputStream, T> parser) {
        return new RequestBody(context, bodyLimit, share, this::timeLeft).parse(Problem.BAD_REQUEST, parser::apply);
    }

    public void streamXml(XmlDocument document) {
        stream("application/xml", document::writeTo);
    }

    /** Writes the text as the caller reads it. */
    public void stream(String contentType, Text text) {
        ResponseBody.stream(context.contentType(contentType), bytes -> {
            var out = new BufferedWriter(new OutputStreamWriter(bytes, StandardCharsets.UTF_8));
            text.writeTo(out);
            out.flush();
        });
    }

    /** Closes the connection, so that the caller sees that its answer was not finished. */
    public void cutOff() {
        ResponseBody.cut(context);
    }

    public void answer(JsonNode json) {
        context.contentType("application/json").result(Json.bytes(json));
    }

    /** Says that an outcome is not known yet, which is no error. */
    public void answerUnknown(JsonNode json) {
        markUnknown();
        answer(json);
    }

    /** Links to the next page, as RFC 8288 does: this request, with some of its parameters changed. */
    public void linkToNext(Map<String, String> changed) {
        var parameters = new TreeMap<>(changed);
        query.forEach(field -> parameters.putIfAbsent(field.getName(), field.getValue()));
        var target = new StringJoiner("&", "<" + context.req().getRequestURI() + "?", ">; rel=\"next\"");
        parameters.forEach((name, value) -> target.add(name + "=" + URLEncoder.encode(value, StandardCharsets.UTF_8)));
        context.header("Link", target.toString());
    }

    public void markUnknown() {
        context.status(202).header("Retry-After", "1");
    }

    public static long number(String name, String text) {
        if (!NUMBER.matcher(text).matches()) {
            throw Problem.BAD_REQUEST.because(
                    "'" + name + "' must be a whole number of at most 18 digits, with no sign");
        }
        return Long.parseLong(text);
    }

    public static byte[] hex32(String name, String text) {
        if (!text.matches("\\p{XDigit}{64}")) {
            throw Problem.BAD_REQUEST.because("'" + name + "' takes 64 hexadecimal digits");
        }
        return HexFormat.of().parseHex(text);
    }

    /** Parses a time. If it is finer than a millisecond, the function gives the whole one that means the same. */
    public static long millis(String name, String text, ToLongFunction<Instant> inLedgerTime) {
        try {
            return inLedgerTime.applyAsLong(Instant.parse(text));
        } catch (DateTimeException | ArithmeticException e) {
            throw Problem.BAD_REQUEST.because("'" + name + "' must be a time such as 2027-09-30T14:00:00Z");
        }
    }

    private byte[] jsonBytes() {
        byte[] body = new RequestBody(context, bodyLimit, share, this::timeLeft).read(Problem.BAD_JSON);
        bodyLength = body.length;
        bodyTokens = Json.mostTokensIn(body);
        return body;
    }

    private ObjectNode signatureLine(List<TransactionKey> signed, int hashDigits) {
        requireStillAdmitted();
        ObjectNode line = notes.line();
        ArrayNode transactions = line.putArray("transactions");
        signed.forEach(key -> transactions.add(
                key.origin() + "/" + key.id() + "/" + key.bodyHash().toString().substring(0, hashDigits)));
        return line;
    }
}
