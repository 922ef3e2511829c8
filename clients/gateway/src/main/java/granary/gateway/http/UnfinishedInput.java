package granary.gateway.http;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.eclipse.jetty.io.EndPoint;

/** Adds up the heap that idle connections hold, for each owner and in all. It is not thread-safe. */
final class UnfinishedInput {
    private final Map<String, Holding> byOwner = new HashMap<>();
    private long bytes;

    private static final class Holding {
        final SequencedMap<EndPoint, Long> sockets = new LinkedHashMap<>();
        long bytes;
    }

    long bytes() {
        return bytes;
    }

    /** A socket that holds nothing is forgotten. */
    void set(String owner, EndPoint socket, long held) {
        if (held == 0 && !byOwner.containsKey(owner)) {
            return;
        }
        Holding holding = byOwner.computeIfAbsent(owner, _ -> new Holding());
        Long before = held == 0 ? holding.sockets.remove(socket) : holding.sockets.put(socket, held);
        long added = held - Objects.requireNonNullElse(before, 0L);
        holding.bytes += added;
        bytes += added;
        if (holding.sockets.isEmpty()) {
            byOwner.remove(owner);
        }
    }

    EndPoint oldestOfLargestOwner() {
        return byOwner.values().stream()
                .max(Comparator.comparingLong(holding -> holding.bytes))
                .orElseThrow()
                .sockets
                .firstEntry()
                .getKey();
    }
}
