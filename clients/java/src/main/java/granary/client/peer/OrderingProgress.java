package granary.client.peer;

import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerkleTree;
import granary.protocol.genesis.Timing;
import granary.protocol.state.Seal;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Tells from the seals alone whether the ledger has gone on without a parcel. It keeps the <b>reach</b>: the time up to which
 * a working disperser's parcels should have run. The reach trails the newest sealed block by an allowance, so it stands still
 * while ordering or execution does. It then catches up no faster than a backlog drains.
 */
public final class OrderingProgress {
    private static final Hash NO_RESULTS = new MerkleTree(List.of()).root();

    /** A promptly sealed block that has results, or came on time, moves the reach by this percentage of a tick. A backlog drains at least as fast. */
    private static final int PROMPT_PERCENT = 150;

    /** Other blocks, and all while the ledger is late, move the reach by this percentage of the time between them. */
    private static final int DOUBTFUL_PERCENT = 50;

    /** While the ledger is strained, every block moves the reach by only this percentage of that time. Copies would make it later. */
    private static final int STRAINED_PERCENT = 25;

    /** For how long after a quorum has confirmed that seals lag, one executor's late seals are taken at face value. */
    private static final long LAG_BELIEVED_MILLIS = 5000;

    /** After a lesser lag, blocks count in full again from this many prompt ones in a row. */
    private static final int PROMPT_AGAIN = 2;

    /** A backlog of over a deadline has this many blocks with results in which to drain, unless the ledger is strained. */
    private static final int BLOCKS_TO_DRAIN = 3;

    /** So many prompt blocks in a row, with no failed view, show that no leader is holding the ledger up. */
    private static final int REGULAR_BLOCKS = 11;

    private final Timing timing;

    /** When the latest few seals with results were due, oldest first, if execution had room for those blocks. */
    private final Deque<Long> lastWork = new ArrayDeque<>();

    private long quorumSinceMillis = Long.MAX_VALUE;
    private long overloadConfirmedMillis = LedgerClock.NEVER;
    private long lagConfirmedMillis = LedgerClock.NEVER;
    private long stumbledMillis = LedgerClock.NEVER;
    private long workDueMillis = LedgerClock.NEVER;
    private long reachMillis = LedgerClock.NEVER;

    /** When the newest seal would have come, had its block waited for nothing. */
    private long dueMillis = LedgerClock.NEVER;

    private long heardMillis = LedgerClock.NEVER;
    private long workHeardMillis = LedgerClock.NEVER;
    private boolean lastWorked;
    private boolean wasIdle;
    private boolean hadRoom;
    private boolean crowded;
    private int blocksOfBacklog;
    private long promptInARow;
    private long workLagMillis;
    private long queueMillis;
    private long resumedMillis = LedgerClock.NEVER;

    /** From this time on, the lack of a new seal means that the ledger has nothing to do. */
    private long idleFromMillis = LedgerClock.NEVER;

    OrderingProgress(Timing timing) {
        this.timing = timing;
    }

