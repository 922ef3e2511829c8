package granary.execution.ledger;

import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Timing;
import granary.protocol.state.Result;
import granary.protocol.transaction.TransactionId;
import granary.protocol.transaction.TransactionKey;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Every result whose id could still run. One that used its id is found by origin and id; any other only by its body's
 * hash, so that a stranger cannot use up an id, and a refusal cannot later become a payment.
 *
 * <p>Results are kept in buckets by the time in their id, not the time at which they ran, and forgetting is dropping a
 * bucket. It does not matter how late that is, because an id outside its window is never looked up by the rules.
 */
public final class IdWindow {
    private static final long BUCKET_MILLIS = 1024;

    /** A used id's row: origin with the id's upper half, the id's lower half, the body's hash, the place. */
    private static final int USED_HASH_COLUMN = 2;

    private static final int USED_PLACE_COLUMN = 6;

    /** Any other row: the body's hash, the place. */
    private static final int OTHER_PLACE_COLUMN = 4;

    private record Bucket(long number, WordTable used, WordTable others) {}

    private final Timing timing;
    private final Scatter scatter;
    private final NavigableMap<Long, Bucket> buckets = new TreeMap<>();
    private long firstBucket;

    /** The one that was added to last, which is nearly always the next to be wanted. */
    private @Nullable Bucket latest;

    /** An empty window. The caller adds the results of every block since {@link #earliestBlockMillis}. */
    public IdWindow(Timing timing, Scatter scatter, long ledgerMillis) {
        this.timing = timing;
        this.scatter = scatter;
        firstBucket = firstOpenBucket(timing, ledgerMillis);
    }

    /** No block before this time holds a result that belongs in the window at that ledger time. */
    public static long earliestBlockMillis(Timing timing, long ledgerMillis) {
        return firstOpenBucket(timing, ledgerMillis) * BUCKET_MILLIS - timing.idSkewMillis();
    }

    /** Whether the window knows of everything that has run under this id. It covers every id that has not closed. */
    public boolean covers(TransactionId id) {
        return bucketOf(id) >= firstBucket;
    }

    public Trace trace(TransactionKey key) {
        Bucket bucket = find(bucketOf(key.id()));
        if (bucket == null) {
            return Trace.NONE;
        }
        Hash body = key.bodyHash();
        int other = bucket.others.find(body.word0(), body.word1(), body.word2(), body.word3());
        if (other != WordTable.ABSENT) {
            return new Trace.Ran(Place.unpack(bucket.others.word(other, OTHER_PLACE_COLUMN)));
        }
        boolean couldBeAnAccount = key.origin() >= 0 && key.origin() <= Integer.MAX_VALUE;
        int used =
                couldBeAnAccount ? bucket.used.find(originAndHigh(key), key.id().low(), 0, 0) : WordTable.ABSENT;
        if (used == WordTable.ABSENT) {
            return Trace.NONE;
        }
        Place place = Place.unpack(bucket.used.word(used, USED_PLACE_COLUMN));
        return isBody(bucket.used, used, body) ? new Trace.Ran(place) : new Trace.IdUsed(place);
    }

    /** Takes each result once, in any order. One that is too old to matter is left out. */
    public void add(Result result, Place place) {
        TransactionKey key = result.key();
        if (!covers(key.id())) {
            return;
        }
        Bucket bucket = find(bucketOf(key.id()));
        if (bucket == null) {
            bucket = buckets.computeIfAbsent(bucketOf(key.id()), this::newBucket);
        }
        latest = bucket;
        Hash body = key.bodyHash();
        if (result.outcome().usesId()) {
            bucket.used.add(
                    originAndHigh(key),
                    key.id().low(),
                    body.word0(),
                    body.word1(),
                    body.word2(),
                    body.word3(),
                    place.pack());
        } else {
            bucket.others.add(body.word0(), body.word1(), body.word2(), body.word3(), place.pack());
        }
    }

    /** Drops the buckets in which every id's window ended before this time, which the ledger has reached. */
    public void forgetClosedAt(long ledgerMillis) {
        firstBucket = Math.max(firstBucket, firstOpenBucket(timing, ledgerMillis));
        buckets.headMap(firstBucket).clear();
        latest = null;
    }

    public long size() {
        return buckets.values().stream()
                .mapToLong(bucket -> bucket.used.rows() + bucket.others.rows())
                .sum();
    }

    private @Nullable Bucket find(long number) {
        return latest != null && latest.number == number ? latest : buckets.get(number);
    }

    private Bucket newBucket(long number) {
        return new Bucket(
                number,
                new WordTable(scatter, 2, USED_PLACE_COLUMN + 1),
                new WordTable(scatter, 4, OTHER_PLACE_COLUMN + 1));
    }

    private static long firstOpenBucket(Timing timing, long ledgerMillis) {
        return Math.floorDiv(ledgerMillis - timing.idWindowMillis(), BUCKET_MILLIS);
    }

    private static long bucketOf(TransactionId id) {
        return id.timeMillis() / BUCKET_MILLIS;
    }

    /** The bucket fixes the 32 bits of the id that are left out, so nothing is lost. */
    private static long originAndHigh(TransactionKey key) {
        return key.origin() << 32 | (key.id().high() & 0xffffffffL);
    }

    private static boolean isBody(WordTable used, int row, Hash body) {
        return used.word(row, USED_HASH_COLUMN) == body.word0()
                && used.word(row, USED_HASH_COLUMN + 1) == body.word1()
                && used.word(row, USED_HASH_COLUMN + 2) == body.word2()
                && used.word(row, USED_HASH_COLUMN + 3) == body.word3();
    }
}
