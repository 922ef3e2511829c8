package granary.execution.ledger.dedup;

import granary.execution.ledger.history.PackedResults;
import granary.execution.ledger.history.ResultLocation;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Timing;
import granary.protocol.port.Parallel;
import granary.protocol.state.Result;
import granary.protocol.transaction.TransactionId;
import granary.protocol.transaction.TransactionKey;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The deduplication window, which holds in memory every result whose id could still run. A result that used its id is
 * found by origin and id. Any other is found only by its body's hash, so that a stranger cannot use up an id, and a
 * refusal cannot later become a payment.
 *
 * <p>Results are kept in buckets by the time in their id, not the time at which they ran, and forgetting is dropping a
 * bucket. It does not matter how late that is, because an id outside its window is never looked up by the rules.
 */
public final class IdWindow {
    private static final long BUCKET_MILLIS = 1024;

    /** An origin below 2^31, as every founding account is, shares a word with the id's upper half. */
    private static final int NARROW_KEY_WORDS = 2;

    private static final int WIDE_KEY_WORDS = 3;
    private static final int HASH_WORDS = Hash.BYTES / Long.BYTES;

    /** A used id's row is its origin and id, the body's hash and the result's location. Others have the last two. */
    private record Bucket(long number, LongHashTable narrow, LongHashTable wide, LongHashTable others) {
        long size() {
            return (long) narrow.rows() + wide.rows() + others.rows();
        }

        void index() {
            narrow.index();
            wide.index();
            others.index();
        }

        Bucket join(Bucket other) {
            return new Bucket(number, narrow.join(other.narrow), wide.join(other.wide), others.join(other.others));
        }
    }

    private final Timing timing;
    private final KeyedHash keyedHash;
    private final NavigableMap<Long, Bucket> buckets = new TreeMap<>();
    private long firstBucket;

    /** The bucket that was added to last, which is nearly always the next to be wanted. */
    private @Nullable Bucket latest;

    /** This field is never read. It keeps the compiler from leaving out {@link #prefetch}. */
    @SuppressWarnings("UnusedVariable")
    private int prefetched;

    /** Creates an empty window. The caller adds the results of every block since {@link #earliestBlockMillis}. */
    public IdWindow(Timing timing, KeyedHash keyedHash, long ledgerMillis) {
        this.timing = timing;
        this.keyedHash = keyedHash;
        firstBucket = firstOpenBucket(timing, ledgerMillis);
    }

    /**
     * Builds a window from the results of every block since {@link #earliestBlockMillis}. Each stretch of them is read on a core
     * of its own. Stretches of neighbouring blocks share few buckets, but any division gives the same window.
     */
    public static IdWindow load(
            Timing timing,
            KeyedHash keyedHash,
            long ledgerMillis,
            List<Stream<PackedResults>> stretches,
            Parallel parallel) {
        List<IdWindow> parts = parallel.map(stretches.size(), stretch -> {
            var part = new IdWindow(timing, keyedHash, ledgerMillis);
            stretches.get(stretch).forEach(part::appendAll);
            return part;
        });
        var whole = new IdWindow(timing, keyedHash, ledgerMillis);
        for (IdWindow part : parts) {
            while (!part.buckets.isEmpty()) {
                Bucket bucket = part.buckets.pollFirstEntry().getValue();
                whole.buckets.merge(bucket.number, bucket, Bucket::join);
            }
        }
        List<Bucket> loaded = List.copyOf(whole.buckets.values());
        parallel.forEach(loaded.size(), bucket -> loaded.get(bucket).index());
        return whole;
    }

    /** No block before this time holds a result that belongs in the window at that ledger time. */
    public static long earliestBlockMillis(Timing timing, long ledgerMillis) {
        return firstOpenBucket(timing, ledgerMillis) * BUCKET_MILLIS - timing.idSkewMillis();
    }

    /** Returns the longest span of block time whose results the window holds, up to the time when it last forgot. */
    public static long spanMillis(Timing timing) {
        return timing.idWindowMillis() + BUCKET_MILLIS + timing.idSkewMillis();
    }

    /** Whether the window knows of everything that has run under this id. It covers every id that has not closed. */
    public boolean covers(TransactionId id) {
        return bucketOf(id) >= firstBucket;
    }

