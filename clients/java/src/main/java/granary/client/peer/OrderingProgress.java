package granary.client.peer;

import granary.protocol.genesis.Timing;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerkleTree;
import granary.protocol.state.Seal;
import java.util.List;

/**
 * Tells from the seals alone whether the ledger has gone on without a parcel. It keeps the <b>reach</b>: the time up to which
 * a working disperser's parcels should have run. The reach trails the newest sealed block by an allowance, so it stands still
 * while ordering or execution does. It then catches up no faster than a backlog drains.
 */
public final class OrderingProgress {
    private static final Hash NO_RESULTS = new MerkleTree(List.of()).root();

    /** A prompt block with results moves the reach by this percentage of a tick. A backlog drains at least as fast. */
    private static final int PROMPT_PERCENT = 150;

    /** Other blocks move the reach by this percentage of the time between them. Their leaders may be faulty, or execution full. */
    private static final int DOUBTFUL_PERCENT = 50;

    private final Timing timing;
    private long reachMillis = LedgerClock.NEVER;

    /** When the newest seal would have come, had its block waited for nothing. */
    private long dueMillis = LedgerClock.NEVER;

    private long heardMillis = LedgerClock.NEVER;
    private long workHeardMillis = LedgerClock.NEVER;
    private long workLagMillis;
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
        long blocks = seal.height() - previous.height();
        long views = seal.finalization().view() - previous.finalization().view();
        boolean worked = !seal.attestation().resultsRoot().equals(NO_RESULTS)
                || !seal.state().registerRoot().equals(previous.state().registerRoot());
        boolean prompt = lagMillis <= timing.tickMillis() + 2 * timing.delayMillis();
        if (nowMillis - heardMillis > 2 * timing.receiptDeadlineMillis()) {
            resumedMillis = nowMillis;
        }
        heardMillis = nowMillis;
        // Back-pressure may have kept batches out of the blocks that were made while execution stood still or had work.
        boolean heldBack = !prompt && dueMillis < (worked ? resumedMillis : Math.max(resumedMillis, workHeardMillis));
        if (worked) {
            workHeardMillis = nowMillis;
            workLagMillis = prompt ? 0 : lagMillis;
        }
        boolean wasIdle = !worked && prompt && views == blocks && elapsedMillis > blocks * longestBusyGapMillis();
        idleFromMillis = worked || heldBack ? Long.MAX_VALUE : wasIdle ? nowMillis : nowMillis + longestBusyGapMillis();
        if (!heldBack) {
            long stepMillis = worked && prompt
                    ? blocks * timing.tickMillis() * PROMPT_PERCENT / 100
                    : Math.min(elapsedMillis, 2 * blocks * timing.tickMillis()) * DOUBTFUL_PERCENT / 100;
            reachMillis = Math.max(reachMillis, Math.min(reachMillis + stepMillis, dueMillis - allowanceMillis()));
        }
    }

    /** Nothing that was sent before this time is still waiting, so there is no older backlog to allow for. */
    public void onOldestWaiting(long sentMillis) {
        reachMillis = Math.max(reachMillis, Math.min(sentMillis, dueMillis) - allowanceMillis());
    }

    /** Whether the ledger has gone on without what was sent at that time, or has been idle when it should have run it. */
    public boolean hasPassed(long sentMillis, long nowMillis) {
        return reachMillis >= sentMillis || (nowMillis >= idleFromMillis && nowMillis - sentMillis >= allowanceMillis() + timing.tickMillis());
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
