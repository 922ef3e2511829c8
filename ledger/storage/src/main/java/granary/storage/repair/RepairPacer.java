package granary.storage.repair;

import granary.protocol.genesis.Committee;
import granary.protocol.genesis.NodeId;
import granary.protocol.limit.TokenBucket;
import granary.protocol.port.Clock;
import java.util.Arrays;

/**
 * Limits the bandwidth of piece repair. Rebuilding one piece reads a whole batch, so nodes that repair in bulk announce
 * it and share one rate. Twenty of them burden the ledger no more than two.
 *
 * <p>Anybody may announce, so that share can be less than the chain adds. Each batch that a node at the tip finds
 * missing therefore pays for one repair, and the share is all spent on the backlog.
 */
final class RepairPacer {
    /**
     * The rate at which one node may read batches for repair. This rate repairs a day's 60 GB in 18 minutes, along with
     * the 7.5 MB missed each second at peak load.
     */
    static final long BYTES_PER_SECOND = 64_000_000;

    /** How often a node announces that it is repairing in bulk. */
    static final long ANNOUNCE_MILLIS = 1000;

    /** The rate that all repairing nodes share, beyond what the chain adds to their backlogs. */
    private static final long SHARED_BYTES_PER_SECOND = 2 * BYTES_PER_SECOND;
    /**
     * The least that a batch is charged. A small batch still needs sixty pieces coded and hashed. This allows 3,000 a
     * second; a day has 3.5 million at most.
     */
    private static final int MIN_COST_BYTES = 16_000;

    /** The burst that the rate of repair allows, as a time at that rate. */
    static final long BURST_MILLIS = 100;

    private final Clock clock;
    private final long[] repairingUntilMillis;
    private final TokenBucket bucket;
    /** This never exceeds the cost of the backlog, because repairs are charged to it first. */
    private long creditBytes;

    /** Newcomers have no links to each other, so none hears the others announce themselves. */
    private long otherNewcomers;

    RepairPacer(Committee storage, Clock clock) {
        this.clock = clock;
        repairingUntilMillis = new long[storage.size()];
        Arrays.fill(repairingUntilMillis, Long.MIN_VALUE);
        bucket = new TokenBucket(BYTES_PER_SECOND, BYTES_PER_SECOND * BURST_MILLIS / 1000, clock.steadyMillis());
    }

    void onRepairing(NodeId other) {
        repairingUntilMillis[other.index()] = clock.steadyMillis() + 2 * ANNOUNCE_MILLIS;
    }

    void shareWithNewcomers(long others) {
        otherNewcomers = others;
    }

    /** The batch needed no rebuilding after all, so what it paid for its repair lapses. */
    void onCopied(int batchBytes) {
        creditBytes -= Math.min(creditBytes, costOf(batchBytes));
    }

    void onNewlyMissing(int batchBytes) {
        creditBytes += costOf(batchBytes);
    }

    /** Returns the wait before another batch may be fetched, which is zero if it may be fetched now. */
    long waitMillis() {
        long nowMillis = clock.steadyMillis();
        bucket.setRateAndBurst(
                Math.min(BYTES_PER_SECOND, SHARED_BYTES_PER_SECOND / repairers()), BURST_MILLIS, nowMillis);
        return creditBytes > 0 ? 0 : bucket.waitMillis(nowMillis);
    }

    /** Counts this node and those that have recently announced a bulk repair. */
    long repairers() {
        long nowMillis = clock.steadyMillis();
        return 1
                + otherNewcomers
                + Arrays.stream(repairingUntilMillis)
                        .filter(untilMillis -> untilMillis > nowMillis)
                        .count();
    }

    void charge(int batchBytes) {
        long fromCredit = Math.min(creditBytes, costOf(batchBytes));
        creditBytes -= fromCredit;
        bucket.spend(costOf(batchBytes) - fromCredit, clock.steadyMillis());
    }

    private static long costOf(int batchBytes) {
        return Math.max(batchBytes, MIN_COST_BYTES);
    }
}
