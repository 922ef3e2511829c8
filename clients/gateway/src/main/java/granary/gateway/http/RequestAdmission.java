package granary.gateway.http;

import granary.gateway.access.AccessLog;
import granary.gateway.access.ApiCaller;
import granary.gateway.access.Authenticator;
import granary.gateway.access.DiskReserve;
import granary.gateway.access.FairConcurrencyLimit;
import granary.gateway.access.MemoryBudget;
import granary.gateway.access.OwnerPlaces;
import granary.gateway.access.Permission;
import granary.runtime.metrics.Exposition;
import io.javalin.config.JavalinConfig;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.HandlerType;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.eclipse.jetty.io.EndPoint;
import tools.jackson.databind.JsonNode;

/**
 * The gateway's admission control, which checks each request's permission and limits how many are served at once and
 * the memory that they hold. Every request passes through it, and is logged and counted here.
 */
public final class RequestAdmission {
    /** A request that waits for a place holds a thread and its head, even once its connection has been closed. */
    private static final int MAX_QUEUED = 3072;

    private final Authenticator authenticator;
    private final OriginPolicy browsers;
    private final ConnectionTable connections;
    private final AccessLog log;
    private final DiskReserve disk;
    private final IntSupplier handoverChars;
    private final MemoryBudget memory = new MemoryBudget(MemoryCosts.BUDGET_BYTES);
    private final FairConcurrencyLimit roomInQueues = new FairConcurrencyLimit(MAX_QUEUED);
    private final RefusalPause refusals = new RefusalPause();
    private final StrangerLimits strangers;
    private final RequestMetrics metrics = new RequestMetrics();
    private final Map<RequestClass, ClassPlaces> places = new EnumMap<>(RequestClass.class);

    /** Half of each class's places may go to requests that depend on other banks, which share them as callers do. */
    private final Map<RequestClass, OwnerPlaces> ownersPlaces = new EnumMap<>(RequestClass.class);

    /** Serves one request. */
    public interface Action {
        void serve(ApiCall call) throws IOException, InterruptedException, TimeoutException;
    }

    /** @param handoverChars gives the length of the handovers in an answer that carries them all */
    public RequestAdmission(
            Authenticator authenticator,
            OriginPolicy browsers,
            ConnectionTable connections,
            AccessLog log,
            DiskReserve disk,
            IntSupplier handoverChars) {
        this.handoverChars = handoverChars;
        this.disk = disk;
        this.authenticator = authenticator;
        this.browsers = browsers;
        this.connections = connections;
        this.log = log;
        strangers = new StrangerLimits(browsers);
    }

    public void addTo(JavalinConfig javalin) {
        javalin.routes.before(context -> {
            strangers.admit(
                    context, RequestLogContext.of(context, authenticator).caller());
            HeaderRules.inspect(context);
            browsers.inspect(context);
        });
        javalin.requestLogger.http((context, millis) -> ended(context, Math.round(millis)));
    }

    /** Wraps an action in admission control. The query may hold these parameters, and no others. */
    public Handler admit(RequestClass requestClass, Action action, String... parameters) {
        return admitWith(requestClass, requestClass, Set.of(requestClass.needs), action, parameters);
    }

    /** Wraps an action for any token that may have some operation signed. The action must check each operation's right. */
    public Handler admitAnySigner(RequestClass requestClass, Action action, String... parameters) {
        return admitWith(requestClass, requestClass, Permission.FOR_OPERATIONS, action, parameters);
    }

    /** Wraps an action like {@link #admitAnySigner}, in the class that the request's length needs. */
    public Handler admitOperations(Action action, String... parameters) {
        return admitByLength(
                RequestClass.SIGNING, RequestClass.CLEARING, Permission.FOR_OPERATIONS, action, parameters);
    }

