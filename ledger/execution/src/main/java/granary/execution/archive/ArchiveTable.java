package granary.execution.archive;

import granary.protocol.port.Writes;
import granary.protocol.salvage.SalvageRule;
import java.nio.ByteBuffer;

/**
 * The archive's tables on disk, each identified by the first byte of its keys. Bytes from 20 to 31 belong to the block
 * log, and those from 32 to 253 to the index. Heights and counts are never negative, so keys sort as those numbers do.
 */
enum ArchiveTable {
    CHECKPOINT(1),
    GAP(2),
    INDEX_SEED(3),
    /** Block records, by height. */
    RECORD(5),
    /** Results, by height and then page. */
    RESULTS(6),
    /** This node's attestations, by height. */
    ATTESTATION(SalvageRule.ATTESTATIONS_TABLE),
    /** Roots of the history tree's complete subtrees, by last height and then level. */
    SUBTREE(8),
    /** Runs of the id index, by bin and then the first and last heights that the run covers. */
    INDEX(9),
    /** Runs of a key log's entries, by log, then the index after the run, and then its first. */
    KEY_USES(16),
    /** Roots of a key log's complete subtrees, by log, then the index after the subtree, and then level. */
    KEY_SUBTREE(17),
    /** {@link CheckpointHeads}, by height. */
    CHECKPOINT_HEAD(18),
    /** Checkpoint deltas, by generation and then sequence. */
    DELTA(Writes.SHORT_LIVED),
    /** The undo patches of pinned heights, by pin, then page and then run. They are as short-lived as deltas. */
    PINNED_UNDO(Writes.SHORT_LIVED + 1);

    private final byte tag;

    ArchiveTable(int tag) {
        this.tag = (byte) tag;
    }

    int tag() {
        return Byte.toUnsignedInt(tag);
    }

    byte[] key(long... numbers) {
        ByteBuffer key = ByteBuffer.allocate(1 + numbers.length * Long.BYTES).put(tag);
        for (long number : numbers) {
            key.putLong(number);
        }
        return key.array();
    }
}
