package granary.ordering;

import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import java.util.Arrays;

/**
 * How long a leader has, from when its block is due until that is notarized. It is what genesis says, unless the last turns
 * of more than f leaders took longer. Liars alone cannot bring that about, so then the network is slower than genesis
 * assumed, and the deadline follows it for as long as that lasts.
 */
final class ViewDeadline {
    private static final long MAX_MILLIS = 4000;

    private final long leastMillis;
    private final int faults;
    private final long[] lastTurnMillis;
    private long millis;

    ViewDeadline(Genesis genesis) {
        leastMillis = genesis.timing().viewDeadlineMillis();
        faults = genesis.ordering().faults();
        lastTurnMillis = new long[genesis.ordering().size()];
        millis = leastMillis;
    }

    /** @param tookMillis until the view ended in either way, which is longer than the deadline if that was missed */
    void onTurn(NodeId leader, long tookMillis) {
        lastTurnMillis[leader.index()] = tookMillis;
        long[] rising = Arrays.stream(lastTurnMillis).sorted().toArray();
        long honestMillis = rising[rising.length - 1 - faults];
        millis = Math.clamp(honestMillis + honestMillis / 4, leastMillis, MAX_MILLIS);
    }

    long millis() {
        return millis;
    }

    /** The delay bound that the deadline now allows for. */
    long delayMillis() {
        return millis / 3;
    }
}
