package granary.client.submit;

import granary.client.peer.LedgerClock;
import granary.protocol.genesis.Timing;
import granary.protocol.state.BlockRecord;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides when parcels go to the member's disperser. The disperser <b>reports</b> each parcel once it is ordered, and the receipts
 * show later whether that was true. A reported parcel that is late is the ledger's fault, and the client stays. The bound on the
 * wait still needs a copy of it in the own lane, unless the executors are known to be overloaded, when there is no bound.
 *
 * <p>Once a parcel is late without a report, new ones go straight to the own lane, and are dispersed once and not twice. The
 * client returns when the disperser has caught up, or receipts are prompt again, unless the disperser is to <b>blame</b>: a
 * report was false, or the own lane did what the shortcut had not, while the ledger kept up.
 *
 * <p>The own lane can fail too, and then something is always late. So while parcels are late there, the disperser is given a
 * <b>trial</b> at intervals: it gets the new parcels until one of those is late. If the own lane is only slow,
 * the disperser must first pass a <b>probe</b> of one parcel, so a trial that fails wastes little.
 *
 * <p>A parcel that is stuck in the own lane is handed to the disperser too once a later one has overtaken it that way. A
 * ledger that is slow or stalled is not sent its backlog twice.
 */
final class ShortcutChoice {
    /**
     * How long the client avoids a disperser that is to blame, and how long nothing must have been late before it returns
     * to its own executor. This is long because each return to a node that still fails costs one deadline.
     */
    private static final long SHORTCUT_RETRY_MILLIS = 30_000;

    /** For how many receipt deadlines nothing must have been late before the client returns to a blameless disperser. */
    private static final int LEAST_QUIET_DEADLINES = 2;

    /** That number doubles, up to this, each time that a parcel is late within a trial's interval of the return. */
    private static final int MOST_QUIET_DEADLINES = 8;

    /**
     * How often the disperser is given a trial while parcels are late in the own lane, and how often it may be handed a
     * parcel that was overtaken. An own lane that saves nothing for this long has failed.
     */
    private static final long TRIAL_INTERVAL_MILLIS = 10_000;

    /** How long the reports of a disperser count for nothing once one has proved false. */
    private static final long DISBELIEF_MILLIS = 600_000;

    /** On a crowded machine, a disperser has this many receipt deadlines for a parcel, or for its next report. */
    private static final int CROWDED_DEADLINES = 3;

    /** The longest that a parcel waits for a disperser on a crowded machine, however steadily that reports older ones. */
    private static final long MAX_PATIENCE_MILLIS = 10_000;

    private final LedgerClock ledger;
    private final Timing timing;
    private long anyLateMillis = LedgerClock.NEVER;

    /** When a parcel was last late without a report, in either lane. */
    private long lateMillis = LedgerClock.NEVER;

    /** When a parcel by the shortcut last missed its first deadline without a report. */
    private long shortcutLateMillis = LedgerClock.NEVER;

    /** When the client went back to a disperser that had caught up, if it has not left again. */
    private long returnedMillis = Long.MAX_VALUE;

    private long falseReportMillis = LedgerClock.NEVER;
    private long overloadedMillis = LedgerClock.NEVER;
    private long newestReported = -1;
    private long newestReportMillis = LedgerClock.NEVER;
    private long quietMillis;
    private long blamedMillis = LedgerClock.NEVER;
    private long congestedMillis = LedgerClock.NEVER;
    private long ownLaneLateMillis = LedgerClock.NEVER;
    private long ownLaneSavedMillis = LedgerClock.NEVER;
    private long nextTrialMillis;
    private long stalledHeight = Long.MIN_VALUE;
    private boolean onTrial;
    private boolean probeDue;
    private long probe = -1;
    private long newestByShortcut = -1;

    /** The newest parcel that the disperser was handed and of which something has been saved. */
    private long newestSavedParcel = -1;

    /** The time of the first block to run a parcel that was launched in the own lane after all those by the shortcut. */
    private long overtakingBlockMillis = Long.MAX_VALUE;

    ShortcutChoice(Timing timing, LedgerClock ledger) {
        this.timing = timing;
        this.ledger = ledger;
    }

    boolean isCalm(long nowMillis) {
        return nowMillis - anyLateMillis >= SHORTCUT_RETRY_MILLIS;
    }

