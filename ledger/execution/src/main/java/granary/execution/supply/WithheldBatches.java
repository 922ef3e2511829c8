package granary.execution.supply;

import granary.protocol.limit.TokenBucket;
import granary.protocol.port.Host;

/**
 * Notices that batches reach this executor with only some of their pieces. Liars can leave a batch with just twenty honest holders,
 * and no choice of 24 forwarders then has enough of it. Finding those twenty by trial takes several timeouts for each block. So for a while
 * the executor <b>asks all holders</b>, both to forward and in a fetch. That triples the bytes, so it is done only where there is room for them.
 */
final class WithheldBatches {
    /** Up to this many batches a second may lack pieces by chance. */
    private static final int TOLERATED_PER_SECOND = 2;

    /** For how long after more than that all holders are asked. */
    private static final long ASK_ALL_MILLIS = 10_000;

    /** All holders are asked only while the batches that they forward weigh less than this percentage of the capacity. */
    private static final int MOST_LOAD_PERCENT = 50;

    /** That load is averaged over this many seconds, since blocks come in bursts after a stall. */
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

    /** A new block names a batch of which some pieces were forwarded, but too few. */
    void onIncomplete() {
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

    /** Pieces are late or find no room, so more of them would only make that worse. */
    void onNoRoom() {
        heldOffUntilMillis = host.clock().steadyMillis() + ASK_ALL_MILLIS;
    }

    boolean callForAllHolders() {
        long nowMillis = host.clock().steadyMillis();
        return nowMillis < askAllUntilMillis
                && nowMillis >= heldOffUntilMillis
                && !host.workers().isCrowded();
    }
}
