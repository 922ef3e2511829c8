package granary.protocol.request;

import granary.protocol.genesis.Peer;
import granary.protocol.limit.SharedRate;
import granary.protocol.message.Message;
import granary.protocol.port.Host;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Holds a {@link Responder}'s answers until their links take them. An answer for catching up is sent a message at a
 * time, and only while nothing else waits on its link, so a live message never waits behind more than a little of it.
 */
final class AnswerOutbox {
    /** How soon a full link is tried again. The wait doubles while no link takes anything. */
    private static final long LEAST_RETRY_MILLIS = 1;
    /** The longest wait before a full link is tried again. */
    private static final long MOST_RETRY_MILLIS = 16;
    /** An answer is dropped once its link has taken none of it for this long, so that a member's other links get their turn. */
    static final long STALLED_MILLIS = 30_000;

    private record Unsent(Peer to, Message message) {}

    private static final class Line {
        final Deque<Unsent> unsent = new ArrayDeque<>();
        long movedMillis;

        Line(long nowMillis) {
            movedMillis = nowMillis;
        }
    }

    private final Host host;
    private final Priority priority;
    private final Runnable retried;
    private final Map<Peer, Line> byPayer = new LinkedHashMap<>();
    private long retryMillis = LEAST_RETRY_MILLIS;
    private boolean retrying;

    AnswerOutbox(Host host, Priority priority, Runnable retried) {
        this.host = host;
        this.priority = priority;
        this.retried = retried;
    }

    /** The caller prepares nothing more for a peer whose payer is backed up, which bounds what waits here. */
    boolean isBackedUp(Peer peer) {
        return byPayer.containsKey(SharedRate.payerOf(peer));
    }

    void send(Peer to, List<? extends Message> parts) {
        Peer payer = SharedRate.payerOf(to);
        Line line = byPayer.computeIfAbsent(payer, _ -> new Line(host.clock().steadyMillis()));
        parts.forEach(part -> line.unsent.add(new Unsent(to, part)));
        if (flush(line)) {
            byPayer.remove(payer);
        }
        retryLater();
    }

    void cancel(Peer to, Predicate<Message> part) {
        Line line = byPayer.get(SharedRate.payerOf(to));
        if (line != null) {
            line.unsent.removeIf(unsent -> unsent.to.equals(to) && part.test(unsent.message));
        }
    }

    void clear() {
        byPayer.clear();
    }

    /** Returns whether the line is now empty. */
    private boolean flush(Line line) {
        long nowMillis = host.clock().steadyMillis();
        while (!line.unsent.isEmpty()) {
            Peer to = line.unsent.element().to;
            if (priority == Priority.LIVE
                    ? host.network().hasRoom(to)
                    : host.network().isDrained(to)) {
                host.network().send(to, line.unsent.remove().message);
                retryMillis = LEAST_RETRY_MILLIS;
            } else if (!host.network().isConnected(to) || nowMillis - line.movedMillis >= STALLED_MILLIS) {
                line.unsent.removeIf(unsent -> unsent.to.equals(to));
            } else {
                return false;
            }
            line.movedMillis = nowMillis;
        }
        return true;
    }

    private void retryLater() {
        if (!byPayer.isEmpty() && !retrying) {
            retrying = true;
            host.clock().after(retryMillis, () -> {
                retrying = false;
                retryMillis = Math.min(2 * retryMillis, MOST_RETRY_MILLIS);
                byPayer.values().removeIf(this::flush);
                retryLater();
                retried.run();
            });
        }
    }
}