    /** @param lagMillis how much longer this seal took to come than the quickest one did */
    void onSeal(Seal previous, Seal seal, long lagMillis, long nowMillis) {
        long elapsedMillis = Math.max(0, nowMillis - lagMillis - dueMillis);
        dueMillis += elapsedMillis;
        if (isIdle(nowMillis)) {
            reachMillis = Math.max(reachMillis, dueMillis - allowanceMillis());
        }
        long blocks = seal.height() - previous.height();
        long views = seal.finalization().view() - previous.finalization().view();
        boolean worked = !seal.attestation().resultsRoot().equals(NO_RESULTS)
                || !seal.state().registerRoot().equals(previous.state().registerRoot());
        boolean prompt = !isTrulyLate(lagMillis, nowMillis);
        if (nowMillis - heardMillis > 2 * timing.receiptDeadlineMillis()) {
            resumedMillis = nowMillis;
        }
        heardMillis = nowMillis;
        // Back-pressure may have kept batches out of the blocks that were made while execution stood still or had work.
        boolean heldBack = !prompt && dueMillis < (worked ? resumedMillis : Math.max(resumedMillis, workHeardMillis));
        if (worked) {
            workHeardMillis = nowMillis;
            workDueMillis = dueMillis;
            workLagMillis = prompt ? 0 : lagMillis;
        }
        queueMillis = !prompt && (worked || heldBack) ? lagMillis : 0;
        long ticksMillis = blocks * timing.tickMillis();
        boolean onTime = elapsedMillis <= ticksMillis + timing.tickMillis() / 4;
        // One empty block follows the last work. More that come late are the mark of stalling leaders.
        boolean mayBeLast = !worked && !heldBack && (onTime || lastWorked || isIdle(nowMillis));
        wasIdle = !worked && prompt && views == blocks && elapsedMillis > blocks * longestBusyGapMillis();
        idleFromMillis = wasIdle ? nowMillis : mayBeLast ? nowMillis + longestBusyGapMillis() : Long.MAX_VALUE;
        // A block with results is always followed promptly by another.
        boolean wasDue = blocks == 1 && !previous.attestation().resultsRoot().equals(NO_RESULTS);
        if (views > blocks
                || (wasDue
                        && seal.timeMillis() - previous.timeMillis()
                                > 2 * timing.tickMillis() + 2 * timing.delayMillis())) {
            stumbledMillis = nowMillis;
        }
        lastWorked = worked;
        promptInARow = prompt && views == blocks ? promptInARow + 1 : 0;
        // Execution has room again, so whatever waits now is not waiting for that.
        boolean hasRoom = prompt || lagMillis <= timing.receiptDeadlineMillis() / 2;
        if (hasRoom && hadRoom) {
            overloadConfirmedMillis = LedgerClock.NEVER;
        }
        hadRoom = hasRoom;
        if (!hasRoom) {
            lastWork.clear();
        } else if (worked && !heldBack) {
            lastWork.add(dueMillis);
            if (lastWork.size() > BLOCKS_TO_DRAIN) {
                lastWork.remove();
            }
        }
        boolean isSound = !isStrained(nowMillis) && (!isLedgerLate(nowMillis) || promptInARow >= PROMPT_AGAIN);
        if (!heldBack) {
            long stepMillis = isSound && (worked || onTime)
                    ? ticksMillis * PROMPT_PERCENT / 100
                    : Math.min(elapsedMillis, 4 * ticksMillis)
                            * (isStrained(nowMillis) ? STRAINED_PERCENT : DOUBTFUL_PERCENT)
                            / 100;
            reachMillis = Math.max(reachMillis, Math.min(reachMillis + stepMillis, dueMillis - allowanceMillis()));
            limitBacklog(worked, nowMillis);
        }
    }

    /** A quorum of executors, so an honest one too, has been sending every seal since that time. It may lie in the far future. */
    public void onQuorumWatching(long sinceMillis) {
        quorumSinceMillis = sinceMillis;
    }

    /** Says whether the processors of the client's own machine are all busy. */
    public void setCrowded(boolean crowded) {
        this.crowded = crowded;
    }

    /** Whether the ledger is late for a lack of capacity: seals have lagged by a whole deadline and are not prompt again, or it is short of processors. */
    public boolean isStrained(long nowMillis) {
        return isOverloaded(nowMillis) || isShortOfProcessors(nowMillis);
    }

    /** Whether the ledger is troubled or has fallen silent while the client's own machine is crowded, which suggests that it shares that with the nodes. */
    public boolean isShortOfProcessors(long nowMillis) {
        return crowded && (isTroubled(nowMillis) || (!wasIdle && nowMillis - heardMillis > longestBusyGapMillis()));
    }

    /** Whether seals have lately lagged, a view has failed, or a block has come late. */
    public boolean isTroubled(long nowMillis) {
        return isLedgerLate(nowMillis) || nowMillis - stumbledMillis < LAG_BELIEVED_MILLIS;
    }

