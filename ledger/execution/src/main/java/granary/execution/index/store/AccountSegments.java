package granary.execution.index.store;

import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.MalformedException;
import granary.protocol.port.Disk;
import granary.protocol.port.Writes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The on-disk inverted index that says, for each account, where in which blocks its entries are stored. A key for each
 * entry would cost more than the entry, so the index is written a <i>segment</i> at a time: about a million entries of
 * neighbouring blocks, in one row for each bucket of accounts. A bucket's rows lie together on disk, newest first, and
 * a search scans them.
 *
 * <p>A row has the segment's first height and the most pages that any of its blocks has. Then it lists each of its accounts
 * with that account's pages. An account with many pages has them in a row of its own instead, so that its neighbours in
 * the bucket do not have to read them.
 */
public final class AccountSegments {
    private static final int BUCKET_BITS = 14;
    private static final int BUCKETS = 1 << BUCKET_BITS;
    private static final int MOST_PAGES_IN_BUCKET = 32;

    /** A page number takes at most this many bytes as a varint. */
    private static final int PAGE_NUMBER_BYTES = 5;

    /** This value replaces the count of pages for an account that has a row of its own. */
    private static final int IN_OWN_ROW = 0;

    /** Numbers a segment's pages, so that an account's can be stored as small differences. */
    private record Numbering(long firstHeight, int pagesPerBlock) {
        int numberOf(long height, int index) {
            return Math.toIntExact((height - firstHeight) * pagesPerBlock + index / EntrySlice.PAGE_ENTRIES);
        }

        PageAddress addressOf(int number) {
            return new PageAddress(firstHeight + number / pagesPerBlock, number % pagesPerBlock);
        }
    }

    private final long multiplier;

    /** The seed is secret, so that nobody can open accounts in another's bucket to slow its statements. */
    public AccountSegments(long seed) {
        multiplier = seed | 1;
    }

    /** Adds the rows of one segment. Its blocks have entries, and no other block between them has any. */
    public void put(Writes writes, List<BlockAccounts> blocks) {
        int widest = blocks.stream().mapToInt(BlockAccounts::entries).max().orElseThrow();
        var numbering = new Numbering(blocks.getFirst().height(), Math.ceilDiv(widest, EntrySlice.PAGE_ENTRIES));
        var ends = new int[BUCKETS + 1];
        for (BlockAccounts block : blocks) {
            for (int index = 0; index < block.entries(); index++) {
                ends[bucketOf(block.account(index)) + 1]++;
            }
        }
        // This is a counting sort: each bucket's number is first where it starts, and then moves on to where it ends.
        for (int bucket = 0; bucket < BUCKETS; bucket++) {
            ends[bucket + 1] += ends[bucket];
        }
        var accounts = new long[ends[BUCKETS]];
        var pages = new int[accounts.length];
        for (BlockAccounts block : blocks) {
            for (int index = 0; index < block.entries(); index++) {
                int at = ends[bucketOf(block.account(index))]++;
                accounts[at] = block.account(index);
                pages[at] = numbering.numberOf(block.height(), index);
            }
        }
        for (int bucket = 0, start = 0; bucket < BUCKETS; start = ends[bucket++]) {
            if (ends[bucket] > start) {
                putBucket(
                        writes,
                        blocks.getFirst().timeMillis(),
                        numbering,
                        Arrays.copyOfRange(accounts, start, ends[bucket]),
                        Arrays.copyOfRange(pages, start, ends[bucket]));
            }
        }
    }

    /** Scans the rows of the account's bucket, for the segments that begin within the period, newest first. */
    public RangeScan rows(Disk disk, long account, long fromMillis, long toMillis) {
        return new RangeScan(
                disk,
                IndexTable.BY_BUCKET.key(bucketOf(account), IndexTable.descending(toMillis - 1)),
                IndexTable.BY_BUCKET.key(bucketOf(account), IndexTable.descending(fromMillis - 1)));
    }

    /** Returns the time at which the row's segment begins. */
    public static long firstMillisOf(Disk.Entry row) {
        return IndexTable.descending(IndexTable.lastNumberIn(row.key().array()));
    }

    public static boolean lists(Disk.Entry row, long account) {
        var in = new LayoutReader(row.value().array());
        readNumbering(in);
        return skipTo(account, in);
    }

