package granary.gateway.http;

import granary.gateway.access.ApiCaller;
import granary.gateway.access.Authenticator;
import granary.runtime.monitor.PrintableText;
import io.javalin.http.Context;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Collects the facts about one request for the access log and the metrics. Only the request's thread uses it. */
final class RequestLogContext {
    private static final String ATTRIBUTE = RequestLogContext.class.getName();
    private static final int MAX_CHARS = 300;
    private static final Duration MOST_PATIENCE = Duration.ofSeconds(10);

    private final Context context;
    private final Authenticator.Identity identity;
    private final long beganMillis = System.currentTimeMillis();
    private @Nullable RequestClass requestClass;
    private @Nullable String query;
    private @Nullable String problem;
    private boolean mayHaveSent;

    private RequestLogContext(Context context, Authenticator.Identity identity) {
        this.context = context;
        this.identity = identity;
    }

    static RequestLogContext of(Context context, Authenticator authenticator) {
        return find(context).orElseGet(() -> {
            var notes = new RequestLogContext(
                    context, authenticator.identify(context.header("Authorization"), () -> patienceFor(context)));
            context.attribute(ATTRIBUTE, notes);
            return notes;
        });
    }

    /** A request that waits for its token holds no place yet, so it does not wait long. A probe needs no token. */
    private static Duration patienceFor(Context context) {
        try {
            return context.path().equals("/ready")
                    ? Duration.ZERO
                    : Collections.min(List.of(ApiCall.timeLeft(context), MOST_PATIENCE));
        } catch (ProblemException _) {
            // The route will say what is wrong with the query.
            return MOST_PATIENCE;
        }
    }

    /** Throws if the token is not known because its file hangs, which must not look like a false token. */
    static Authenticator.Identity requireRead(Authenticator.Identity identity) {
        if (identity.isUnread()) {
            throw Problem.UNANSWERED.because("the disk has not given the token's file in time");
        }
        return identity;
    }

    static Optional<RequestLogContext> find(Context context) {
        return Optional.ofNullable(context.attribute(ATTRIBUTE));
    }

    ApiCaller caller() {
        return identity.principal();
    }

    void requireTokenRead() {
        var _ = requireRead(identity);
    }

    boolean showedBadToken() {
        return identity.refusedToken().isPresent();
    }

    /** Returns empty for a file of the console, and for a request that reached no route. */
    Optional<RequestClass> requestClass() {
        return Optional.ofNullable(requestClass);
    }

    void enter(RequestClass entered) {
        requestClass = entered;
    }

    /** Only a query whose parameters the route knows is logged, since a caller may have put its token in another. */
    void acceptQuery() {
        query = context.queryString();
    }

    void beginSending() {
        mayHaveSent = true;
    }

    boolean mayHaveSent() {
        return mayHaveSent;
    }

    void fail(String code) {
        problem = code;
    }

    /** Returns the problem's code, or else {@code unknown} or {@code ok}. */
    String result() {
        return problem != null ? problem : context.statusCode() == 202 ? "unknown" : "ok";
    }

    /** Returns the fields that begin every line of the access log. */
    ObjectNode line() {
        ObjectNode line = Json.object()
                .put("time", Json.time(beganMillis))
                .put("caller", caller().name())
                .put("address", context.req().getRemoteAddr())
                .put("method", PrintableText.of(context.req().getMethod(), MAX_CHARS))
                .put("path", PrintableText.of(context.path(), MAX_CHARS));
        identity.refusedToken().ifPresent(name -> line.put("refused_token", name));
        Optional.ofNullable(query).ifPresent(text -> line.put("query", PrintableText.of(text, MAX_CHARS)));
        Optional.ofNullable(context.header("Idempotency-Key"))
                .ifPresent(key -> line.put("key", PrintableText.of(key, MAX_CHARS)));
        return line;
    }
}
