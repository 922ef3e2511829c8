package granary.execution.ledger.keys;

import granary.execution.ledger.dedup.KeyedHash;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.chain.BlockBudget;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Timing;
import granary.protocol.keys.Claim;
import granary.protocol.keys.PaymentKey;
import granary.protocol.register.RecordKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The payment keys that were used during the last id window, in memory. It answers whether a key has been used since a
 * given time, and the answer does not depend on how much has been forgotten from before that time.
 *
 * <p>Each use is a numbered row in a queue. A hash table has the number of each bucket's newest row, and each row has the
 * distance to the one before it in its bucket. A search goes from newer to older, and stops at the first row that is
 * too old. So a recent time costs one probe, forgetting is dropping the queue's oldest pages, and the table, which is
 * sized for the most that the ledger's capacity allows, is never cleaned or rebuilt.
 */
public final class KeyWindow {
    public static final int BYTES_PER_KEY = 24;
    private static final int BYTES_PER_BLOCK = 96;

    /** A row is the key's two words, and one that holds its log's number and the distance. */
    private static final int ROW_WORDS = BYTES_PER_KEY / Long.BYTES;

    private static final int PAGE_ROWS = 1024;

    /** The table is allocated in parts, as they are first used, so that no block waits for all of it. */
    private static final int PART_BUCKETS = 256;

    private static final int MOST_KEYS_PER_BUCKET = 4;
    private static final int MAX_BUCKETS = 1 << 28;

    /** An empty bucket holds 0, and numbering rows from here makes that seem long forgotten. */
    private static final long FIRST_ROW = 1L << 31;

    private final KeyedHash keyedHash;
    private final long windowMillis;

    /**
     * A bucket holds only the low half of a row's number. After 2^32 rows an idle bucket may therefore lead into
     * another's rows, which costs a comparison and changes no answer.
     */
    private final int[] @Nullable [] table;

    private final List<long[]> pages = new ArrayList<>();

    /** The first row of each block that used a key, by the block's time. */
    private final NavigableMap<Long, Long> blocks = new TreeMap<>();

    private long latestMillis = Long.MIN_VALUE;
    private long firstPage;
    private long nextRow;

    /** The first row that is in no bucket yet. It is {@link #nextRow}, except while the window is being rebuilt. */
    private long linkedRow;

    private long askedMillis = Long.MIN_VALUE;
    private long askedRow;

    /** This field is never read. It keeps the compiler from leaving out {@link #prefetch}. */
    @SuppressWarnings("UnusedVariable")
    private int prefetched;

    /** Creates an empty window. The caller adds every use that is later than an id window before the ledger's time. */
    public KeyWindow(Epoch epoch, KeyedHash keyedHash) {
        this(epoch, keyedHash, FIRST_ROW);
    }

    KeyWindow(Epoch epoch, KeyedHash keyedHash, long firstRow) {
        this.keyedHash = keyedHash;
        windowMillis = epoch.timing().idWindowMillis();
        table = new int[buckets(mostKeys(epoch)) / PART_BUCKETS][];
        firstPage = firstRow / PAGE_ROWS;
        nextRow = firstPage * PAGE_ROWS;
        linkedRow = nextRow;
    }

    /** Each key weighs a unit, so the chain's budget bounds how many the window holds. */
    public static long mostKeys(Epoch epoch) {
        return BlockBudget.maxWeightWithin(epoch.capacity(), epoch.timing().idWindowMillis());
    }

    /** Returns the heap that the window takes at most. Each part of the table has a header, of a tenth at most. */
    public static long mostBytes(Timing timing, long mostKeys) {
        long mostBlocks = Math.min(timing.idWindowMillis(), mostKeys / BatchHeader.MIN_WEIGHT);
        return (mostKeys + 2 * PAGE_ROWS) * BYTES_PER_KEY
                + mostBlocks * BYTES_PER_BLOCK
                + buckets(mostKeys) * 11L * Integer.BYTES / 10;
    }

    /** Brings these claims' buckets into the processor's cache together, where the rules would wait for each in turn. */
    void prefetch(List<Claim> claims) {
        var buckets = new int[claims.size() * Claim.MAX_KEYS];
        int count = 0;
        for (Claim claim : claims) {
            int log = new RecordKey.OfKeyLog(claim.member(), claim.log()).number();
            for (int i = 0; i < claim.keys().size(); i++) {
                buckets[count++] = bucketOf(log, claim.keys().get(i));
            }
        }
        prefetch(buckets, count);
    }

    private void prefetch(int[] buckets, int count) {
        int sum = 0;
        for (int i = 0; i < count; i++) {
            int[] part = table[buckets[i] / PART_BUCKETS];
            sum += part == null ? 0 : part[buckets[i] % PART_BUCKETS];
        }
        prefetched += sum;
    }

    /** Whether any of the keys is in that log in a block later than that time, which must lie in the id window before the running block. */
    public boolean hasAnySince(RecordKey.OfKeyLog log, List<PaymentKey> keys, long sinceMillis) {
        long lowestRow = firstRowAfter(sinceMillis);
        for (int i = 0; i < keys.size(); i++) {
            if (has(log.number(), keys.get(i), lowestRow)) {
                return true;
            }
        }
        return false;
    }