    /** The segment's pages that have an entry of the account, oldest first. */
    public static List<PageAddress> pagesOf(Disk disk, Disk.Entry row, long account) {
        var in = new LayoutReader(row.value().array());
        Numbering numbering = readNumbering(in);
        if (!skipTo(account, in)) {
            return List.of();
        }
        int count = Varints.readInt(in);
        if (count == IN_OWN_ROW) {
            in = new LayoutReader(require(disk.get(IndexTable.BY_ACCOUNT.key(account, firstMillisOf(row)))));
            count = Varints.readInt(in);
        }
        var pages = new ArrayList<PageAddress>();
        for (int number = 0; pages.size() < count; ) {
            number += Varints.readInt(in);
            pages.add(numbering.addressOf(number));
        }
        return pages;
    }

    /** Accounts that differ only in their low bits never share a bucket, so a row stores only the high bits. */
    private int bucketOf(long account) {
        return (int) (account + ((highBitsOf(account) * multiplier) >>> (Long.SIZE - BUCKET_BITS))) & (BUCKETS - 1);
    }

    private static long highBitsOf(long account) {
        return account >>> BUCKET_BITS;
    }

    /** The arrays have an account and a page for each of the bucket's entries. */
    private void putBucket(Writes writes, long firstMillis, Numbering numbering, long[] accounts, int[] pages) {
        long[] distinct = sortedDistinct(accounts.clone());
        var ranked = new long[accounts.length];
        Arrays.setAll(ranked, at -> (long) Arrays.binarySearch(distinct, accounts[at]) << Integer.SIZE | pages[at]);
        long[] pairs = sortedDistinct(ranked);
        var row = ByteBuffer.allocate((2 + 2 * distinct.length) * Varints.MAX_BYTES + pairs.length * PAGE_NUMBER_BYTES);
        Varints.write(row, numbering.firstHeight);
        Varints.write(row, numbering.pagesPerBlock);
        for (int rank = 0, start = 0, end = 0; rank < distinct.length; rank++, start = end) {
            while (end < pairs.length && pairs[end] >>> Integer.SIZE == rank) {
                end++;
            }
            Varints.write(row, highBitsOf(distinct[rank]) - (rank == 0 ? 0 : highBitsOf(distinct[rank - 1])));
            if (end - start <= MOST_PAGES_IN_BUCKET) {
                writePages(row, pairs, start, end);
            } else {
                Varints.write(row, IN_OWN_ROW);
                var own = ByteBuffer.allocate((1 + end - start) * PAGE_NUMBER_BYTES);
                writePages(own, pairs, start, end);
                writes.put(
                        IndexTable.BY_ACCOUNT.key(distinct[rank], firstMillis),
                        Arrays.copyOf(own.array(), own.position()));
            }
        }
        writes.put(
                IndexTable.BY_BUCKET.key(bucketOf(distinct[0]), IndexTable.descending(firstMillis)),
                Arrays.copyOf(row.array(), row.position()));
    }

    private static void writePages(ByteBuffer out, long[] pairs, int start, int end) {
        Varints.write(out, end - start);
        for (int at = start; at < end; at++) {
            Varints.write(out, at == start ? (int) pairs[at] : pairs[at] - pairs[at - 1]);
        }
    }

    private static long[] sortedDistinct(long[] numbers) {
        Arrays.sort(numbers);
        int count = 1;
        for (long number : numbers) {
            if (number != numbers[count - 1]) {
                numbers[count++] = number;
            }
        }
        return Arrays.copyOf(numbers, count);
    }

    private static Numbering readNumbering(LayoutReader in) {
        var numbering = new Numbering(Varints.read(in), Varints.readInt(in));
        MalformedException.require(numbering.pagesPerBlock > 0, "a segment has no pages");
        return numbering;
    }

    /** Leaves the reader at the account's count of pages, if the row lists the account. */
    private static boolean skipTo(long account, LayoutReader in) {
        for (long highBits = 0; in.remaining() > 0; ) {
            highBits += Varints.read(in);
            if (highBits >= highBitsOf(account)) {
                return highBits == highBitsOf(account);
            }
            for (long left = Varints.read(in); left > 0; left--) {
                Varints.read(in);
            }
        }
        return false;
    }

    private static byte[] require(byte @Nullable [] row) {
        if (row == null) {
            throw new MalformedException("a busy account's row is missing");
        }
        return row;
    }
}
