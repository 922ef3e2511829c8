package granary.gateway.http;

import granary.gateway.access.ApiCaller;
import granary.gateway.access.FairConcurrencyLimit;
import granary.gateway.access.Permission;
import io.javalin.http.Context;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.eclipse.jetty.io.Connection;

/**
 * Bounds the work that callers with no token can cause. The same threads accept and read every connection, so a probe
 * would queue behind that work before its deadline has even begun. Their requests take turns at a fixed rate, and each
 * of their connections is closed after a few answers. A probe needs no turn, nor does a browser's preflight. Both are
 * answered briefly, and a stranger behind the same proxy must not have them refused.
 */
final class StrangerLimits {
    private static final Set<String> PROBE_PATHS = Set.of("/ready", "/ready/");
    private static final int MAX_ANSWERS_PER_CONNECTION = 16;
    private static final long TURN_NANOS = Duration.ofMillis(5).toNanos();

    /** A request that waits holds a thread, even once its connection has been closed. */
    private static final int MAX_WAITING = 1024;

    private final OriginPolicy browsers;
    private final FairConcurrencyLimit waitingByAddress = new FairConcurrencyLimit(MAX_WAITING);
    private final Lock queue = new ReentrantLock(true);
    private long nextTurnNanos = System.nanoTime();

    StrangerLimits(OriginPolicy browsers) {
        this.browsers = browsers;
    }

    /** Returns once the request may be served. Throws if its address has its share of the queue. */
    void admit(Context context, ApiCaller caller) throws InterruptedException {
        if (!caller.isAnonymous() || isOpenReading(context.path(), caller)) {
            return;
        }
        Connection connection = ServletContextRequest.getServletContextRequest(context.req())
                .getConnectionMetaData()
                .getConnection();
        if (connection.getMessagesIn() >= MAX_ANSWERS_PER_CONNECTION) {
            context.header("Connection", "close");
        }
        if (PROBE_PATHS.contains(context.path()) || browsers.isAllowedPreflight(context)) {
            return;
        }
        String address = context.req().getRemoteAddr();
        if (!waitingByAddress.tryTake(address)) {
            context.header("Connection", "close");
            throw Problem.BUSY.because("too many requests with no token are waiting");
        }
        try {
            awaitTurn();
        } finally {
            waitingByAddress.giveBack(address);
        }
    }

    /** An operator who opens reading lets everybody use the ledger's routes as one caller with a token may. */
    private static boolean isOpenReading(String path, ApiCaller caller) {
        return caller.grant().may(Permission.READ) && path.startsWith("/v1/") && !path.startsWith("/v1/errors");
    }

    /** Turns that a starved machine has missed are not made up. */
    private void awaitTurn() throws InterruptedException {
        queue.lockInterruptibly();
        try {
            TimeUnit.NANOSECONDS.sleep(nextTurnNanos - System.nanoTime());
            nextTurnNanos = System.nanoTime() + TURN_NANOS;
        } finally {
            queue.unlock();
        }
    }
}
