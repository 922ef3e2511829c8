package granary.gateway.http;

import granary.backoffice.iso20022.UnusableIbansException;
import granary.client.trade.TradeException;
import granary.gateway.access.NotGrantedException;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.SignerUnavailableException;
import granary.protocol.genesis.InactiveVersionException;
import granary.protocol.port.DiskDamagedException;
import granary.protocol.port.UnreadableDataException;
import granary.runtime.disk.DiskFailedException;
import io.javalin.config.JavalinConfig;
import io.javalin.http.Context;
import io.javalin.http.HttpResponseException;
import io.javalin.http.MethodNotAllowedResponse;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.util.Callback;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.node.ObjectNode;

/** Maps any exception that ends a request to an RFC 9457 problem from the {@link ErrorCatalogue}. */
public final class ErrorMapper {
    private static final Logger LOG = LoggerFactory.getLogger(ErrorMapper.class);
    private static final Duration SOON = Duration.ofSeconds(1);
    private static final long QUIET_NANOS = Duration.ofSeconds(10).toNanos();

    private final AtomicLong loggedNanos = new AtomicLong(System.nanoTime() - QUIET_NANOS);
    private final CompletableFuture<Void> broken = new CompletableFuture<>();
    private volatile boolean stopping;

    /** The supplier says how soon a request that was unanswered is worth sending again. */
    public void addTo(JavalinConfig config, Supplier<Duration> retryAfter) {
        // Javalin would answer an error with an empty 500.
        config.router.handlerWrapper(endpoint -> context -> {
            try {
                endpoint.handler.handle(context);
            } catch (Error e) {
                throw new CompletionException(e);
            }
        });
        config.routes.exception(Exception.class, (e, context) -> {
            ProblemException problem = advised(problem(e), context);
            problem.answer(context, problem.is(Problem.UNANSWERED) ? retryAfter.get() : SOON);
            // Only a stack that overflowed is the request's own. Any other error would meet the next request too.
            if (e instanceof CompletionException
                    && e.getCause() instanceof Error error
                    && !(error instanceof StackOverflowError)) {
                broken.completeExceptionally(error);
            }
        });
        config.routes.exception(HttpResponseException.class, (e, context) -> {
            if (e instanceof MethodNotAllowedResponse) {
                e.getDetails().values().forEach(methods -> context.header("Allow", methods));
            }
            advised(ofStatus(e.getStatus(), "/openapi.json lists the routes"), context)
                    .answer(context, SOON);
        });
        config.jetty.modifyServer(server -> server.setErrorHandler(this::answerMalformedRequest));
    }

    /** Fails once a request has met an error of Java itself, such as a missing class, and has been answered. */
    public CompletableFuture<Void> broken() {
        return broken;
    }

    /** From now on a request may find closed whatever it uses, so a failure is no sign of a fault or of a bad disk. */
    public void beginStopping() {
        stopping = true;
    }

    /** Maps a caller's mistake or a timeout of the ledger to its problem. Returns empty for any other failure. */
    public static Optional<ProblemException> foreseen(Throwable failure) {
        String detail = String.valueOf(failure.getMessage());
        return switch (failure) {
            case ProblemException problem -> Optional.of(problem);
            case CompletionException wrapped ->
                Optional.ofNullable(wrapped.getCause()).flatMap(ErrorMapper::foreseen);
            case TradeException trade -> Optional.of(of(trade.reason()).because(detail));
            case NotGrantedException _ -> Optional.of(Problem.NOT_GRANTED.because(detail));
            case InactiveVersionException _ -> Optional.of(Problem.INACTIVE_VERSION.because(detail));
            case MalformedException _ -> Optional.of(Problem.BAD_REQUEST.because(detail));
            case TimeoutException _ -> Optional.of(Problem.UNANSWERED.because(detail));
            default -> Optional.empty();
        };
    }

    /** Returns the problem if the failure is one that the caller must correct. */
    public static Optional<ProblemException> mistake(Throwable failure) {
        return foreseen(failure).filter(problem -> problem.retry() == RetryAdvice.CORRECTED);
    }

    private static ProblemException advised(ProblemException problem, Context context) {
        return Unpaid.adviceFor(
                context.req().getMethod(),
                context.path(),
                context.header("Idempotency-Key") != null,
                RequestLogContext.find(context)
                        .filter(RequestLogContext::mayHaveSent)
                        .isPresent(),
                problem);
    }

