package granary.protocol.follow;

import granary.protocol.chain.ChainSegment;
import granary.protocol.genesis.NodeId;
import granary.protocol.port.Clock;
import org.jspecify.annotations.Nullable;

/**
 * Allows a node that is far behind one request for blocks at a time to the nodes of a layer. Each source sends the whole
 * stretch that is missing, so asking more of them would lengthen the queue in which the first answer waits (B2750).
 *
 * <p>The wait for an answer grows with each request that gets none in time, and is set anew by each that does.
 */
final class BlockRequestPacer {
    /** A source has at least this long before another is asked. */
    private static final long MIN_WAIT_MILLIS = 100;

    /** A source has at most this long before another is asked. */
    private static final long MAX_WAIT_MILLIS = 2000;

    /** A longer wait than this is slow. The source is then replaced after each answer, since it has no competitor and could set the pace. */
    private static final long SLOW_MILLIS = 300;

    private record Request(NodeId source, long height, long sentMillis) {}

    private final Clock clock;
    private long waitMillis = MIN_WAIT_MILLIS;

    /** The newest request, until it is answered. */
    private @Nullable Request awaited;

    BlockRequestPacer(Clock clock) {
        this.clock = clock;
    }

    boolean isDue() {
        return awaited == null || clock.steadyMillis() - awaited.sentMillis() >= waitMillis;
    }

    /** Returns whether the request may be sent now, and if so counts it as sent. */
    boolean admit(NodeId source, long height) {
        if (!isDue()) {
            return false;
        }
        if (awaited != null) {
            waitMillis = Math.min(MAX_WAIT_MILLIS, waitMillis * 3 / 2);
        }
        awaited = new Request(source, height, clock.steadyMillis());
        return true;
    }

    /** The answer has not been verified, and need not be news. A single block shows that the request waited for the chain. */
    void onAnswer(NodeId source, ChainSegment segment) {
        if (awaited == null || segment.blocks().getFirst().height() != awaited.height()) {
            return;
        }
        if (segment.blocks().size() == 1) {
            reset();
        } else if (source.equals(awaited.source())) {
            waitMillis =
                    Math.clamp(2 * (clock.steadyMillis() - awaited.sentMillis()), MIN_WAIT_MILLIS, MAX_WAIT_MILLIS);
            awaited = null;
        }
    }

    boolean isSlow() {
        return waitMillis > SLOW_MILLIS;
    }

    void reset() {
        awaited = null;
        waitMillis = MIN_WAIT_MILLIS;
    }
}