    /** Brings these ids' slots into the processor's cache together, where the rules would wait for each in turn. */
    public void prefetch(List<TransactionKey> keys) {
        var tables = new LongHashTable[keys.size()];
        var homes = new int[keys.size()];
        int count = 0;
        for (TransactionKey key : keys) {
            Bucket bucket = find(bucketOf(key.id()));
            if (bucket != null) {
                boolean narrow = isNarrow(key.origin());
                tables[count] = narrow ? bucket.narrow : bucket.wide;
                homes[count++] = narrow
                        ? bucket.narrow.homeOf(originAndHigh(key), key.id().low(), 0, 0)
                        : bucket.wide.homeOf(
                                key.origin(), key.id().high(), key.id().low(), 0);
            }
        }
        int sum = 0;
        for (int i = 0; i < count; i++) {
            sum += tables[i].slotAt(homes[i]);
        }
        prefetched += sum;
    }

    public IdStatus statusOf(TransactionKey key) {
        Bucket bucket = find(bucketOf(key.id()));
        if (bucket == null) {
            return IdStatus.NONE;
        }
        Hash body = key.bodyHash();
        int other = bucket.others.find(body.word0(), body.word1(), body.word2(), body.word3());
        if (other != LongHashTable.ABSENT) {
            return new IdStatus.Ran(ResultLocation.unpack(bucket.others.word(other, HASH_WORDS)));
        }
        TransactionId id = key.id();
        return isNarrow(key.origin())
                ? statusOfRow(
                        bucket.narrow, bucket.narrow.find(originAndHigh(key), id.low(), 0, 0), NARROW_KEY_WORDS, body)
                : statusOfRow(
                        bucket.wide, bucket.wide.find(key.origin(), id.high(), id.low(), 0), WIDE_KEY_WORDS, body);
    }

    /** Adds a result. Each must be added once, in any order, and one that is too old to matter is left out. */
    public void add(Result result, ResultLocation place) {
        if (covers(result.key().id())) {
            append(result, place).index();
        }
    }

    /** Drops the buckets in which every id's window ended before this time, which the ledger has reached. */
    public void forgetClosedAt(long ledgerMillis) {
        firstBucket = Math.max(firstBucket, firstOpenBucket(timing, ledgerMillis));
        buckets.headMap(firstBucket).clear();
        latest = null;
    }

    public long size() {
        return buckets.values().stream().mapToLong(Bucket::size).sum();
    }

    private void appendAll(PackedResults results) {
        results.forEach((result, place) -> {
            if (covers(result.key().id())) {
                append(result, place);
            }
        });
    }

    private LongHashTable append(Result result, ResultLocation place) {
        TransactionKey key = result.key();
        Bucket bucket = find(bucketOf(key.id()));
        if (bucket == null) {
            bucket = buckets.computeIfAbsent(bucketOf(key.id()), this::newBucket);
        }
        latest = bucket;
        Hash body = key.bodyHash();
        TransactionId id = key.id();
        long at = place.pack();
        if (!result.outcome().usesId()) {
            bucket.others.append(body.word0(), body.word1(), body.word2(), body.word3(), at);
            return bucket.others;
        }
        if (isNarrow(key.origin())) {
            bucket.narrow.append(
                    originAndHigh(key), id.low(), body.word0(), body.word1(), body.word2(), body.word3(), at);
            return bucket.narrow;
        }
        bucket.wide.append(
                key.origin(), id.high(), id.low(), body.word0(), body.word1(), body.word2(), body.word3(), at);
        return bucket.wide;
    }

    private @Nullable Bucket find(long number) {
        return latest != null && latest.number == number ? latest : buckets.get(number);
    }

    private Bucket newBucket(long number) {
        return new Bucket(
                number,
                new LongHashTable(keyedHash, NARROW_KEY_WORDS, NARROW_KEY_WORDS + HASH_WORDS + 1),
                new LongHashTable(keyedHash, WIDE_KEY_WORDS, WIDE_KEY_WORDS + HASH_WORDS + 1),
                new LongHashTable(keyedHash, HASH_WORDS, HASH_WORDS + 1));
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

    private static boolean isNarrow(long origin) {
        return origin >= 0 && origin <= Integer.MAX_VALUE;
    }

    private static IdStatus statusOfRow(LongHashTable used, int row, int keyWords, Hash body) {
        if (row == LongHashTable.ABSENT) {
            return IdStatus.NONE;
        }
        ResultLocation place = ResultLocation.unpack(used.word(row, keyWords + HASH_WORDS));
        var user = new Hash(
                used.word(row, keyWords),
                used.word(row, keyWords + 1),
                used.word(row, keyWords + 2),
                used.word(row, keyWords + 3));
        return user.equals(body) ? new IdStatus.Ran(place) : new IdStatus.IdUsed(place);
    }
}
