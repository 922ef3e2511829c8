package granary.gateway.http;

import granary.gateway.access.ApiCaller;
import granary.runtime.metrics.Exposition;
import java.net.InetSocketAddress;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.Semaphore;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.ManagedSelector;
import org.eclipse.jetty.io.SocketChannelEndPoint;
import org.eclipse.jetty.server.ConnectionFactory;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;

/**
 * Limits the open HTTP connections by evicting idle ones, so that a new connection is never refused. A connection's
 * owner is its address until it has been served, and then its token, or the anonymous callers at that address. Over the
 * limit, the owner with the most idle connections loses its oldest. The request classes together have fewer places than
 * the limit, so some connection is always idle.
 *
 * <p>It also limits the heap that idle connections hold with unfinished input. Over that limit, the owner whose connections
 * hold the most loses the one that has waited longest.
 */
public final class ConnectionTable implements Connection.Listener {
    public static final int USUAL_LIMIT = 12_288;

    /** That is room for some thousands of usual handshakes at once, in the part of the heap that {@link MemoryCosts} leaves. */
    private static final long MAX_UNFINISHED_BYTES = 96L << 20;

    private final int limit;
    private final Map<EndPoint, String> owners = new HashMap<>();
    private final Map<String, SequencedSet<EndPoint>> idle = new HashMap<>();
    private final Map<EndPoint, Long> heldBytes = new HashMap<>();
    private final UnfinishedInput unfinished = new UnfinishedInput();
    private final Semaphore handshakeTurns = new Semaphore(Runtime.getRuntime().availableProcessors(), true);
    private long evictions;

    public ConnectionTable(int limit) {
        this.limit = limit;
    }

    /** Returns a connector whose connections are in this table. */
    public ServerConnector connector(Server server, ConnectionFactory... factories) {
        var connector = new ServerConnector(server, factories) {
            @Override
            protected SocketChannelEndPoint newEndPoint(
                    SocketChannel channel, ManagedSelector selector, SelectionKey key) {
                var socket = new MeteredEndPoint(channel, selector, key, getScheduler(), ConnectionTable.this);
                socket.setIdleTimeout(getIdleTimeout());
                return socket;
            }
        };
        connector.addEventListener(this);
        return connector;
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

    Semaphore handshakeTurns() {
        return handshakeTurns;
    }

    /** Notes how much heap a socket's input holds, and evicts connections until all that idle ones hold fits. */
    void holds(EndPoint socket, long bytes) {
        charge(socket, bytes).forEach(EndPoint::close);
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

    /** The caller closes the evicted outside the lock. A charge that falls evicts nobody, since its caller has TLS's lock. */
    private synchronized List<EndPoint> charge(EndPoint socket, long bytes) {
        String owner = owners.get(socket);
        if (owner == null) {
            return List.of();
        }
        boolean rises = bytes > heldBytes.getOrDefault(socket, 0L);
        heldBytes.put(socket, bytes);
        if (idle.containsKey(owner) && idle.get(owner).contains(socket)) {
            unfinished.set(owner, socket, bytes);
        }
        var evicted = new ArrayList<EndPoint>();
        while (rises && unfinished.bytes() > MAX_UNFINISHED_BYTES) {
            evicted.add(unfinished.oldestOfLargestOwner());
            forget(evicted.getLast());
            evictions++;
        }
        return evicted;
    }

    private synchronized void forget(EndPoint socket) {
        heldBytes.remove(socket);
        removeFromIdle(socket);
        owners.remove(socket);
    }

    private void makeIdle(EndPoint socket, String owner) {
        removeFromIdle(socket);
        owners.put(socket, owner);
        idle.computeIfAbsent(owner, _ -> new LinkedHashSet<>()).add(socket);
        unfinished.set(owner, socket, heldBytes.getOrDefault(socket, 0L));
    }

    private void removeFromIdle(EndPoint socket) {
        unfinished.set(owners.getOrDefault(socket, ""), socket, 0);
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
