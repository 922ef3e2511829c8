package granary.execution.supply;

import granary.protocol.follow.PieceFetcher.Haste;
import granary.protocol.limit.TokenBucket;
import granary.protocol.port.Host;

/**
 * Notices that batches reach this executor with only some of their pieces. Liars can leave a batch with just twenty honest holders,
 * and no choice of 24 forwarders then has enough of it. Finding those twenty by trial takes several timeouts for each block. So for a while
 * the executor's fetches ask all holders at once. That can triple their bytes, so it is done only where there is room for them. See journal/withheld-batches.md.
 */
final class WithheldBatches {
    /** Up to this many batches a second may reach an executor with far too few pieces by chance. */
    private static final int TOLERATED_PER_SECOND = 2;

    /** For how long all holders are asked, once more batches have lacked pieces than chance explains. */
    private static final long ASK_ALL_MILLIS = 3000;

    /** All holders are asked only while the forwarded batches that are ordered weigh less than this percentage of the capacity. */
    private static final int MOST_LOAD_PERCENT = 50;

    /** An executor averages the weight of forwarded batches over this many seconds, since blocks come in bursts after a stall. */
    private static final int LOAD_SECONDS = 2;

    private final Host host;
    private final TokenBucket tolerated;
    private long askAllUntilMillis = Long.MIN_VALUE;
    private long heldOffUntilMillis = Long.MIN_VALUE;
    private long recentWeight;
    private long weighedMillis;

    WithheldBatches(Host host) {
        this.host = host;
        weighedMillis = host.clock().steadyMillis();
        tolerated = new TokenBucket(TOLERATED_PER_SECOND, TOLERATED_PER_SECOND, weighedMillis);
    }

    /** A new block names a batch of which so many pieces are at hand. Forwarders that fail take away only a few, and no piece at all shows a flood. */
    void onNamed(int pieces, int piecesNeeded) {
        if (pieces == 0 || 3 * pieces >= 2 * piecesNeeded) {
            return;
        }
        long nowMillis = host.clock().steadyMillis();
        if (tolerated.waitMillis(nowMillis) == 0) {
            tolerated.spend(1, nowMillis);
        } else {
            askAllUntilMillis = nowMillis + ASK_ALL_MILLIS;
        }
    }

    /** A batch of which pieces were forwarded has been ordered. */
    void onOrdered(int weight, int capacityPerSecond) {
        long nowMillis = host.clock().steadyMillis();
        long periodMillis = 1000L * LOAD_SECONDS;
        recentWeight += weight - recentWeight * Math.min(nowMillis - weighedMillis, periodMillis) / periodMillis;
        weighedMillis = nowMillis;
        if (100 * recentWeight > (long) MOST_LOAD_PERCENT * LOAD_SECONDS * capacityPerSecond) {
            heldOffUntilMillis = Math.max(heldOffUntilMillis, nowMillis + periodMillis);
        }
    }

    /** So many forwarders are paused for want of room that this alone leaves batches short of pieces. */
    void onLinkFull() {
        heldOffUntilMillis = host.clock().steadyMillis() + ASK_ALL_MILLIS;
    }

    /** Returns how to fetch the batches of a new block. */
    Haste haste() {
        long nowMillis = host.clock().steadyMillis();
        boolean hasRoom = nowMillis >= heldOffUntilMillis && !host.workers().isCrowded();
        return hasRoom && nowMillis < askAllUntilMillis ? Haste.ASK_ALL : Haste.HEDGE_SOON;
    }
}
