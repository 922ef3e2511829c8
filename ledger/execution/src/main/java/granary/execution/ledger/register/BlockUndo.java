package granary.execution.ledger.register;

import granary.protocol.codec.Bytes;

/**
 * The undo record of one block, which holds what it overwrote in the register. If the block changed nothing, the
 * patches and the roots are empty.
 *
 * @param records how many records the register had before the block
 * @param pageRoots the earlier root of every page
 */
public record BlockUndo(int records, LeafPatches patches, Bytes pageRoots) {
    public int bytes() {
        return patches.bytes() + pageRoots.length();
    }
}
