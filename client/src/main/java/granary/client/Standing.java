package granary.client;

import granary.protocol.genesis.NodeId;

/** What this client has seen of one disperser. */
final class Standing {
    private static final int MIN_WINDOW_BYTES = 64 << 10;
    private static final int MAX_WINDOW_BYTES = 2 << 20;
    private static final long MAX_PAUSE_MILLIS = 500;
    private static final long FIRST_BENCH_MILLIS = 2000;
    private static final long FORGOTTEN_MILLIS = 300_000;

    final NodeId node;

    private int offeredBytes;
    private int windowBytes = MAX_WINDOW_BYTES;
    private long pausedUntilMillis = LedgerClock.NEVER;
    private long busySinceMillis = LedgerClock.NEVER;
    private long dispersedMillis = LedgerClock.NEVER;
    private long struckMillis = LedgerClock.NEVER;
    private long passedOverMillis = LedgerClock.NEVER;
    private int strikes;
    private boolean left;

    Standing(NodeId node) {
        this.node = node;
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

    void dispersed(int bytes, long nowMillis) {
        windowBytes = Math.min(MAX_WINDOW_BYTES, windowBytes + bytes);
        busySinceMillis = LedgerClock.NEVER;
        dispersedMillis = nowMillis;
    }

    long dispersedMillis() {
        return dispersedMillis;
    }

    /** Returns for how long it has been nothing but busy. */
    long busy(long waitMillis, long nowMillis) {
        if (busySinceMillis == LedgerClock.NEVER || nowMillis - pausedUntilMillis > Patience.MAX_MILLIS) {
            busySinceMillis = nowMillis;
        }
        windowBytes = Math.max(MIN_WINDOW_BYTES, windowBytes / 2);
        pausedUntilMillis = nowMillis + Math.clamp(waitMillis, 10, MAX_PAUSE_MILLIS);
        return nowMillis - busySinceMillis;
    }

    /** It is left until it passes a trial. Each strike doubles the wait for that, so a repeat offender costs little. */
    void strike(long nowMillis) {
        strikes = nowMillis - struckMillis > FORGOTTEN_MILLIS ? 1 : strikes + 1;
        struckMillis = nowMillis;
        busySinceMillis = LedgerClock.NEVER;
        left = true;
    }

    long struckMillis() {
        return struckMillis;
    }

    /** The ledger went on without a parcel that it had taken, so its word on all the others is worthless too. */
    void passedOver(long nowMillis) {
        passedOverMillis = nowMillis;
    }

    long passedOverMillis() {
        return passedOverMillis;
    }

    /** A parcel that went to it alone was saved. */
    void served(long sentMillis) {
        left &= sentMillis <= struckMillis;
    }

    boolean isLeft(long nowMillis) {
        return left && nowMillis - struckMillis <= FORGOTTEN_MILLIS;
    }

    boolean deservesTrial(long nowMillis) {
        return isLeft(nowMillis) && nowMillis - struckMillis >= FIRST_BENCH_MILLIS << Math.min(strikes - 1, 5);
    }
}
