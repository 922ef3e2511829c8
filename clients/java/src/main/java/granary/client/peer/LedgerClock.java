package granary.client.peer;

import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Timing;
import granary.protocol.port.Clock;
import granary.protocol.state.Seal;
import granary.protocol.verify.Verified;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the ledger's height and estimates its time, from the seals that this client has verified. It measures ledger
 * time against the monotonic clock, so it works with a wrong wall clock.
 */
public final class LedgerClock {
    public static final long NEVER = Long.MIN_VALUE / 2;

    /** A seal this close to the client's wall clock counts as agreeing with it. */
    private static final long AGREEMENT_MILLIS = 1000;

    /**
     * For how long after the last seal the client's knowledge of ledger time counts as current. Even an idle ledger
     * seals a block each second.
     */
    private static final long CURRENT_MILLIS = 2500;

    /**
     * While blocks are slow, how far the wall clock may put the estimate of ledger time ahead of what the seals show.
     * From a block's proposal to its seal's arrival there are six messages, each of up to four seconds.
     */
    private static final long MAX_TRAVEL_MILLIS = 24_000;

    private final Clock clock;
    private long height = -1;
    private long sealedMillis = NEVER;
    private long presumedMillis = NEVER;
    private long heardMillis;

    /** Whether the blocks between the last two seals were quick, on average. */
    private boolean wereQuick;

    /** Whether the network seems slow. One slow stretch after a quick one is no sign of that, since any outage causes it. */
    private boolean slow;

    /** The steady clock's time minus ledger time, for the seal that arrived soonest after it was made. */
    private long offsetMillis;

    /** The same, without any allowance for clocks that drift or are set back. */
    private long leastOffsetMillis = Long.MAX_VALUE;

    private long lagMillis;

    private final OrderingProgress progress;
    private @Nullable Seal highest;

    public LedgerClock(Clock clock, Timing timing) {
        this.clock = clock;
        progress = new OrderingProgress(timing);
    }

    /** Forgets the seals so far if the opening block shows that retired keys made one up. */
    public void enter(Epoch epoch) {
        if (height >= epoch.start().height() || sealedMillis >= epoch.start().timeMillis()) {
            height = -1;
            sealedMillis = NEVER;
        }
    }

    void observe(Verified<Seal> verified) {
        Seal seal = verified.value();
        if (seal.height() <= height) {
            return;
        }
        long now = clock.steadyMillis();
        long offset = now - seal.timeMillis();
        boolean first = height < 0;
        // The offset may rise by 1% of the elapsed time, so that it follows clocks that drift apart.
        offsetMillis = first ? offset : Math.min(offset, offsetMillis + Math.ceilDiv(now - heardMillis, 100));
        followClocksSetBack(seal, offset);
        measureLag(seal, offset);
        if (!first) {
            progress.onSeal(Objects.requireNonNull(highest), seal, lagMillis, now);
            boolean quick = (seal.timeMillis() - sealedMillis) / (seal.height() - height) <= Timing.SLOW_BLOCK_MILLIS;
            slow = !quick && !wereQuick;
            wereQuick = quick;
        }
        highest = seal;
        height = seal.height();
        sealedMillis = seal.timeMillis();
        heardMillis = now;
        presumedMillis = NEVER;
    }

    public OrderingProgress progress() {
        return progress;
    }

    public long height() {
        return height;
    }

    /** Whether a new seal came lately. If not, the ledger may have stood still, or had its clocks set back. */
    public boolean isCurrent() {
        return height >= 0 && clock.steadyMillis() - heardMillis <= CURRENT_MILLIS;
    }

    /** Whether blocks are slow. That tells of the network as a whole, and not of this client's own link. */
    public boolean isSlow() {
        return slow;
    }

    /**
     * Returns by how much the highest seal took longer to come than the quickest one did. That is the time that its block
     * waited to be run, unless the only executor that was asked is slow or lies.
     */
    public long lagMillis() {
        return lagMillis;
    }

    /**
     * An executor has said that an id's window has closed. After an outage it can say so long before there is a seal, and until
     * then the ledger is taken to have reached the time that both of this client's clocks show.
     */
    public void onWordOfClosedWindow() {
        if (height >= 0 && !isCurrent()) {
            presumedMillis = Math.min(estimateMillis(), clock.wallMillis()) - AGREEMENT_MILLIS;
        }
    }

    /** Returns a time that the ledger has passed. It decides what is still worth sending, and never an outcome. */
    public long reachedMillis() {
        return Math.max(sealedMillis, presumedMillis);
    }

    /** Returns the ledger time of the highest seal. */
    public long sealedMillis() {
        return sealedMillis;
    }

    /**
     * Estimates the ledger's time now. Until there has been a seal, it returns the wall clock's. On a slow network even
     * the soonest seal is old when it arrives, and only the wall clock can tell how old.
     */
    public long estimateMillis() {
        if (height < 0) {
            return clock.wallMillis();
        }
        long bySealsMillis = clock.steadyMillis() - offsetMillis;
        return slow ? Math.clamp(clock.wallMillis(), bySealsMillis, bySealsMillis + MAX_TRAVEL_MILLIS) : bySealsMillis;
    }

    /** The allowance for drift would hide a lag that lasts for minutes, so it does not count if the wall clock shows the lag too. */
    private void measureLag(Seal seal, long offset) {
        leastOffsetMillis = Math.min(leastOffsetMillis, offset);
        long lastingMillis = Math.min(offset - leastOffsetMillis, clock.wallMillis() - seal.timeMillis());
        lagMillis = Math.max(offset - offsetMillis, lastingMillis);
    }

    /**
     * When orderers whose clocks ran ahead are set right, every later seal looks late, just as if executors lagged.
     * Only the local wall clock can tell the two apart. It may be wrong too, so it is used only when a seal agrees with
     * it.
     */
    private void followClocksSetBack(Seal seal, long offset) {
        long ageMillis = clock.wallMillis() - seal.timeMillis();
        if (Math.abs(ageMillis) <= AGREEMENT_MILLIS) {
            offsetMillis = Math.max(offsetMillis, offset - Math.max(0, ageMillis));
        }
    }
}
