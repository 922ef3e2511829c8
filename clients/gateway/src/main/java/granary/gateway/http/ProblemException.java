package granary.gateway.http;

import granary.gateway.access.TokenGrant;
import granary.protocol.register.RecordProof;
import io.javalin.http.Context;
import java.time.Duration;
import java.util.Optional;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Ends a request with an RFC 9457 problem. */
public final class ProblemException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    /** A detail is cut to this length, because it may quote the request. */
    private static final int MAX_DETAIL_CHARS = 500;

    private final ProblemType type;
    private final ObjectNode extensions = Json.object();
    private boolean proven;

    public ProblemException(ProblemType type, String detail) {
        super(detail.substring(0, Math.min(detail.length(), MAX_DETAIL_CHARS)), null, false, false);
        this.type = type;
    }

    public ProblemException with(String name, JsonNode value) {
        extensions.set(name, value);
        return this;
    }

    /** Adds a proof of absence, unless the neighbouring record in it is one that the token may not read. */
    public ProblemException withAbsence(RecordProof proof, TokenGrant grant) {
        if (grant.mayRead(proof)) {
            extensions.put("proof", Json.base64(proof));
        }
        return this;
    }

    public ProblemException provenBy(Unpaid proof) {
        proven = true;
        return this;
    }

    boolean hasResult() {
        return extensions.has("result");
    }

    boolean isProven() {
        return proven;
    }

    public ProblemException advising(RetryAdvice retry) {
        var advised = new ProblemException(
                new ProblemType(type.code(), type.status(), retry, type.title()), String.valueOf(getMessage()));
        advised.extensions.setAll(extensions);
        return advised;
    }

    /** Returns the same problem, with the part of the request that caused it. */
    public ProblemException at(String place) {
        return new ProblemException(type, place + ": " + getMessage());
    }

    public boolean is(Problem problem) {
        return type.equals(problem.type());
    }

    public RetryAdvice retry() {
        return type.retry();
    }

    ObjectNode toJson() {
        return type.toJson().put("detail", getMessage()).setAll(extensions);
    }

    void answer(Context context, Duration retryAfter) {
        RequestLogContext.find(context).ifPresent(notes -> notes.fail(type.code()));
        if (context.res().isCommitted()) {
            ResponseBody.cut(context);
            return;
        }
        if (is(Problem.UNANSWERED)
                && RequestLogContext.find(context)
                        .flatMap(RequestLogContext::requestClass)
                        .equals(Optional.of(RequestClass.STREAMING))) {
            // By its standard, a reader of events reconnects after an end, but never after another status.
            context.status(200)
                    .contentType("text/event-stream")
                    .result("retry: " + retryAfter.toMillis() + "\n: " + type.code() + "\n\n");
            ResponseBody.deliver(context);
            return;
        }
        if (type.retry() == RetryAdvice.SAME) {
            context.header("Retry-After", Long.toString(retryAfter.toSeconds()));
        }
        if (type.equals(Problem.NO_TOKEN.type())) {
            context.header("WWW-Authenticate", "Bearer");
        }
        context.status(type.status()).contentType("application/problem+json").result(Json.bytes(toJson()));
        ResponseBody.deliver(context);
    }
}