    /** Decides whether a parcel that is being launched takes the shortcut. */
    void route(Parcel parcel, long nowMillis) {
        if (newestReported >= newestByShortcut && nowMillis - shortcutLateMillis >= quietMillis) {
            returnedMillis = Math.min(returnedMillis, shortcutLateMillis + quietMillis);
        }
        parcel.byShortcut = probeDue || onTrial || isTrusted(nowMillis);
        if (parcel.byShortcut) {
            probe = probeDue ? parcel.number : -1;
            probeDue = false;
            newestByShortcut = parcel.number;
            overtakingBlockMillis = Long.MAX_VALUE;
        }
    }

    /** @param parcel null if it has all its answers already */
    void onReported(long number, @Nullable Parcel parcel, long height, long nowMillis) {
        if (nowMillis - falseReportMillis >= DISBELIEF_MILLIS) {
            if (Math.min(number, newestByShortcut) > newestReported) {
                newestReported = Math.min(number, newestByShortcut);
                newestReportMillis = nowMillis;
            }
            if (parcel != null && parcel.byShortcut && parcel.reportedHeight == 0) {
                parcel.reportedHeight = height;
                parcel.reportedMillis = nowMillis;
            }
        }
    }

    /** Until an honest executor has a new seal, every parcel will be late and be copied. The own lane sends each only once. */
    void onStall() {
        stalledHeight = ledger.height();
    }

    /** At that time a seal came later than the bound allows for, although an honest executor was sending its seals. */
    void onOverload(long atMillis) {
        overloadedMillis = atMillis;
    }

    /**
     * Whether an overdue parcel is most likely in the queue of overloaded executors, which a copy would only lengthen.
     */
    boolean awaitsExecution(Parcel parcel, long nowMillis) {
        return isReported(parcel, nowMillis)
                && nowMillis - overloadedMillis < SendWindow.WIDENING_MILLIS
                && !hasWaitedInVain(parcel, nowMillis);
    }

    /**
     * Whether a client on a crowded machine leaves an overdue parcel with the disperser. The likely cause is then a lack of
     * processors, which copies and own lanes would only worsen. It waits for as long as the disperser is working towards the parcel, or has reported it.
     */
    boolean bearsWith(Parcel parcel, long nowMillis) {
        if (!parcel.byShortcut || parcel.inOwnLane || nowMillis - parcel.launchedMillis >= MAX_PATIENCE_MILLIS) {
            return false;
        }
        anyLateMillis = nowMillis;
        long sinceMillis = parcel.number > newestReported
                ? Math.max(parcel.launchedMillis, newestReportMillis)
                : parcel.launchedMillis;
        return nowMillis - sinceMillis < CROWDED_DEADLINES * timing.receiptDeadlineMillis()
                || (isReported(parcel, nowMillis) && ledger.height() < parcel.reportedHeight);
    }

    /** Notes that a parcel's deadline has come, before it is marked as late. Returns whether a trial begins. */
    boolean onOverdue(Parcel parcel, long nowMillis) {
        anyLateMillis = nowMillis;
        if (isReported(parcel, nowMillis) && !hasWaitedInVain(parcel, nowMillis)) {
            return false;
        }
        // A shortcut that fails as soon as the client has returned to it is the same trouble, and restarts no interval.
        if (nowMillis - lateMillis >= 2 * SHORTCUT_RETRY_MILLIS) {
            nextTrialMillis = nowMillis + TRIAL_INTERVAL_MILLIS;
        }
        boolean shortcutFailed =
                parcel.byShortcut && (parcel.lateLedgerMillis == Long.MAX_VALUE || parcel.reportedHeight > 0);
        chooseQuietTime(
                nowMillis - Math.min(lateMillis + quietMillis, shortcutFailed ? returnedMillis : Long.MAX_VALUE));
        lateMillis = nowMillis;
        if (shortcutFailed) {
            shortcutLateMillis = nowMillis;
            returnedMillis = Long.MAX_VALUE;
            onTrial = false;
            return false;
        }
        ownLaneLateMillis = nowMillis;
        if (nowMillis < nextTrialMillis) {
            return false;
        }
        nextTrialMillis = nowMillis + TRIAL_INTERVAL_MILLIS;
        probeDue = ownLaneSaves(nowMillis) && nowMillis - congestedMillis >= TRIAL_INTERVAL_MILLIS;
        onTrial |= !ownLaneSaves(nowMillis);
        return !ownLaneSaves(nowMillis);
    }

