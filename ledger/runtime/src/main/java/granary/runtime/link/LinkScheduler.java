package granary.runtime.link;

import io.netty.channel.EventLoop;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Shares the event loop fairly among a group of links, in time slices called turns. The whole group keeps the loop for
 * about one turn, and then the machine's own events and the other groups have theirs, so more connections buy no more
 * time. Of the links that wait, the one whose owner has used the least time goes first. While nothing else is due, one
 * turn follows another.
 *
 * <p>A group that must keep up whatever the others do may have longer turns. It then keeps the loop for as long as it had
 * to wait for it, so it gets about half of the loop however many others are busy.
 */
final class LinkScheduler {
    private static final long TURN_NANOS = 1_000_000;
    private static final Comparator<Link> BY_TIME_USED =
            Comparator.comparingLong(link -> link.quota().usedNanos());

    private final EventLoop loop;
    private final Set<Link> waiting = new LinkedHashSet<>();
    private final long longestNanos;
    private final long mostChargedNanos;

    /** Between turns this is at most an ordinary turn, so a link that is left with input has used it up. */
    private long leftNanos = TURN_NANOS;

    private long endedNanos;

    /**
     * The time that the owner served last had used before that turn. An idle owner is brought up to it, so that no
     * owner saves up time.
     */
    private long floorNanos;

    private LinkScheduler(EventLoop loop, long longestNanos, long mostChargedNanos) {
        this.loop = loop;
        this.longestNanos = longestNanos;
        this.mostChargedNanos = mostChargedNanos;
    }

    /** For a group with one ordinary turn, whose owners are charged all the time that their messages take. */
    static LinkScheduler ordinary(EventLoop loop) {
        return new LinkScheduler(loop, TURN_NANOS, Long.MAX_VALUE);
    }

    /**
     * For so many nodes, all of which may be needed. None is charged more than an ordinary turn at a time, or one whose
     * message met a pause of this process would wait until each flooding node had used as much.
     */
    static LinkScheduler keepingUp(EventLoop loop, int nodes) {
        return new LinkScheduler(loop, nodes * TURN_NANOS, TURN_NANOS);
    }

    /** Delivers what the link has read, now if the turn has time left. */
    void offer(Link link) {
        link.quota().raiseUsedTo(floorNanos);
        if (leftNanos > 0) {
            serve(link);
        } else {
            waiting.add(link);
        }
    }

    private void serve(Link link) {
        floorNanos = Math.max(floorNanos, link.quota().usedNanos());
        long startNanos = System.nanoTime();
        link.deliverUntil(startNanos + TURN_NANOS);
        long tookNanos = System.nanoTime() - startNanos;
        link.quota().used(Math.min(tookNanos, mostChargedNanos));
        leftNanos -= tookNanos;
        if (link.hasUnread()) {
            waiting.add(link);
        } else {
            link.resumeReading();
        }
        if (leftNanos <= 0) {
            endedNanos = System.nanoTime();
            // Unlike a plain task, a scheduled one waits until the loop has looked at the other sockets.
            var _ = loop.schedule(this::beginTurn, 0, TimeUnit.NANOSECONDS);
        }
    }

    private void beginTurn() {
        leftNanos = Math.clamp(System.nanoTime() - endedNanos, TURN_NANOS, longestNanos);
        while (leftNanos > 0 && !waiting.isEmpty()) {
            Link next = Collections.min(waiting, BY_TIME_USED);
            waiting.remove(next);
            serve(next);
        }
        leftNanos = Math.min(leftNanos, TURN_NANOS);
    }
}