    /** Wraps an action as a small or a large bulk, as its length needs. Its token needs one of these rights. */
    public Handler admitBulk(Set<Permission> anyOf, Action action, String... parameters) {
        return admitByLength(RequestClass.SMALL_BULK, RequestClass.BULK, anyOf, action, parameters);
    }

    /** A request that states no length begins as a small one, and also takes a large one's place if its body proves to need that. */
    private Handler admitByLength(
            RequestClass small, RequestClass large, Set<Permission> anyOf, Action action, String... parameters) {
        Handler asSmall = admitWith(small, large, anyOf, action, parameters);
        Handler asLarge = admitWith(large, large, anyOf, action, parameters);
        return context ->
                (context.req().getContentLengthLong() > small.maxBodyBytes ? asLarge : asSmall).handle(context);
    }

    private Handler admitWith(
            RequestClass requestClass,
            RequestClass largest,
            Set<Permission> anyOf,
            Action action,
            String... parameters) {
        ClassPlaces own = placesOf(requestClass);
        ClassPlaces ofLargest = placesOf(largest);
        OwnerPlaces owners = ownersPlaces.computeIfAbsent(requestClass, _ -> new OwnerPlaces(requestClass.atOnce / 2));
        return refusals.around(context -> {
            RequestLogContext notes = RequestLogContext.of(context, authenticator);
            notes.enter(requestClass);
            requireRight(context, notes, requestClass, anyOf);
            if (requestClass == RequestClass.STREAMING && context.method().equals(HandlerType.HEAD)) {
                context.header("Allow", "GET");
                throw Problem.WRONG_METHOD.because("a stream never ends, so it takes only GET");
            }
            int carried =
                    ApiCall.wantsHandovers(HeaderRules.queryOf(context), requestClass) ? handoverChars.getAsInt() : 0;
            ApiCaller caller = notes.caller();
            EndPoint connection = connectionOf(context);
            var givingBack = new ArrayList<Runnable>();
            givingBack.add(own.take(caller.name(), ApiCall.timeLeft(context).dividedBy(2)));
            long beganNanos = System.nanoTime();
            try (var share = new RequestShare(
                    caller.name(), memory, requestClass.baseBytes + MemoryCosts.ofHandovers(carried), owners)) {
                connections.beginServing(connection);
                share.hold(0);
                var limit = new RequestBody.Limit(
                        requestClass.maxBodyBytesWith(carried), largest.maxBodyBytesWith(carried), () -> {
                            givingBack.add(ofLargest.take(
                                    caller.name(), ApiCall.timeLeft(context).dividedBy(2)));
                            share.raiseBase(largest.baseBytes - requestClass.baseBytes);
                        });
                var call = new ApiCall(context, limit, share, List.of(parameters), this, notes);
                notes.acceptQuery();
                // A monitor's routes confirm its token themselves.
                if (requestClass != RequestClass.MONITORING && !isUnrevoked(context, requestClass, call::timeLeft)) {
                    throw Problem.NO_TOKEN.because("that token is revoked");
                }
                if (requestClass == RequestClass.STREAMING) {
                    // A stream can last for weeks, or until the gateway is killed.
                    log.request(caller, notes.line().put("result", "begun"));
                }
                var _ = authenticator.files().within(call::timeLeft, () -> {
                    action.serve(call);
                    return call;
                });
                // While the request still holds its place, so that slow readers cannot pile up responses in memory.
                ResponseBody.deliver(context);
            } finally {
                givingBack.forEach(Runnable::run);
                connections.endServing(connection, caller);
                metrics.served(requestClass, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - beganNanos));
            }
        });
    }

    private ClassPlaces placesOf(RequestClass requestClass) {
        return places.computeIfAbsent(requestClass, _ -> new ClassPlaces(requestClass.atOnce, roomInQueues));
    }

    /**
     * Wraps an action that a load balancer calls. It has no token, so any limit would let a stranger have it turned
     * away. The action must end soon and answer briefly. Its connection stays among the idle ones, so a flood of probes
     * loses its own connections, and keeps out nobody else's.
     */
    public Handler admitProbe(Action action) {
        var nothing = new RequestShare("probe", new MemoryBudget(0), 0, new OwnerPlaces(0));
        return context -> {
            RequestLogContext notes = RequestLogContext.of(context, authenticator);
            notes.enter(RequestClass.PUBLIC);
            action.serve(new ApiCall(context, RequestBody.Limit.NO_BODY, nothing, List.of(), this, notes));
            ResponseBody.deliver(context);
        };
    }

    public void addTo(Exposition page) {
        metrics.addTo(page);
        page.gauge("granary_gateway_free_places", "How many more requests of a kind it would serve at once.");
        places.forEach((requestClass, shared) -> page.sample(shared.free(), "lane", requestClass.toString()));
        page.gauge("granary_gateway_free_memory_bytes", "How much more memory it would let requests hold.")
                .sample(memory.freeBytes());
        connections.addTo(page);
        page.counter("granary_gateway_access_log_failures_total", "Lines that could not be written to the access log.")
                .sample(log.failures());
    }

    boolean stillKnows(Context context, RequestLogContext notes, Supplier<Duration> timeLeft) {
        return RequestLogContext.requireRead(authenticator.identify(context.header("Authorization"), timeLeft))
                        .principal()
                        .equals(notes.caller())
                && isUnrevoked(context, notes.requestClass().orElseThrow(), timeLeft);
    }

    /** A token that the request does not need is not confirmed. */
    private boolean isUnrevoked(Context context, RequestClass requestClass, Supplier<Duration> timeLeft) {
        String authorization = String.valueOf(context.header("Authorization"));
        return authenticator.isOpenToAll(requestClass.needs)
                || (requestClass == RequestClass.MONITORING
                        ? authenticator.mayMonitor(authorization, timeLeft)
                        : authenticator.isUnrevoked(authorization, timeLeft));
    }

    void store(ApiCaller caller, long storedBytes) {
        if (!disk.tryStore(caller.name(), storedBytes)) {
            throw Problem.OVER_QUOTA.because(
                    "the gateway's disk is nearly full, and the rest is kept for other callers");
        }
    }

    void logSignature(ApiCaller caller, JsonNode line, long storedBytes, Duration patience) {
        store(caller, storedBytes);
        if (!log.signature(line, patience)) {
            throw Problem.JOURNAL_FAILED.because("it cannot write its access log, and signs nothing until it can");
        }
    }

    void count(String outcome) {
        metrics.outcome(outcome);
    }

    private void ended(Context context, long millis) {
        RequestLogContext notes = RequestLogContext.of(context, authenticator);
        int status = context.statusCode();
        metrics.request(notes, status);
        log.request(
                notes.caller(),
                notes.line().put("status", status).put("result", notes.result()).put("ms", millis));
    }

    private static void requireRight(
            Context context, RequestLogContext notes, RequestClass requestClass, Set<Permission> anyOf) {
        if (requestClass.needs.signs() && OriginPolicy.isForeign(context)) {
            throw Problem.FOREIGN_ORIGIN.because("nothing is signed for another site's page");
        }
        notes.requireTokenRead();
        ApiCaller caller = notes.caller();
        if (anyOf.stream().noneMatch(caller.grant()::may)) {
            if (!caller.isAnonymous()) {
                throw caller.grant().lacking(anyOf);
            }
            throw Problem.NO_TOKEN.because(
                    notes.showedBadToken()
                            ? "that token is unknown, revoked or expired"
                            : "send 'Authorization: Bearer ' and a token from the gateway's operator");
        }
        if (requestClass == RequestClass.WATCHING) {
            caller.grant().requireEveryAccount();
        }
    }

    static EndPoint connectionOf(Context context) {
        return ServletContextRequest.getServletContextRequest(context.req())
                .getConnectionMetaData()
                .getConnection()
                .getEndPoint();
    }
}
