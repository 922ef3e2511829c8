package granary.ordering.proposal;

import granary.protocol.genesis.Epoch;
import java.util.BitSet;

/**
 * Doubles the tick while the holders say that they work at half pace, as they do on crowded machines. A voter allows for that
 * once more than f say so, which liars cannot do alone. A leader waits for more than 2f, so that every voter allows for it.
 */
public final class HolderPace {
    private final long tickMillis;
    private final int faults;
    private final BitSet atHalfPace = new BitSet();

    public HolderPace(Epoch epoch) {
        tickMillis = epoch.timing().tickMillis();
        faults = epoch.storage().faults();
    }

    public void report(int holder, boolean isAtHalfPace) {
        atHalfPace.set(holder, isAtHalfPace);
    }

    boolean isHalvedForLeader() {
        return atHalfPace.cardinality() > 2 * faults;
    }

    boolean isHalvedForVoter() {
        return atHalfPace.cardinality() > faults;
    }

    long leaderTickMillis() {
        return isHalvedForLeader() ? 2 * tickMillis : tickMillis;
    }

    long voterTickMillis() {
        return isHalvedForVoter() ? 2 * tickMillis : tickMillis;
    }
}
