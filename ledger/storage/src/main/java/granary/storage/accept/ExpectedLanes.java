package granary.storage.accept;

import granary.protocol.genesis.Peer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Guesses which lanes will send a piece in a tick, so that a holder need not wait for the tick's deadline once they all
 * have. A member's own lane cuts in every second tick, so odd and even ticks are remembered apart. A wrong guess costs
 * either the wait for the deadline, or one more sync and acknowledgement in that tick.
 */
final class ExpectedLanes {
    /** A holder waits for a lane's piece, until the tick's deadline, if the lane sent one within this many ticks. */
    private static final int REMEMBERED_TICKS = 8;

    private final List<Map<Peer, Long>> lastTicksByParity = List.of(new HashMap<>(), new HashMap<>());
    private long currentTick = Long.MIN_VALUE;
    private int awaited;

    /** Returns whether this piece is the tick's last expected one. Each process that shares a lane is expected. */
    boolean completes(Peer sender, long tick) {
        Map<Peer, Long> lastTicks = lastTicksByParity.get(Math.floorMod(tick, 2));
        if (tick != currentTick) {
            currentTick = tick;
            lastTicks.values().removeIf(last -> last >= tick || last < tick - REMEMBERED_TICKS);
            awaited = lastTicks.size();
        }
        Long last = lastTicks.put(sender, tick);
        return last != null && last != tick && --awaited == 0;
    }
}
