package granary.execution.index.store;

import granary.execution.archive.ArchiveGaps;
import granary.execution.archive.StoredBlocks;
import granary.execution.ledger.history.EntryTree;
import granary.execution.ledger.history.PackedResults;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerklePath;
import granary.protocol.crypto.MerkleTree;
import granary.protocol.port.Disk;
import granary.protocol.state.BlockRecord;
import granary.protocol.state.Entry;
import granary.protocol.state.PackedEntries;
import granary.protocol.state.ProvenEntry;
import granary.protocol.state.Result;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Reads and proves stored entries, for one task. It keeps the last of each thing it read, since neighbours are read together. */
public final class PageReader {
    private record Page(PageAddress address, PackedEntries entries) {}

    private record Lower(PageAddress address, EntryTree tree) {}

    private record Upper(long height, int slice, StoredSlice.Hashes hashes, MerkleTree tree) {}

    private record Results(int number, PackedResults page) {}

    private static final byte[] BLANK_KEY = new byte[EntryView.KEY_BYTES];

    private final Disk disk;
    private final StoredBlocks blocks;
    private final ArchiveGaps gaps;
    private final PageCodec codec = new PageCodec();
    private @Nullable Page page;
    private @Nullable Lower lower;
    private @Nullable Upper upper;
    private @Nullable Results results;

    /** For a caller that knows the results of its blocks to be held. */
    public PageReader(Disk disk, StoredBlocks blocks) {
        this(disk, blocks, new ArchiveGaps(List.of()));
    }

    /** An index can outlast results that were pruned or lost while it was off. A read in those gaps throws {@link ResultsNotHeldException}. */
    public PageReader(Disk disk, StoredBlocks blocks, ArchiveGaps gaps) {
        this.gaps = gaps;
        this.disk = disk;
        this.blocks = blocks;
    }

    PackedEntries entries(PageAddress address) {
        if (page == null || !page.address.equals(address)) {
            long height = address.height();
            if (gaps.touches(height, height)) {
                throw new ResultsNotHeldException(height);
            }
            byte[] stored = require(IndexTable.PAGE.key(height, address.number()));
            page = new Page(address, decode(height, stored));
        }
        return page.entries;
    }

    public Entry entry(long height, int index) {
        PackedEntries entries = entries(PageAddress.ofEntry(height, index));
        MalformedException.require(
                index >= 0 && index % EntrySlice.PAGE_ENTRIES < entries.count(), "a run names no entry");
        return entries.get(index % EntrySlice.PAGE_ENTRIES);
    }

    /** Returns the indexes, within their block, of the account's entries in a page that has some. */
    public List<Integer> indexesOf(long account, PageAddress address) {
        PackedEntries entries = entries(address);
        List<Integer> indexes = IntStream.range(0, entries.count())
                .filter(index -> entries.account(index) == account)
                .mapToObj(index -> address.number() * EntrySlice.PAGE_ENTRIES + index)
                .toList();
        MalformedException.require(!indexes.isEmpty(), "a segment names another account's page");
        return indexes;
    }

    /** Subtrees are aligned, so the Merkle path joins the paths within the page, the slice and the block. */
    public ProvenEntry prove(long height, int index) {
        Entry entry = entry(height, index);
        PageAddress address = PageAddress.ofEntry(height, index);
        EntryTree below = treeOf(address);
        Upper above = upperOf(height, index / EntrySlice.MAX_ENTRIES);
        int inSlice = address.number() % EntrySlice.PAGES;
        List<Hash> roots = above.hashes.pageRoots();
        MalformedException.require(
                inSlice < roots.size() && roots.get(inSlice).equals(below.root()), "a page does not match its root");
        var siblings =
                new ArrayList<>(below.path(index % EntrySlice.PAGE_ENTRIES).siblings());
        siblings.addAll(above.tree.path(inSlice).siblings());
        siblings.addAll(above.hashes.path().siblings());
        return new ProvenEntry(entry, index, new MerklePath(siblings));
    }