    /** Whether a sealed block has results, and was made so late that it could have held what was sent at that time. */
    public boolean hasWorkedPast(long sentMillis) {
        return workDueMillis - sentMillis >= allowanceMillis() - 2 * timing.tickMillis();
    }

    /**
     * Whether the last few blocks with results could each have held what was sent at that time, and brought nothing from its disperser.
     * A backlog would have begun to drain. On a crowded machine a needless copy costs too much to go by that.
     */
    public boolean hasWorkedWithout(long sentMillis, long deliveredMillis, long nowMillis) {
        return lastWork.size() == BLOCKS_TO_DRAIN
                && !crowded
                && !isStrained(nowMillis)
                && lastWork.element() - sentMillis >= allowanceMillis() - 2 * timing.tickMillis()
                && lastWork.element() > deliveredMillis;
    }

    /** Whether the latest blocks were all prompt, with no failed view among them. */
    public boolean isRegular() {
        return promptInARow >= REGULAR_BLOCKS;
    }

    /** How long the newest sealed block waited for execution. The seal of an idle ledger may be old without having waited. */
    public long queueMillis() {
        return queueMillis;
    }

    /** Nothing that was sent before this time is still waiting, so there is no older backlog to allow for. */
    public void onOldestWaiting(long sentMillis) {
        reachMillis = Math.max(reachMillis, Math.min(sentMillis, dueMillis) - allowanceMillis());
    }

    /** Whether the ledger has gone on without what was sent at that time, or has been idle when it should have run it. */
    public boolean hasPassed(long sentMillis, long nowMillis) {
        return reachMillis >= sentMillis
                || (isIdle(nowMillis) && nowMillis - sentMillis >= allowanceMillis() + timing.tickMillis());
    }

    /** Liars can keep a backlog from draining. Unless the ledger is strained, the own lane is then the quicker way. */
    private void limitBacklog(boolean worked, long nowMillis) {
        long leastMillis = dueMillis - allowanceMillis() - timing.receiptDeadlineMillis();
        if (reachMillis > leastMillis + timing.tickMillis() || isStrained(nowMillis)) {
            blocksOfBacklog = 0;
        } else if (worked && ++blocksOfBacklog >= BLOCKS_TO_DRAIN) {
            reachMillis = dueMillis - allowanceMillis();
        }
    }

    /** On a crowded machine a silence may be a stall, so only a block that has waited for work shows that there is none. */
    private boolean isIdle(long nowMillis) {
        return nowMillis >= idleFromMillis && (wasIdle || !crowded);
    }

    private boolean isLedgerLate(long nowMillis) {
        return nowMillis - lagConfirmedMillis < LAG_BELIEVED_MILLIS;
    }

    private boolean isOverloaded(long nowMillis) {
        return nowMillis - overloadConfirmedMillis < LAG_BELIEVED_MILLIS;
    }

    /** One executor can hold seals back, so a lag counts only if one has lately been seen while a quorum was watching. */
    private boolean isTrulyLate(long lagMillis, long nowMillis) {
        boolean late = lagMillis > timing.tickMillis() + 2 * timing.delayMillis();
        if (late && quorumSinceMillis <= nowMillis - 2 * timing.delayMillis()) {
            lagConfirmedMillis = nowMillis;
            overloadConfirmedMillis = lagMillis > timing.receiptDeadlineMillis() ? nowMillis : overloadConfirmedMillis;
        }
        return late && isLedgerLate(nowMillis);
    }

    /** The rest of the receipt deadline is for the wait for the next seal, and for asking other executors. */
    private long allowanceMillis() {
        return timing.receiptDeadlineMillis() - timing.tickMillis() - 2 * timing.delayMillis();
    }

    /** While batches wait, the next block follows within a tick at half pace and a view's deadline, unless all is slow. */
    private long longestBusyGapMillis() {
        return 2 * timing.tickMillis() + 4 * timing.delayMillis() + 2 * workLagMillis;
    }
}
