package granary.execution.index;

import granary.execution.index.store.AccountSegments;
import granary.execution.index.store.BlockAccounts;
import granary.execution.index.store.PageAddress;
import granary.execution.index.store.PageReader;
import granary.execution.index.store.RangeScan;
import granary.protocol.port.Disk;
import granary.protocol.state.Entry;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over one account's entries, for use by one task. It walks backwards through the entries that the index has
 * before its starting point, and finds the first one after it. It knows nothing of holes: the caller checks the chain
 * of hashes.
 */
final class AccountCursor {
    /** The first span of time that is searched for an account's next entry. It then grows. */
    private static final long FIRST_WINDOW_MILLIS = 60_000;

    private final Disk disk;
    private final PageReader reader;
    private final AccountIndex.View index;
    private final long account;
    private final long toMillis;
    private final long beforeSequence;
    private final RangeScan rows;
    private final Deque<BlockAccounts> buffered = new ArrayDeque<>();
    private Iterator<PageAddress> pages = List.<PageAddress>of().iterator();
    private Iterator<Entry> entries = List.<Entry>of().iterator();
    private @Nullable PageAddress lastPage;

    /** The cursor starts just before {@code toMillis} and, in the last millisecond, before the sequence number. */
    AccountCursor(
            Disk disk, PageReader reader, AccountIndex.View index, long account, long toMillis, long beforeSequence) {
        this.disk = disk;
        this.reader = reader;
        this.index = index;
        this.account = account;
        this.toMillis = toMillis;
        this.beforeSequence = beforeSequence;
        rows = index.segments().rows(disk, account, 0, toMillis);
        index.buffered().stream().filter(block -> block.timeMillis() < toMillis).forEach(buffered::push);
    }

    /** Returns the next older entry, or null if the index has no more. */
    @Nullable
    Entry previous() {
        while (!entries.hasNext()) {
            while (!pages.hasNext()) {
                List<PageAddress> older = olderPages();
                if (older == null) {
                    return null;
                }
                pages = before(older).reversed().iterator();
            }
            lastPage = pages.next();
            entries = entriesIn(lastPage)
                    .filter(this::isBefore)
                    .toList()
                    .reversed()
                    .iterator();
        }
        return entries.next();
    }

    /** Finds the first entry at or after {@code toMillis}. No block is later than the given time. */
    Optional<Located> firstAfter(long latestMillis) {
        Optional<PageAddress> inBuffer = index.buffered().stream()
                .filter(block -> block.timeMillis() >= toMillis)
                .map(block -> block.pagesOf(account))
                .filter(found -> !found.isEmpty())
                .map(List::getFirst)
                .findFirst();
        return Stream.of(inBuffer, inSegmentAround().or(() -> inLaterSegments(latestMillis)))
                .flatMap(Optional::stream)
                .min(Comparator.comparingLong(PageAddress::height))
                .map(page -> new Located(
                        page.height(), reader.indexesOf(account, page).getFirst()));
    }

    /** Where one entry is in its block. */
    record Located(long height, int index) {}

    /** Returns the account's pages in the next older segment or buffered block, or null after the last. */
    private @Nullable List<PageAddress> olderPages() {
        Disk.Entry row = rows.peek();
        BlockAccounts block = buffered.peek();
        if (block != null && (row == null || block.timeMillis() >= AccountSegments.firstMillisOf(row))) {
            return buffered.pop().pagesOf(account);
        }
        rows.next();
        return row == null ? null : AccountSegments.pagesOf(disk, row, account);
    }

    /** A block may be in a segment as well as in the buffer, if the buffer was flushed while this task waited. */
    private List<PageAddress> before(List<PageAddress> found) {
        PageAddress last = lastPage;
        return found.subList(
                0, countWhile(found, last != null ? page -> page.isBefore(last) : page -> isBefore(firstIn(page))));
    }

    private Optional<PageAddress> inSegmentAround() {
        Disk.Entry row = index.segments().rows(disk, account, 0, toMillis).next();
        List<PageAddress> found = row == null ? List.of() : AccountSegments.pagesOf(disk, row, account);
        return found.stream()
                .skip(countWhile(found, page -> firstIn(page).timeMillis() < toMillis))
                .findFirst();
    }

    /** Rows are scanned newest first, so this goes forward in windows that double. */
    private Optional<PageAddress> inLaterSegments(long latestMillis) {
        for (long from = toMillis, window = FIRST_WINDOW_MILLIS; from <= latestMillis; from += window, window *= 2) {
            RangeScan later = index.segments().rows(disk, account, from, from + window);
            Disk.Entry earliest = null;
            for (Disk.Entry row = later.next(); row != null; row = later.next()) {
                earliest = AccountSegments.lists(row, account) ? row : earliest;
            }
            if (earliest != null) {
                return AccountSegments.pagesOf(disk, earliest, account).stream().findFirst();
            }
        }
        return Optional.empty();
    }

    private boolean isBefore(Entry entry) {
        return entry.timeMillis() < toMillis - 1
                || (entry.timeMillis() < toMillis && entry.sequence() < beforeSequence);
    }

    private Stream<Entry> entriesIn(PageAddress page) {
        return reader.indexesOf(account, page).stream().map(at -> reader.entry(page.height(), at));
    }

    private Entry firstIn(PageAddress page) {
        return entriesIn(page).findFirst().orElseThrow();
    }

    /** Counts by binary search the pages for which the test holds. They must all come first. */
    private static int countWhile(List<PageAddress> found, Predicate<PageAddress> test) {
        int low = 0;
        for (int high = found.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (test.test(found.get(middle))) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
