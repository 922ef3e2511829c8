package granary.protocol.follow;

import granary.protocol.chain.ChainSegment;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.NodeId;
import granary.protocol.port.Clock;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Allows one request for blocks at a time while a follower is far behind on a congested link. Each source sends the whole
 * stretch that is missing, so asking more of them would lengthen the queue in which the first answer waits (B2750).
 *
 * <p>The link counts as congested once more than f sources have answered late, so liars cannot bring that about. One prompt
 * or short answer ends it.
 */
final class BlockRequestPacer {
    /** An answer is late if both its request and its last block are this old. A request that waited for a new block is not. */
    private static final long LATE_MILLIS = 1000;

    /** A late answer counts only if it has this many blocks, which shows that the follower is far behind. */
    private static final int LONG_BLOCKS = 8;

    /** An answer that comes within this time shows that the link is clear. */
    private static final long PROMPT_MILLIS = 300;

    /** An answer with at most this many blocks shows that the follower is at the tip. */
    private static final int SHORT_BLOCKS = 2;

    /** A source has twice the time that the last answer took, but no more than this, before another is asked. */
    private static final long MAX_WAIT_MILLIS = 4000;

    /** The most unanswered requests that are remembered for each source. */
    private static final int MAX_TIMED_REQUESTS = 32;

    private record Request(NodeId source, long height, long sentMillis) {}

    private final Clock clock;

    /** When each source was first asked for each height. */
    private final Map<NodeId, NavigableMap<Long, Long>> sentMillis = new HashMap<>();

    private final Set<NodeId> late = new HashSet<>();
    private Committee servers;
    private long waitMillis;

    /** The newest request, until it is answered. */
    private @Nullable Request awaited;

    BlockRequestPacer(Clock clock, Committee servers) {
        this.clock = clock;
        this.servers = servers;
    }

    void changeTo(Committee next) {
        servers = next;
        sentMillis.clear();
        late.clear();
    }

    boolean isCongested() {
        return late.size() > servers.faults();
    }

    /** Returns whether the request may be sent now, and if so counts it as sent. */
    boolean admit(NodeId source, long height) {
        long nowMillis = clock.steadyMillis();
        if (isCongested() && awaited != null && nowMillis - awaited.sentMillis() < waitMillis) {
            return false;
        }
        awaited = new Request(source, height, nowMillis);
        NavigableMap<Long, Long> open = sentMillis.computeIfAbsent(source, _ -> new TreeMap<>());
        open.putIfAbsent(height, nowMillis);
        if (open.size() > MAX_TIMED_REQUESTS) {
            open.pollFirstEntry();
        }
        return true;
    }

    /** Times an answer, whether or not it is news. It has not been verified. */
    void onAnswer(NodeId source, ChainSegment segment) {
        long height = segment.blocks().getFirst().height();
        NavigableMap<Long, Long> open = sentMillis.get(source);
        Long askedMillis = open == null ? null : open.remove(height);
        if (askedMillis == null) {
            return;
        }
        if (awaited != null && awaited.source().equals(source) && awaited.height() == height) {
            awaited = null;
        }
        long tookMillis = clock.steadyMillis() - askedMillis;
        long ageMillis = clock.wallMillis() - segment.last().timeMillis();
        int blocks = segment.blocks().size();
        waitMillis = Math.min(MAX_WAIT_MILLIS, 2 * tookMillis);
        if (tookMillis < PROMPT_MILLIS || blocks <= SHORT_BLOCKS) {
            late.clear();
        } else if (Math.min(tookMillis, ageMillis) >= LATE_MILLIS
                && blocks >= LONG_BLOCKS
                && source.layer() == servers.layer()) {
            late.add(source);
        }
    }
}
