package granary.storage;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import granary.protocol.port.Clock;
import java.util.Arrays;
import java.util.List;

/** What each disperser may add: batches a second, bytes a second, and an amount that is not yet ordered. */
final class Quotas {
    /** A batch this long has no room for another parcel. It is exempt from the batch rate, being the best use of one. */
    static final int FULL_BATCH_BYTES = BatchHeader.MAX_LENGTH - Parcel.MAX_BYTES;

    /** Four dispersers that cut every 100 ms use 40. */
    static final int BATCHES_PER_SECOND = 60;

    static final int MAX_UNORDERED_BATCHES = 256;
    static final long MAX_UNORDERED_BYTES = 128 << 20;

    private static final int MAX_BATCHES_PER_SECOND_EACH = 15;
    private static final long MIN_BYTES_PER_SECOND_EACH = 64_000;
    private static final long MAX_BYTES_PER_SECOND_EACH = BackPressure.FREE_BYTES_PER_SECOND / 2;
    private static final long DISGRACE_MILLIS = 60_000;

    /** For limits that lift when the chain or execution moves, and not with time. */
    private static final int RECHECK_MILLIS = 250;

    private final Genesis genesis;
    private final Clock clock;
    private final Shelf shelf;
    private final BackPressure pressure;
    private final SharedBudget batches;
    private final SharedBudget bytes;
    /** By disperser and executor: until when that executor's report of a void batch counts. */
    private final long[][] accusedUntilMillis;

    Quotas(Genesis genesis, Clock clock, Shelf shelf, BackPressure pressure) {
        this.genesis = genesis;
        this.clock = clock;
        this.shelf = shelf;
        this.pressure = pressure;
        List<NodeId> standIns = genesis.fallBackDispersers().subList(0, genesis.preferredDispersers());
        batches = new SharedBudget(genesis, standIns, clock, 1, MAX_BATCHES_PER_SECOND_EACH);
        bytes = new SharedBudget(genesis, clock, MIN_BYTES_PER_SECOND_EACH, MAX_BYTES_PER_SECOND_EACH);
        accusedUntilMillis =
                new long[genesis.storage().size()][genesis.execution().size()];
        Arrays.stream(accusedUntilMillis).forEach(reports -> Arrays.fill(reports, Long.MIN_VALUE));
    }

    /** Zero if a batch of this length is within the disperser's quotas now. */
    int waitMillis(int disperser, int length) {
        if (isBlocked(disperser)) {
            return RECHECK_MILLIS;
        }
        boolean disgraced = isDisgraced(disperser);
        long forBytes = bytes.waitMillis(disperser, disgraced ? 0 : pressure.bytesPerSecond());
        long forBatch = isFull(length) ? 0 : batches.waitMillis(disperser, disgraced ? 0 : BATCHES_PER_SECOND);
        return Math.toIntExact(Math.max(forBytes, forBatch));
    }

    /** Whether the disperser may add nothing until ordering or execution has moved on. */
    boolean isBlocked(int disperser) {
        Shelf.Unordered unordered = shelf.unorderedOf(disperser);
        return pressure.isStopped()
                || unordered.batches() >= MAX_UNORDERED_BATCHES
                || unordered.bytes() >= MAX_UNORDERED_BYTES;
    }

    void charge(int disperser, int length) {
        bytes.spend(disperser, length);
        if (!isFull(length)) {
            batches.spend(disperser, 1);
        }
    }

    void onVoided(NodeId executor, int disperser) {
        if (genesis.storage().has(disperser)) {
            accusedUntilMillis[disperser][executor.index()] = clock.steadyMillis() + DISGRACE_MILLIS;
        }
    }

    static boolean isFull(int length) {
        return length > FULL_BATCH_BYTES;
    }

    /** A holder cannot tell junk from one piece. It believes a quorum of executors, because one of those is honest. */
    private boolean isDisgraced(int disperser) {
        long nowMillis = clock.steadyMillis();
        long accusers = Arrays.stream(accusedUntilMillis[disperser])
                .filter(untilMillis -> untilMillis > nowMillis)
                .count();
        return accusers >= genesis.execution().quorum();
    }
}
