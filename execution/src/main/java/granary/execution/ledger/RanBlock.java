package granary.execution.ledger;

import granary.protocol.crypto.Hash;
import granary.protocol.state.Attestation;
import granary.protocol.state.BlockRecord;
import java.util.List;

/**
 * All that came of running one block.
 *
 * @param completed the subtrees of history that this block's record completed, by level
 * @param replaced proves rows as they were before this block
 * @param register as this block left it
 * @param entries several times the size of the results, so not to be kept for long
 */
public record RanBlock(
        Head head,
        BlockRecord record,
        ResultTree tree,
        List<Hash> completed,
        Accounts.Replaced replaced,
        Register register,
        EntryTree entries) {
    public long height() {
        return head.height();
    }

    public Attestation attestation() {
        return head.attestation();
    }

    public Undo undo() {
        return replaced.undo();
    }

    public PackedResults results() {
        return tree.packed();
    }
}
