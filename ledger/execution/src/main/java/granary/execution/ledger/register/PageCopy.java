package granary.execution.ledger.register;

import granary.protocol.codec.LayoutReader;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerklePath;
import granary.protocol.crypto.MerkleTree;
import granary.protocol.register.LeafRange;
import granary.protocol.register.ProvenRecords;

/**
 * A copy of one fixed range of the state tree's leaves, which a background task rolls back to a snapshot's height and
 * proves for state sync. The range is a page of the register, and is copied between two blocks with the roots of all
 * pages.
 */
public final class PageCopy {
    private final LeafRange range;
    private final byte[][] leaves;
    private byte[] pageRoots;
    private int records;

    PageCopy(LeafRange range, byte[][] leaves, byte[] pageRoots, int records) {
        this.range = range;
        this.leaves = leaves;
        this.pageRoots = pageRoots;
        this.records = records;
    }

    /** Undoes the latest block that is still in the copy, and returns how many bytes that changed. */
    public int undo(BlockUndo undo) {
        records = undo.records();
        if (undo.pageRoots().length() > 0) {
            pageRoots = undo.pageRoots().array();
        }
        return undo.patches().layOver(range.first(), leaves);
    }

    public ProvenRecords prove() {
        int size = range.size(records);
        var roots = new MerkleTree(new LayoutReader(pageRoots).each(pageRoots.length / Hash.BYTES, Hash::read));
        return new ProvenRecords(
                range, Register.decode(leaves, size), size == 0 ? MerklePath.EMPTY : roots.path(range.index()));
    }
}
