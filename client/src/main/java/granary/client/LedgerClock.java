package granary.client;

import granary.protocol.port.Clock;
import granary.protocol.state.Seal;
import granary.protocol.verify.Verified;

/**
 * How far the ledger has come, by the seals that this client has verified. It tells a transfer that was passed over
 * from one that waits with all others. It sets ledger time against the steady clock, so it works with a wrong wall clock.
 */
final class LedgerClock {
    static final long NEVER = Long.MIN_VALUE / 2;

    /** Even an idle ledger makes a block every second. */
    private static final long STALL_MILLIS = 1500;

    private static final long AGREEMENT_MILLIS = 1000;

    private final Clock clock;
    private long height = -1;
    private long sealedMillis = NEVER;
    private long heardMillis;
    private long resumedMillis = NEVER;

    /** Steady time less ledger time, for the seal that came quickest. */
    private long offsetMillis;

    LedgerClock(Clock clock) {
        this.clock = clock;
    }

    void observe(Verified<Seal> verified) {
        Seal seal = verified.value();
        if (seal.height() <= height) {
            return;
        }
        long now = clock.steadyMillis();
        long offset = now - seal.timeMillis();
        boolean first = height < 0;
        // The allowance lets the offset follow clocks that drift apart.
        offsetMillis = first ? offset : Math.min(offset, offsetMillis + Math.ceilDiv(now - heardMillis, 100));
        followClocksSetBack(seal, offset);
        if (!first && (seal.timeMillis() - sealedMillis) / (seal.height() - height) > STALL_MILLIS) {
            resumedMillis = seal.timeMillis() + offsetMillis;
        }
        height = seal.height();
        sealedMillis = seal.timeMillis();
        heardMillis = now;
    }

    long height() {
        return height;
    }

    /** The ledger time of the highest seal. */
    long sealedMillis() {
        return sealedMillis;
    }

    /** The steady time up to which the ledger has been seen. */
    long seenThroughMillis() {
        return height < 0 ? NEVER : sealedMillis + offsetMillis;
    }

    /** The steady time at which the ledger last went on after standing still. */
    long resumedMillis() {
        return resumedMillis;
    }

    /** False while ordering stands still, and also while all the executors that we hear from are far behind. */
    boolean isAdvancing() {
        return clock.steadyMillis() - seenThroughMillis() <= STALL_MILLIS;
    }

    long estimateMillis() {
        return ledgerMillisAt(clock.steadyMillis());
    }

    /** An estimate of the ledger's time at that steady time. */
    long ledgerMillisAt(long steadyMillis) {
        return height < 0 ? clock.wallMillis() - clock.steadyMillis() + steadyMillis : steadyMillis - offsetMillis;
    }

    /**
     * When orderers whose clocks ran ahead are set right, every later seal looks late, just as if executors lagged. Only
     * our wall clock can tell the two apart. It may be wrong too, so it is heeded only when a seal agrees with it.
     */
    private void followClocksSetBack(Seal seal, long offset) {
        long ageMillis = clock.wallMillis() - seal.timeMillis();
        if (Math.abs(ageMillis) <= AGREEMENT_MILLIS) {
            offsetMillis = Math.max(offsetMillis, offset - Math.max(0, ageMillis));
        }
    }
}