    /** Adds the keys of one use. Uses must be added in the order of their blocks. */
    public void add(RecordKey.OfKeyLog log, List<PaymentKey> keys, long blockMillis) {
        for (int i = 0; i < keys.size(); i++) {
            append(log.number(), keys.get(i).high(), keys.get(i).low(), blockMillis);
            long[] page = pages.getLast();
            int at = (int) (linkedRow % PAGE_ROWS) * ROW_WORDS;
            linkNext(page, at, bucketAt(page, at));
        }
    }

    /** Adds a key that no search finds until {@link #link} has been called. */
    void append(int log, long high, long low, long blockMillis) {
        if (blockMillis < latestMillis) {
            throw new IllegalArgumentException("a use of " + blockMillis + " follows one of " + latestMillis);
        }
        if (blockMillis > latestMillis) {
            blocks.put(blockMillis, nextRow);
            latestMillis = blockMillis;
        }
        int at = (int) (nextRow++ % PAGE_ROWS) * ROW_WORDS;
        if (at == 0) {
            pages.add(new long[PAGE_ROWS * ROW_WORDS]);
        }
        long[] page = pages.getLast();
        page[at] = high;
        page[at + 1] = low;
        page[at + 2] = (long) log << Integer.SIZE;
    }

    /** Links the rows that were appended. Each page's buckets are fetched together, where each row would wait for its own. */
    void link() {
        while (linkedRow < nextRow) {
            long[] page = pages.get((int) (linkedRow / PAGE_ROWS - firstPage));
            int first = (int) (linkedRow % PAGE_ROWS);
            linkRows(page, first, (int) Math.min(PAGE_ROWS - first, nextRow - linkedRow));
        }
    }

    /** Forgets the uses that no claim in a block of this time, or a later one, can ask about. */
    public void forgetAt(long blockMillis) {
        blocks.headMap(blockMillis - windowMillis, true).clear();
        long keptPage = (nextRow - size()) / PAGE_ROWS;
        pages.subList(0, (int) (keptPage - firstPage)).clear();
        firstPage = keptPage;
    }

    public long size() {
        return blocks.isEmpty() ? 0 : nextRow - blocks.firstEntry().getValue();
    }

    /** Neighbouring claims mostly name one time. Its row never changes, since every later block is later than it. */
    private long firstRowAfter(long sinceMillis) {
        if (sinceMillis != askedMillis) {
            Map.Entry<Long, Long> firstBlock = blocks.higherEntry(sinceMillis);
            askedMillis = sinceMillis;
            askedRow = firstBlock == null ? nextRow : firstBlock.getValue();
        }
        return askedRow;
    }

    private boolean has(int log, PaymentKey key, long lowestRow) {
        int bucket = bucketOf(log, key);
        int[] part = table[bucket / PART_BUCKETS];
        if (part == null) {
            return false;
        }
        long distance = Integer.toUnsignedLong((int) nextRow - part[bucket % PART_BUCKETS]);
        for (long row = nextRow - distance; distance > 0 && row >= lowestRow; row -= distance) {
            long[] page = pages.get((int) (row / PAGE_ROWS - firstPage));
            int at = (int) (row % PAGE_ROWS) * ROW_WORDS;
            if (page[at] == key.high() && page[at + 1] == key.low() && page[at + 2] >>> Integer.SIZE == log) {
                return true;
            }
            distance = Integer.toUnsignedLong((int) page[at + 2]);
        }
        return false;
    }

    private void linkRows(long[] page, int first, int count) {
        var buckets = new int[count];
        for (int i = 0; i < count; i++) {
            buckets[i] = bucketAt(page, (first + i) * ROW_WORDS);
        }
        prefetch(buckets, count);
        for (int i = 0; i < count; i++) {
            linkNext(page, (first + i) * ROW_WORDS, buckets[i]);
        }
    }

    private void linkNext(long[] page, int at, int bucket) {
        int[] part = table[bucket / PART_BUCKETS];
        if (part == null) {
            part = new int[PART_BUCKETS];
            table[bucket / PART_BUCKETS] = part;
        }
        page[at + 2] |= Integer.toUnsignedLong((int) linkedRow - part[bucket % PART_BUCKETS]);
        part[bucket % PART_BUCKETS] = (int) linkedRow++;
    }

    private int bucketAt(long[] page, int at) {
        return bucketOf((int) (page[at + 2] >>> Integer.SIZE), page[at], page[at + 1]);
    }

    private int bucketOf(int log, PaymentKey key) {
        return bucketOf(log, key.high(), key.low());
    }

    private int bucketOf(int log, long high, long low) {
        return (int) keyedHash.of(high, low, log, 0) & (table.length * PART_BUCKETS - 1);
    }

    private static int buckets(long mostKeys) {
        return 2 * Integer.highestOneBit(Math.clamp(mostKeys / MOST_KEYS_PER_BUCKET, PART_BUCKETS, MAX_BUCKETS / 2));
    }
}
