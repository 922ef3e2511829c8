package granary.execution.index.store;

import granary.execution.ledger.history.EntryTree;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.MerklePath;
import granary.protocol.state.BlockRecord;
import granary.protocol.state.PackedEntries;

/**
 * A slice of a block's entries: those under one node of its Merkle tree, with the path from that node to the root. A
 * block can make 200,000 entries, so they are indexed, stored and sent to other indexers a slice at a time.
 */
public record EntrySlice(long height, int number, MerklePath path, PackedEntries entries) implements Encodable {
    static final int LEVEL = 12;
    public static final int MAX_ENTRIES = 1 << LEVEL;

    /** A slice is stored in pages, so that one entry can be read and proven without the rest. */
    static final int PAGE_LEVEL = 6;

    static final int PAGE_ENTRIES = 1 << PAGE_LEVEL;
    static final int PAGES = MAX_ENTRIES / PAGE_ENTRIES;

    public static int countIn(BlockRecord block) {
        return Math.ceilDiv(block.entries(), MAX_ENTRIES);
    }

    public static EntrySlice read(LayoutReader in) {
        return new EntrySlice(in.i64(), in.i32(), MerklePath.read(in), new PackedEntries(Bytes.wrap(in.sized())));
    }

    /**
     * Verifies a slice that a peer sent, and returns its stored form. Throws {@link MalformedException} unless the
     * slice is that block's.
     */
    public StoredSlice checkedAgainst(BlockRecord block) {
        return StoredSlice.of(
                height, number, new StoredSlice.Hashes(path, verifiedTree(block).level(PAGE_LEVEL)), entries, 0);
    }

    /** Throws {@link MalformedException} unless the slice is that block's. */
    public void requireOf(BlockRecord block) {
        var _ = verifiedTree(block);
    }

    private EntryTree verifiedTree(BlockRecord block) {
        var tree = new EntryTree(entries);
        MalformedException.require(
                height == block.height()
                        && path.proves(tree.root(), number, countIn(block), block.entriesRoot())
                        && entries.count() == Math.min(MAX_ENTRIES, block.entries() - number * MAX_ENTRIES),
                "the entries are not those of the block");
        return tree;
    }

    @Override
    public void write(LayoutWriter out) {
        out.i64(height).i32(number).put(path).sized(entries.bytes().array());
    }
}
