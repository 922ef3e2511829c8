package granary.client;

import granary.protocol.genesis.NodeId;

/** What this client has seen of one disperser. */
final class Standing {
    private static final int MIN_WINDOW_BYTES = 64 << 10;
    private static final int MAX_WINDOW_BYTES = 3 << 20;
    private static final long MAX_PAUSE_MILLIS = 500;
    private static final long FORGOTTEN_MILLIS = 300_000;

    private static final long FIRST_BENCH_MILLIS = 8000;

    /** There is no hurry to go back, and a node that has just started is cold and has much to catch up on. */
    private static final long RESTART_BENCH_MILLIS = 45_000;

    /** More than one, since a liar may drop only a part of what it is given. */
    private static final int TRIALS_AFTER_FAILURE = 3;

    final NodeId node;

    private int offeredBytes;
    private int windowBytes = MAX_WINDOW_BYTES;
    private long pausedUntilMillis = LedgerClock.NEVER;
    private long busySinceMillis = LedgerClock.NEVER;
    private long dispersedMillis = LedgerClock.NEVER;
    private long answeredThroughMillis = LedgerClock.NEVER;
    private long struckMillis = LedgerClock.NEVER;
    private long passedOverMillis = LedgerClock.NEVER;
    private long servedThroughMillis = LedgerClock.NEVER;
    private long benchedUntilMillis = LedgerClock.NEVER;
    private long doubtedMillis = LedgerClock.NEVER;
    private int strikes;
    private int proofsOwed;
    private boolean left;

    Standing(NodeId node, boolean trusted) {
        this.node = node;
        proofsOwed = trusted ? 0 : 1;
    }

    /** Whether it may be offered more: it has not asked us to wait, and has answered enough of what it was offered. */
    boolean hasRoom(long nowMillis) {
        return nowMillis >= pausedUntilMillis && offeredBytes < windowBytes;
    }

    void offered(int bytes) {
        offeredBytes += bytes;
    }

    void withdrawn(int bytes) {
        offeredBytes -= bytes;
    }

    void dispersed(int bytes, long sentMillis, long nowMillis) {
        answeredThroughMillis = Math.max(answeredThroughMillis, sentMillis);
        windowBytes = Math.min(MAX_WINDOW_BYTES, windowBytes + bytes);
        busySinceMillis = LedgerClock.NEVER;
        dispersedMillis = nowMillis;
    }

    /** When the latest submission that it has dispersed was sent. */
    long answeredThroughMillis() {
        return answeredThroughMillis;
    }

    long dispersedMillis() {
        return dispersedMillis;
    }

    /** Returns since when it has been nothing but busy. */
    long busy(long waitMillis, long nowMillis) {
        if (busySinceMillis == LedgerClock.NEVER || nowMillis - pausedUntilMillis > Patience.MAX_MILLIS) {
            busySinceMillis = nowMillis;
        }
        windowBytes = Math.max(MIN_WINDOW_BYTES, windowBytes / 2);
        pausedUntilMillis = nowMillis + Math.clamp(waitMillis, 10, MAX_PAUSE_MILLIS);
        return busySinceMillis;
    }

    /** It is left until it passes its trials. Each strike doubles the wait for those, so a repeat offender costs little. */
    void strike(long nowMillis) {
        strikes = nowMillis - struckMillis > FORGOTTEN_MILLIS ? 1 : strikes + 1;
        struckMillis = nowMillis;
        busySinceMillis = LedgerClock.NEVER;
        left = true;
        bench(nowMillis);
    }

    void bench(long nowMillis) {
        doubtedMillis = nowMillis;
        proofsOwed = TRIALS_AFTER_FAILURE;
        benchedUntilMillis = nowMillis + (FIRST_BENCH_MILLIS << Math.clamp(strikes - 1L, 0, 3));
    }

    void reconnected(long nowMillis) {
        bench(nowMillis);
        benchedUntilMillis = Math.max(benchedUntilMillis, nowMillis + RESTART_BENCH_MILLIS);
    }

    /** It must prove itself again, though nothing is held against it. */
    void doubt(long nowMillis) {
        if (isTrusted()) {
            doubtedMillis = nowMillis;
            proofsOwed = 1;
        }
    }

    /** What was held against it may not have been its fault, so its trials need not wait. */
    void unbench() {
        strikes = 0;
        benchedUntilMillis = LedgerClock.NEVER;
    }

    /** It takes its usual place in the next search. */
    void pardon() {
        left = false;
    }

    long struckMillis() {
        return struckMillis;
    }

    /** The ledger went on without a parcel that it had taken, so its word on all that it took before its strike is worthless too. */
    void passedOver() {
        passedOverMillis = struckMillis;
    }

    long passedOverMillis() {
        return passedOverMillis;
    }

    /** A parcel that went to it alone was saved. Only a trial is one of several proofs; any other is all that we ask. */
    void served(long sentMillis, boolean trial) {
        if (sentMillis >= doubtedMillis && proofsOwed > 0) {
            proofsOwed = trial ? proofsOwed - 1 : 0;
            left &= proofsOwed > 0;
        }
    }

    /** A parcel that it called dispersed at that time was saved. */
    void servedThrough(long saidMillis) {
        servedThroughMillis = Math.max(servedThroughMillis, saidMillis);
    }

    long servedThroughMillis() {
        return servedThroughMillis;
    }

    boolean isTrusted() {
        return proofsOwed == 0;
    }

    boolean isLeft(long nowMillis) {
        return left && nowMillis - struckMillis <= FORGOTTEN_MILLIS;
    }

    boolean deservesTrial(long nowMillis) {
        return !isTrusted() && nowMillis >= benchedUntilMillis;
    }
}
