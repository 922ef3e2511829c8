package granary.client.submit;

import granary.client.peer.LedgerClock;
import java.util.Comparator;
import java.util.List;

/**
 * Decides when parcels go to the member's disperser, by the client's own clock and receipts alone. A late parcel takes
 * the client off the shortcut until nothing has been late for a while. But the own lane can fail too, and then
 * something is always late. So while parcels are late there, the disperser is given a <b>trial</b> at intervals: it gets
 * the new parcels until one of those is late.
 *
 * <p>A parcel that waits in the own lane is handed to the disperser too once a later one has overtaken it that way. A
 * ledger that is slow or stalled lets nothing overtake, and so is not sent its backlog twice.
 */
final class ShortcutChoice {
    /**
     * How long nothing must have been late before the client returns to its disperser. This is long because each return
     * to a shortcut that is still broken delays the next parcels by one deadline.
     */
    private static final long SHORTCUT_RETRY_MILLIS = 30_000;

    /**
     * How often the disperser is given a trial while parcels are late in the own lane, and how often it may be handed a
     * parcel that was overtaken. A trial that fails has one deadline's parcels dispersed twice, which is a small share
     * of this time's.
     */
    private static final long TRIAL_INTERVAL_MILLIS = 10_000;

    private long lateMillis = LedgerClock.NEVER;
    private long nextTrialMillis;
    private boolean onTrial;

    /** The newest parcel that the disperser was handed and of which something has been saved. */
    private long newestSavedParcel = -1;

    boolean isCalm(long nowMillis) {
        return nowMillis - lateMillis >= SHORTCUT_RETRY_MILLIS;
    }

    boolean isInUse(long nowMillis) {
        return onTrial || isCalm(nowMillis);
    }

    /** Notes that a parcel's deadline has come, before it is marked as late. Returns whether a trial begins. */
    boolean onOverdue(Parcel parcel, long nowMillis) {
        // A shortcut that fails as soon as the client has returned to it is the same trouble, and restarts no interval.
        if (nowMillis - lateMillis >= 2 * SHORTCUT_RETRY_MILLIS) {
            nextTrialMillis = nowMillis + TRIAL_INTERVAL_MILLIS;
        }
        lateMillis = nowMillis;
        if (parcel.byShortcut && !parcel.late) {
            onTrial = false;
            return false;
        }
        if (nowMillis < nextTrialMillis) {
            return false;
        }
        nextTrialMillis = nowMillis + TRIAL_INTERVAL_MILLIS;
        onTrial = true;
        return true;
    }

    /**
     * A trial cannot count on new parcels, since the send window may be full. It takes the newest open parcel, which can
     * overtake all the others. Trials take turns, so a parcel that nobody can save does not bar the way.
     */
    Parcel chooseForTrial(List<Parcel> launched, long nowMillis) {
        Parcel chosen = launched.stream()
                .min(Comparator.<Parcel>comparingLong(parcel -> parcel.triedMillis)
                        .thenComparingLong(parcel -> -parcel.number))
                .orElseThrow();
        chosen.triedMillis = nowMillis;
        return chosen;
    }

    void saved(Parcel parcel) {
        if (parcel.handedMillis != LedgerClock.NEVER) {
            newestSavedParcel = Math.max(newestSavedParcel, parcel.number);
        }
    }

    /** Whether to hand the disperser an overdue parcel. It gets each at most once in an interval. */
    boolean isOvertaken(Parcel parcel, long nowMillis) {
        return parcel.inOwnLane
                && parcel.number < newestSavedParcel
                && nowMillis - parcel.handedMillis >= TRIAL_INTERVAL_MILLIS;
    }
}