    /**
     * The shortcut draws on the spare, and so is the first to be late when an overload begins. That is nobody's fault, and a
     * probe would only wait for the spare too.
     */
    void onCongestion(long nowMillis) {
        congestedMillis = nowMillis;
        blamedMillis = LedgerClock.NEVER;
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

    /** One of the parcel's transactions ran in that block. It still counts as open. */
    void saved(Parcel parcel, BlockRecord block, long nowMillis) {
        if (parcel.reportedHeight > 0 && contradictsReport(parcel, block)) {
            falseReportMillis = nowMillis;
        }
        long blockMillis = block.timeMillis();
        parcel.lastBlockMillis = Math.max(parcel.lastBlockMillis, blockMillis);
        if (parcel.handedMillis != LedgerClock.NEVER) {
            newestSavedParcel = Math.max(newestSavedParcel, parcel.number);
            if (parcel.byShortcut && parcel.openCount() == 1) {
                onTrial |= parcel.number == probe && !parcel.late;
                blamedMillis = wasSavedByItsCopy(parcel) ? nowMillis : blamedMillis;
            }
        } else if (parcel.isLaunched()) {
            ownLaneSavedMillis = nowMillis;
            if (parcel.number > newestByShortcut) {
                overtakingBlockMillis = Math.min(overtakingBlockMillis, blockMillis);
            }
        }
    }

    /** Whether to hand the disperser an overdue parcel. It gets each at most once in an interval. */
    boolean isOvertaken(Parcel parcel, long nowMillis) {
        return parcel.inOwnLane
                && parcel.number < newestSavedParcel
                && nowMillis - parcel.handedMillis >= TRIAL_INTERVAL_MILLIS
                && (!ownLaneSaves(nowMillis) || nowMillis - parcel.launchedMillis >= TRIAL_INTERVAL_MILLIS);
    }

    boolean isTrusted(long nowMillis) {
        return ledger.height() > stalledHeight
                && (nowMillis >= returnedMillis || nowMillis - lateMillis >= quietMillis)
                && nowMillis - Math.max(blamedMillis, falseReportMillis) >= SHORTCUT_RETRY_MILLIS;
    }

    /** A report names the block that completed the parcel. A lower one is no lie if the parcel had been sent or copied before. */
    private boolean contradictsReport(Parcel parcel, BlockRecord block) {
        boolean ranAfterItsCopy = parcel.reportedMillis < parcel.launchedMillis + timing.receiptDeadlineMillis()
                && block.timeMillis() >= Math.max(parcel.lateLedgerMillis, parcel.lastBlockMillis);
        return block.height() > parcel.reportedHeight
                || (block.height() < parcel.reportedHeight && parcel.openCount() == 1 && ranAfterItsCopy);
    }

    private boolean isReported(Parcel parcel, long nowMillis) {
        return parcel.reportedHeight > 0 && nowMillis - falseReportMillis >= DISBELIEF_MILLIS;
    }

    /**
     * Whether seals have passed the block that the report names, or should have by now. That counts only from the
     * second deadline, since the parcel's executor may be behind the one that sent the highest seal.
     */
    private boolean hasWaitedInVain(Parcel parcel, long nowMillis) {
        return parcel.late
                && (ledger.height() >= parcel.reportedHeight
                        || nowMillis - parcel.reportedMillis > ledger.lagMillis() + 2 * timing.receiptDeadlineMillis());
    }

    private boolean ownLaneSaves(long nowMillis) {
        return nowMillis - ownLaneSavedMillis < TRIAL_INTERVAL_MILLIS;
    }

    private void chooseQuietTime(long sinceReturnMillis) {
        long deadlineMillis = timing.receiptDeadlineMillis();
        if (sinceReturnMillis >= TRIAL_INTERVAL_MILLIS) {
            quietMillis = LEAST_QUIET_DEADLINES * deadlineMillis;
        } else if (sinceReturnMillis >= 0) {
            quietMillis = Math.min(2 * quietMillis, MOST_QUIET_DEADLINES * deadlineMillis);
        }
    }

    /**
     * A receipt does not say which copy ran. But a ledger that stalls for so long that even the last parcel by the shortcut
     * is late makes the own lane late too, and a shorter stall lets nothing overtake.
     */
    private boolean wasSavedByItsCopy(Parcel parcel) {
        boolean ledgerKeptUp =
                ownLaneLateMillis < parcel.launchedMillis && ledger.lagMillis() <= timing.viewDeadlineMillis();
        return parcel.late
                && ledgerKeptUp
                && parcel.lastBlockMillis >= parcel.lateLedgerMillis
                && (parcel.number == newestByShortcut || parcel.lastBlockMillis > overtakingBlockMillis);
    }
}
