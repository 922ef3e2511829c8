package granary.execution.chain;

import granary.protocol.chain.BlockHeader;
import granary.protocol.port.Clock;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;

/**
 * Keeps an executor from taking the orderers' word for the time. A block's time ends holds and transactions for good, so
 * a block that is dated in the future is not echoed until that time has nearly come.
 *
 * <p>The executor's own clock may be the wrong one. So it also echoes what more than f of its peers have echoed, since one
 * of those is honest and has made the same check. Their attestations would not do, because those may be waiting for this echo.
 */
final class TimeCheck {
    /**
     * A block that is dated further ahead of an executor's clock is not echoed, unless five peers have echoed it. This
     * is far more than honest clocks differ by, and so the most by which wrong ones can shorten a hold.
     */
    static final long MAX_AHEAD_MILLIS = 15_000;

    /**
     * An executor whose next block has waited this long for its time no longer says {@code ready}. A block may take
     * four seconds to reach a peer, and its echo as long to come here.
     */
    private static final long PEERS_WORD_MILLIS = 8000;

    /**
     * The most blocks that wait to be echoed one by one. Beyond this many, each new block takes the place of the last,
     * whose echo its own will include.
     */
    private static final int MAX_WAITING_BLOCKS = 1024;

    private final Clock clock;
    private final Deque<BlockHeader> waiting = new ArrayDeque<>();
    private long waitingSinceMillis;

    TimeCheck(Clock clock) {
        this.clock = clock;
    }

    boolean isDue(BlockHeader block) {
        return block.timeMillis() - MAX_AHEAD_MILLIS <= clock.wallMillis();
    }

    void add(BlockHeader logged) {
        if (waiting.isEmpty()) {
            waitingSinceMillis = clock.steadyMillis();
        } else if (waiting.size() == MAX_WAITING_BLOCKS) {
            waiting.removeLast();
        }
        waiting.add(logged);
    }

    /** Takes the highest block that is due, or is no higher than one that an honest peer has echoed. */
    Optional<BlockHeader> takeDue(long vouchedHeight) {
        BlockHeader due = null;
        while (!waiting.isEmpty() && (waiting.getFirst().height() <= vouchedHeight || isDue(waiting.getFirst()))) {
            due = waiting.removeFirst();
            waitingSinceMillis = clock.steadyMillis();
        }
        return Optional.ofNullable(due);
    }

    /** Whether the next block has waited for its time to come for longer than the peers' echoes can take. */
    boolean isHoldingUp() {
        return !waiting.isEmpty() && clock.steadyMillis() - waitingSinceMillis > PEERS_WORD_MILLIS;
    }

    void clear() {
        waiting.clear();
    }
}
