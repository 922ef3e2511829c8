package granary.ordering;

import granary.protocol.chain.Block;
import granary.protocol.follow.ExecutionLag;
import granary.protocol.port.Clock;
import java.util.List;
import java.util.OptionalLong;

/**
 * When the next block is due, and what goes in it. The leader and its voters work this out alike, so a leader's timer
 * starts when there is something to wait for: an idle view cannot hide a dead leader from a certificate that arrives.
 */
final class Pace {
    /** A view costs all three layers far more than a certificate does, so under load they share one. */
    private static final long BUSY_MILLIS = 80;

    private static final long MIN_GATHER_MILLIS = 25;

    private static final long IDLE_MILLIS = 1000;

    /** Batches in a block that missed its own finalization need a descendant, even an empty one. */
    private static final long FOLLOW_UP_MILLIS = 200;

    /** The last line of back-pressure: storage turns clients away long before execution is this far behind. */
    private static final long MAX_LAG_BLOCKS = 256;

    private final Clock clock;
    private final Chain chain;
    private final Pool pool;
    private final ExecutionLag lag;
    private final Timeouts timeouts;
    private long lastBlockView;
    private long lastBlockMillis;
    private boolean lastBlockWasEmpty = true;

    Pace(Clock clock, Chain chain, Pool pool, ExecutionLag lag, Timeouts timeouts) {
        this.timeouts = timeouts;
        this.clock = clock;
        this.chain = chain;
        this.pool = pool;
        this.lag = lag;
        lastBlockMillis = clock.steadyMillis();
    }

    void onNotarized(Round round) {
        if (round.view > lastBlockView) {
            lastBlockView = round.view;
            lastBlockMillis = Math.min(round.proposedMillis, clock.steadyMillis());
            lastBlockWasEmpty = round.proposal != null
                    && round.proposal.block().certificates().isEmpty();
        }
    }

    long dueFromUs(Ancestry.Known tip) {
        return dueMillis(tip, waitingSince(tip, MAX_LAG_BLOCKS), pool.expectsMore(tip) ? gatherMillis() : 0);
    }

    /** We may have certificates that the leader is still waiting for, so it is always allowed the time to gather. */
    long dueFromPeer(Ancestry tip) {
        return tip instanceof Ancestry.Known known
                ? dueMillis(known, owedSince(known), gatherMillis())
                : lastBlockMillis + IDLE_MILLIS;
    }

    /** Since when a leader has owed us a block with batches. We excuse it early: it may see more lag than we do. */
    OptionalLong owedSince(Ancestry.Known tip) {
        return waitingSince(tip, MAX_LAG_BLOCKS / 2);
    }

    Block nextBlock(Ancestry.Known tip, long view) {
        long timeMillis = blockMillis(tip);
        boolean lagging = lag.ofSealQuorum(chain.head().height()) > MAX_LAG_BLOCKS;
        return Block.after(tip.parent(), view, timeMillis, lagging ? List.of() : pool.select(tip, view, timeMillis));
    }

    private long dueMillis(Ancestry.Known tip, OptionalLong waitingSince, long gatherMillis) {
        long dueMillis = lastBlockMillis + (tip.batches().isEmpty() ? IDLE_MILLIS : FOLLOW_UP_MILLIS);
        if (waitingSince.isEmpty()) {
            return dueMillis;
        }
        // No certificate waits out more than one interval, so a leader that leaves it out delays it by very little.
        long sinceMillis = waitingSince.getAsLong();
        long pacedMillis = lastBlockWasEmpty
                ? sinceMillis
                : Math.clamp(lastBlockMillis + BUSY_MILLIS, sinceMillis + gatherMillis, sinceMillis + BUSY_MILLIS);
        return Math.min(dueMillis, pacedMillis);
    }

    /** Dispersers cut on one beat, so when a certificate has come the others are about to: on slow machines, less soon. */
    private long gatherMillis() {
        return Math.clamp(3 * timeouts.typicalMillis(), MIN_GATHER_MILLIS, BUSY_MILLIS);
    }

    private OptionalLong waitingSince(Ancestry.Known tip, long maxLagBlocks) {
        return lag.ofSealQuorum(chain.head().height()) > maxLagBlocks
                ? OptionalLong.empty()
                : pool.waitingSince(tip, blockMillis(tip));
    }

    private long blockMillis(Ancestry.Known tip) {
        return Math.max(clock.wallMillis(), tip.parent().timeMillis() + 1);
    }
}