    /** Whether all the rows of one of the block's slices are stored. */
    public boolean hasSlice(BlockRecord block, int number) {
        int endPage = Math.min((number + 1) * EntrySlice.PAGES, Math.ceilDiv(block.entries(), EntrySlice.PAGE_ENTRIES));
        return disk.get(IndexTable.SLICE.key(block.height(), number)) != null
                && IntStream.range(number * EntrySlice.PAGES, endPage)
                        .allMatch(page -> disk.get(IndexTable.PAGE.key(block.height(), page)) != null);
    }

    public boolean hasPageBeyond(BlockRecord block) {
        return disk.get(IndexTable.PAGE.key(block.height(), Math.ceilDiv(block.entries(), EntrySlice.PAGE_ENTRIES)))
                != null;
    }

    /** Returns nothing if the slice is not stored, or if the block has no such slice. */
    public Optional<EntrySlice> slice(long height, int number) {
        return Optional.ofNullable(disk.get(IndexTable.SLICE.key(height, number)))
                .map(stored -> {
                    StoredSlice.Hashes hashes = LayoutReader.decode(stored, StoredSlice.Hashes::read);
                    var entries =
                            new LayoutWriter(hashes.pageRoots().size() * EntrySlice.PAGE_ENTRIES * Entry.MIN_BYTES);
                    for (int inSlice = 0; inSlice < hashes.pageRoots().size(); inSlice++) {
                        entries.raw(entries(new PageAddress(height, number * EntrySlice.PAGES + inSlice))
                                .bytes()
                                .array());
                    }
                    return new EntrySlice(
                            height, number, hashes.path(), new PackedEntries(Bytes.wrap(entries.toArray())));
                });
    }

    /** Reads the accounts of a held block. A block with no entries has no pages, and its time does not matter. */
    public BlockAccounts accountsOf(long height) {
        LongStream.Builder accounts = LongStream.builder();
        long timeMillis = 0;
        for (Disk.Entry row :
                disk.scan(IndexTable.PAGE.key(height), IndexTable.PAGE.key(height + 1), Integer.MAX_VALUE)) {
            // The transactions' keys are not needed, and lie in other rows.
            PackedEntries entries = codec.decode(height, row.value().array(), (out, _) -> out.put(BLANK_KEY));
            IntStream.range(0, entries.count()).mapToLong(entries::account).forEach(accounts);
            timeMillis = new EntryView(ByteBuffer.wrap(entries.bytes().array()), 0).timeMillis();
        }
        return new BlockAccounts(height, timeMillis, accounts.build().toArray());
    }

    private PackedEntries decode(long height, byte[] stored) {
        return codec.decode(height, stored, (out, position) -> copyKey(height, position, out));
    }

    /** A result begins with its transaction's key. */
    private void copyKey(long height, int position, ByteBuffer out) {
        int number = position / StoredBlocks.RESULTS_PER_PAGE;
        if (results == null || results.page.height() != height || results.number != number) {
            results = new Results(number, blocks.resultPage(height, number));
        }
        int inPage = position % StoredBlocks.RESULTS_PER_PAGE;
        MalformedException.require(inPage >= 0 && inPage < results.page.count(), "an entry names no result");
        out.put(results.page.bytes().array(), inPage * Result.BYTES, EntryView.KEY_BYTES);
    }

    private EntryTree treeOf(PageAddress address) {
        if (lower == null || !lower.address.equals(address)) {
            lower = new Lower(address, new EntryTree(entries(address)));
        }
        return lower.tree;
    }

    private Upper upperOf(long height, int slice) {
        if (upper == null || upper.height != height || upper.slice != slice) {
            StoredSlice.Hashes hashes =
                    LayoutReader.decode(require(IndexTable.SLICE.key(height, slice)), StoredSlice.Hashes::read);
            upper = new Upper(height, slice, hashes, new MerkleTree(hashes.pageRoots()));
        }
        return upper;
    }

    private byte[] require(byte[] key) {
        byte[] stored = disk.get(key);
        if (stored == null) {
            throw new MalformedException("a part of a slice is missing");
        }
        return stored;
    }
}
