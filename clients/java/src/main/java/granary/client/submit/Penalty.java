package granary.client.submit;

import granary.client.peer.LedgerClock;

/**
 * The time for which a disperser, or the whole shortcut, is not used after a failure. Each return may cost the member a deadline, and
 * each member that stays away costs the ledger batches. So the time depends on how surely the fault was not the ledger's.
 */
final class Penalty {
    /** The penalty for a proven failure, and the longest. */
    static final long LONGEST_MILLIS = 30_000;

    /** An unproven penalty is this many times as long as the last, if the failure recurs soon after that. */
    private static final int GROWTH = 4;

    /** The likeliest reason why a parcel was not ordered in time. */
    enum Cause {
        /** The ledger was in good order. */
        DISPERSER,
        /** The ledger had lately been slow or had failed a view. The penalty ends with that trouble. */
        TROUBLED_LEDGER,
        /** The client's machine is crowded too. Own lanes would make that worse, so the penalty stays short. */
        CROWDED_MACHINE,
        /** Some of the transactions could not run. */
        INVALID_PARCEL,
        /** The client's own link cannot bring results as fast as the shortcut takes transfers. */
        FULL_LINK
    }

    private final long leastMillis;
    private long sinceMillis = LedgerClock.NEVER;
    private long untilMillis = LedgerClock.NEVER;
    private long unprovenMillis;
    private Cause cause = Cause.DISPERSER;

    Penalty(long leastMillis) {
        this.leastMillis = leastMillis;
    }

    void impose(Cause why, long nowMillis) {
        boolean grows = why != Cause.CROWDED_MACHINE && isRecent(nowMillis);
        unprovenMillis = grows ? Math.min(GROWTH * unprovenMillis, LONGEST_MILLIS) : leastMillis;
        cause = why;
        sinceMillis = nowMillis;
        untilMillis = nowMillis + (why == Cause.DISPERSER ? LONGEST_MILLIS : unprovenMillis);
    }

    long sinceMillis() {
        return sinceMillis;
    }

    long untilMillis() {
        return untilMillis;
    }

    /** Whether it is in force, or ended so lately that another failure is a recurrence. */
    boolean isRecent(long nowMillis) {
        return nowMillis - untilMillis < LONGEST_MILLIS;
    }

    /** The fault may have been the ledger's after all. */
    void doubt() {
        endBy(sinceMillis + unprovenMillis);
    }

    void onLedgerInOrder(long nowMillis) {
        if (cause == Cause.TROUBLED_LEDGER) {
            endBy(nowMillis);
        }
    }

    /** Whatever the cause was, the member now does more harm by staying away. */
    void onCrowdedMachine() {
        if (cause != Cause.FULL_LINK) {
            endBy(sinceMillis + leastMillis);
        }
    }

    void endBy(long millis) {
        untilMillis = Math.min(untilMillis, millis);
    }
}
