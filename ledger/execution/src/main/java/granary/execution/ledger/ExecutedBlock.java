package granary.execution.ledger;

import granary.execution.ledger.history.EntryTree;
import granary.execution.ledger.history.LedgerHead;
import granary.execution.ledger.history.PackedResults;
import granary.execution.ledger.history.ResultTree;
import granary.execution.ledger.keys.KeyLogGrowth;
import granary.execution.ledger.register.BlockUndo;
import granary.execution.ledger.register.RegisterChange;
import granary.protocol.crypto.Hash;
import granary.protocol.state.Attestation;
import granary.protocol.state.BlockRecord;
import java.util.List;

/**
 * The output of executing one block.
 *
 * @param completed the subtrees of history that this block's record completed, by level
 * @param change what the block did to the register
 * @param entries the block's entries, which are several times the size of the results and should not be kept for long
 * @param keyLogs what the block appended to each key log that it changed
 */
public record ExecutedBlock(
        LedgerHead head,
        BlockRecord record,
        ResultTree tree,
        List<Hash> completed,
        RegisterChange change,
        EntryTree entries,
        List<KeyLogGrowth> keyLogs) {
    public long height() {
        return head.height();
    }

    public Attestation attestation() {
        return head.attestation();
    }

    public BlockUndo undo() {
        return change.undo();
    }

    public PackedResults results() {
        return tree.packed();
    }
}