    private ProblemException problem(Throwable failure) {
        if (stopping) {
            return foreseen(failure).orElseGet(ErrorMapper::stopped);
        }
        if (failure instanceof CompletionException
                && failure.getCause() instanceof RuntimeException cause
                && (cause instanceof SignerUnavailableException || cause instanceof UnusableIbansException)) {
            return problem(cause);
        }
        if (failure instanceof SignerUnavailableException) {
            if (mayLog()) {
                LOG.error("a key cannot sign, and its caller was told to try again: {}", failure.getMessage());
            }
            return Problem.SIGNER_UNAVAILABLE.because("the gateway's log says more");
        }
        if (failure instanceof UnusableIbansException) {
            if (mayLog()) {
                LOG.error(
                        "a caller was told to try again, because {}",
                        Objects.requireNonNullElse(failure.getCause(), failure).getMessage());
            }
            return Problem.SIGNER_UNAVAILABLE.because("the gateway's " + failure.getMessage());
        }
        boolean ofDisk = failure instanceof DiskFailedException
                || failure instanceof DiskDamagedException
                || failure instanceof UnreadableDataException;
        return foreseen(failure).orElseGet(() -> logged(ofDisk ? Problem.JOURNAL_FAILED : Problem.INTERNAL, failure));
    }

    private static Problem of(TradeException.Reason reason) {
        return switch (reason) {
            case MALFORMED -> Problem.BAD_REQUEST;
            case BAD_AMOUNT -> Problem.BAD_AMOUNT;
            case WRONG_SCALE -> Problem.WRONG_SCALE;
            case WRONG_ASSET -> Problem.WRONG_ASSET;
            case UNKNOWN_ACCOUNT -> Problem.UNKNOWN_ACCOUNT;
            case UNKNOWN_ASSET -> Problem.UNKNOWN_ASSET;
            case UNKNOWN_HOLD -> Problem.UNKNOWN_HOLD;
            case UNKNOWN_PAYMENT -> Problem.UNKNOWN_PAYMENT;
            case MISSING_SIGNER -> Problem.MISSING_SIGNER;
            case NOT_A_SIGNER -> Problem.NOT_A_SIGNER;
            case BAD_DRAFT -> Problem.BAD_DRAFT;
            case TOO_LARGE -> Problem.TOO_LARGE;
            case INACTIVE_VERSION -> Problem.INACTIVE_VERSION;
            case NO_ROUTE -> Problem.NO_ROUTE;
            case UNANSWERED -> Problem.UNANSWERED;
        };
    }

    /** Rate-limits the error log, so that a caller who can trigger an error cannot fill the disk with it. */
    private boolean mayLog() {
        long last = loggedNanos.get();
        return System.nanoTime() - last >= QUIET_NANOS && loggedNanos.compareAndSet(last, System.nanoTime());
    }

    private ProblemException logged(Problem problem, Throwable failure) {
        if (mayLog()) {
            LOG.error(
                    "a request failed, and its caller was told to try again. Unless the cause is the disk, report it",
                    failure);
        }
        return problem.because("the gateway's log says more");
    }

    /** Answers a request that Jetty rejects before any route sees it. */
    private boolean answerMalformedRequest(Request request, Response response, Callback callback) {
        ObjectNode problem = Unpaid.adviceFor(
                        request.getMethod(),
                        String.valueOf(request.getHttpURI().getPath()),
                        request.getHeaders().contains("Idempotency-Key"),
                        // Jetty also answers here for a route that has thrown an Error.
                        response.getStatus() >= 500,
                        ofStatus(
                                response.getStatus(), String.valueOf(request.getAttribute(ErrorHandler.ERROR_MESSAGE))))
                .toJson();
        response.setStatus(problem.get("status").intValue());
        if (response.getStatus() == Problem.UNANSWERED.type().status()) {
            response.getHeaders().put("Retry-After", "1");
        }
        response.getHeaders().put("Content-Type", "application/problem+json");
        response.write(true, ByteBuffer.wrap(Json.bytes(problem)), callback);
        return true;
    }

    private ProblemException ofStatus(int status, String detail) {
        return stopping && status >= 500 ? stopped() : ofStatus(status).because(detail);
    }

    private static ProblemException stopped() {
        return Problem.UNANSWERED.because("the gateway is stopping");
    }

    private static Problem ofStatus(int status) {
        return switch (status) {
            case 404 -> Problem.NOT_FOUND;
            case 405 -> Problem.WRONG_METHOD;
            case 413, 414, 431 -> Problem.TOO_LARGE;
            default -> status < 500 ? Problem.BAD_REQUEST : Problem.INTERNAL;
        };
    }
}
