package granary.gateway.http;

import granary.gateway.access.ApiCaller;
import granary.runtime.metrics.Exposition;
import java.net.InetSocketAddress;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.EndPoint;

/**
 * Limits the open HTTP connections by evicting idle ones, so that a new connection is never refused. A connection's
 * owner is its address until it has been served, and then its token, or the anonymous callers at that address. Over the
 * limit, the owner with the most idle connections loses its oldest. The request classes together have fewer places than
 * the limit, so some connection is always idle.
 */
public final class ConnectionTable implements Connection.Listener {
    public static final int USUAL_LIMIT = 12_288;

    private final int limit;
    private final Map<EndPoint, String> owners = new HashMap<>();
    private final Map<String, SequencedSet<EndPoint>> idle = new HashMap<>();
    private long evictions;

    public ConnectionTable(int limit) {
        this.limit = limit;
    }

    @Override
    public void onOpened(Connection connection) {
        // Under TLS the server reports two connections, one inside the other.
        if (!(connection.getEndPoint() instanceof EndPoint.Wrapper)) {
            add(connection.getEndPoint()).ifPresent(EndPoint::close);
        }
    }

    @Override
    public void onClosed(Connection connection) {
        forget(connection.getEndPoint());
    }

    synchronized void beginServing(EndPoint endPoint) {
        removeFromIdle(socketOf(endPoint));
    }

    synchronized void endServing(EndPoint endPoint, ApiCaller caller) {
        EndPoint socket = socketOf(endPoint);
        if (owners.containsKey(socket)) {
            makeIdle(socket, caller.isAnonymous() ? caller.name() + addressOf(socket) : caller.name());
        }
    }

    synchronized void addTo(Exposition page) {
        page.gauge("granary_gateway_connections", "Callers' connections that are open.")
                .sample(owners.size());
        page.counter("granary_gateway_evicted_connections_total", "Connections closed to make room for new ones.")
                .sample(evictions);
    }

    /** Returns the connection that was evicted, if any, which the caller closes outside the lock. */
    private synchronized Optional<EndPoint> add(EndPoint socket) {
        makeIdle(socket, addressOf(socket));
        if (owners.size() <= limit) {
            return Optional.empty();
        }
        EndPoint evicted = idle.values().stream()
                .max(Comparator.comparingInt(SequencedSet::size))
                .orElseThrow()
                .getFirst();
        forget(evicted);
        evictions++;
        return Optional.of(evicted);
    }

    private synchronized void forget(EndPoint socket) {
        removeFromIdle(socket);
        owners.remove(socket);
    }

    private void makeIdle(EndPoint socket, String owner) {
        owners.put(socket, owner);
        idle.computeIfAbsent(owner, _ -> new LinkedHashSet<>()).add(socket);
    }

    private void removeFromIdle(EndPoint socket) {
        idle.computeIfPresent(owners.getOrDefault(socket, ""), (_, sockets) -> {
            sockets.remove(socket);
            return sockets.isEmpty() ? null : sockets;
        });
    }

    private static EndPoint socketOf(EndPoint endPoint) {
        return endPoint instanceof EndPoint.Wrapper wrapper ? socketOf(wrapper.unwrap()) : endPoint;
    }

    /** The result begins with a slash, so it cannot equal a token's name. */
    private static String addressOf(EndPoint socket) {
        return "/" + (socket.getRemoteSocketAddress() instanceof InetSocketAddress from ? from.getHostString() : "");
    }
}
