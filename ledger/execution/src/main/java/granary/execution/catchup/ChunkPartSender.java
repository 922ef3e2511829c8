package granary.execution.catchup;

import granary.protocol.genesis.Peer;
import granary.protocol.message.ExecutionMessage.Chunk;
import granary.protocol.port.Host;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Streams large state sync responses to other executors in parts, with flow control for each link. The largest answers
 * would not fit in a link's queue whole.
 */
final class ChunkPartSender {
    /** How often a full link is tried again. */
    private static final long RETRY_MILLIS = 20;

    private final Host host;
    private final Runnable retried;
    private final Map<Peer, Deque<Chunk>> unsent = new LinkedHashMap<>();
    private boolean retrying;
    private boolean closed;

    /** The callback runs after each retry, when a requester may no longer be backed up. */
    ChunkPartSender(Host host, Runnable retried) {
        this.host = host;
        this.retried = retried;
    }

    /** The caller prepares nothing more for a requester that is backed up, which bounds what waits here. */
    boolean isBackedUp(Peer requester) {
        return unsent.containsKey(requester);
    }

    void send(Peer requester, List<Chunk> parts) {
        if (!closed) {
            unsent.computeIfAbsent(requester, _ -> new ArrayDeque<>()).addAll(parts);
            flush();
        }
    }

    /** Drops what is unsent. The timer that retries it would keep the whole of a replaced ledger in memory. */
    void close() {
        closed = true;
        unsent.clear();
    }

    private void flush() {
        unsent.forEach((requester, parts) -> {
            while (!parts.isEmpty() && host.network().hasRoom(requester)) {
                host.network().send(requester, parts.remove());
            }
        });
        unsent.entrySet()
                .removeIf(left -> left.getValue().isEmpty() || !host.network().isConnected(left.getKey()));
        if (!unsent.isEmpty() && !retrying) {
            retrying = true;
            host.clock().after(RETRY_MILLIS, () -> {
                retrying = false;
                flush();
                retried.run();
            });
        }
    }
}
