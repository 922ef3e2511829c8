package granary.execution.index;

import granary.execution.archive.ArchiveGap;
import granary.execution.archive.ArchiveGaps;
import granary.execution.archive.StoredBlocks;
import granary.execution.index.store.EntrySlice;
import granary.execution.index.store.FeedRun;
import granary.execution.index.store.IndexTable;
import granary.execution.index.store.PageReader;
import granary.execution.index.store.RangeScan;
import granary.execution.ledger.history.SealedHead;
import granary.protocol.codec.LayoutReader;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerkleMultiPath;
import granary.protocol.port.Disk;
import granary.protocol.state.BlockRecord;
import granary.protocol.state.Entry;
import granary.protocol.state.ProvenBlock;
import granary.protocol.state.ProvenEntry;
import granary.protocol.statement.BlockEntries;
import granary.protocol.statement.EntryChainPage;
import granary.protocol.statement.EntryChainQuery;
import granary.protocol.statement.EntryPlace;
import granary.protocol.statement.EntryProof;
import granary.protocol.statement.EntrySpan;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One search of the index for a page of a feed or a statement, which runs as a task. Whatever was asked, it reads the
 * pages of about one answer's entries, and the rows of one bucket. Its answer is empty if the index has a hole there,
 * or the archive still lacks the records that would prove it.
 */
final class IndexSearch {
    /** Blocks' records are read this many at a time, since a few large blocks may fill a span. */
    private static final int RECORDS_AT_ONCE = 256;

    private final Disk disk;
    private final StoredBlocks blocks;
    private final ArchiveGap gap;
    private final SealedHead sealed;
    private final AccountIndex.View accounts;
    private final PageReader pages;

    IndexSearch(Disk disk, StoredBlocks blocks, ArchiveGaps gaps, SealedHead sealed, AccountIndex.View accounts) {
        this.disk = disk;
        this.blocks = blocks;
        gap = gaps.highest();
        this.sealed = sealed;
        this.accounts = accounts;
        pages = new PageReader(disk, blocks, gaps);
    }

    /** Reads a member's feed. The member must have had that many entries from the cursor on, at the seal. */
    Optional<List<BlockEntries>> feed(int member, long cursor, int count) {
        Disk.Entry around = disk.last(IndexTable.BY_MEMBER.key(member), IndexTable.BY_MEMBER.key(member, cursor + 1));
        if (around == null) {
            return Optional.empty();
        }
        var rows = new RangeScan(disk, around.key().array(), IndexTable.BY_MEMBER.key(member, cursor + count));
        var byHeight = new TreeMap<Long, List<ProvenEntry>>();
        for (long next = cursor, end = cursor + count; next < end; ) {
            Disk.Entry row = rows.next();
            if (row == null) {
                return Optional.empty();
            }
            FeedRun run = LayoutReader.decode(row.value().array(), FeedRun::read);
            long skipped = next - IndexTable.lastNumberIn(row.key().array());
            if (!canProve(run.height())
                    || skipped < 0
                    || skipped >= run.indexes().size()) {
                return Optional.empty();
            }
            List<ProvenEntry> proven = byHeight.computeIfAbsent(run.height(), _ -> new ArrayList<>());
            for (int at = (int) skipped; at < run.indexes().size() && next < end; at++, next++) {
                proven.add(pages.prove(run.height(), run.indexes().get(at)));
            }
        }
        return Optional.of(byHeight.entrySet().stream()
                .map(block -> new BlockEntries(prove(block.getKey()), block.getValue()))
                .toList());
    }

    /**
     * Reads a page of an account's chain of entries. A later entry is added as proof only if the account has changed
     * since the period, so that its present head proves nothing.
     */
    Optional<EntryChainPage> chain(EntryChainQuery query) {
        if (query.head().equals(Hash.ZERO)) {
            return Optional.of(EntryChainPage.EMPTY);
        }
        var cursor =
                new AccountCursor(disk, pages, accounts, query.account(), query.toMillis(), query.beforeSequence());
        Entry newest = cursor.previous();
        if (isHead(newest, query.head())) {
            return backFrom(newest, cursor, query).map(entries -> new EntryChainPage(entries, Optional.empty()));
        }
        return (query.isAtEnd() ? firstAfter(cursor) : Optional.<EntryProof>empty())
                .filter(later -> isHead(newest, later.entry().previous()))
                .flatMap(later -> backFrom(newest, cursor, query)
                        .map(entries -> new EntryChainPage(entries, Optional.of(later))));
    }

    /** Reads all the ledger's entries from a place on, until the span is full. */
    Optional<EntrySpan> span(EntryPlace from) {
        int most = Math.clamp(sealed.height() - from.height() + 1, 0, EntrySpan.FULL_BLOCKS);
        if (most > 0 && !canProve(from.height())) {
            return Optional.empty();
        }
        var unread = new ArrayDeque<BlockRecord>();
        var taken = new ArrayList<BlockRecord>();
        var slices = new ArrayList<EntrySpan.Slice>();
        for (int bytes = 0; bytes < EntrySpan.FULL_BYTES && taken.size() < most; ) {
            if (unread.isEmpty()) {
                long first = from.height() + taken.size();
                unread.addAll(blocks.records(first, first + Math.min(RECORDS_AT_ONCE, most - taken.size()) - 1));
            }
            BlockRecord block = unread.remove();
            taken.add(block);
            int[] due = EntrySpan.slicesDue(from, block);
            for (int i = 0; i < due.length && bytes < EntrySpan.FULL_BYTES; i++) {
                EntrySlice slice = pages.slice(block.height(), due[i]).orElse(null);
                if (slice == null) {
                    return Optional.empty();
                }
                slices.add(new EntrySpan.Slice(slice.entries(), slice.path()));
                bytes += slice.entries().bytes().length();
            }
        }
        MerkleMultiPath path = sealed.head().history().pathOfRun(from.height(), taken.size(), blocks::subtree);
        return Optional.of(new EntrySpan(from, taken, path, slices, sealed.seal()));
    }

    private static boolean isHead(@Nullable Entry entry, Hash head) {
        return head.equals(entry == null ? Hash.ZERO : entry.hash());
    }

    private static Optional<List<Entry>> backFrom(@Nullable Entry newest, AccountCursor cursor, EntryChainQuery query) {
        var found = new ArrayList<Entry>();
        for (Entry entry = newest; entry != null; ) {
            found.add(entry);
            if (query.startsWith(entry) || found.size() == EntryChainPage.FULL) {
                break;
            }
            Hash previous = entry.previous();
            entry = cursor.previous();
            if (!isHead(entry, previous)) {
                return Optional.empty();
            }
        }
        return Optional.of(found.reversed());
    }

    private Optional<EntryProof> firstAfter(AccountCursor cursor) {
        return cursor.firstAfter(sealed.head().timeMillis())
                .filter(found -> canProve(found.height()))
                .map(found -> new EntryProof(
                        pages.prove(found.height(), found.index()), prove(found.height()), sealed.seal()));
    }

    private boolean canProve(long height) {
        return height > 0 && height <= sealed.height() && gap.endsBefore(height);
    }

    private ProvenBlock prove(long height) {
        return new ProvenBlock(blocks.record(height), sealed.head().history().path(height, blocks::subtree));
    }
}
