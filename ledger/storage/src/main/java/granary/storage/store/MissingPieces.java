package granary.storage.store;

import granary.protocol.port.Disk;

/**
 * The repair queues of the pieces of ordered batches that this node lacks.
 *
 * @param owed the pieces that it signed for, which others depend on
 * @param gaps the pieces that it never signed for
 */
public record MissingPieces(RepairQueue owed, RepairQueue gaps) {
    public MissingPieces(Disk disk) {
        this(new RepairQueue(disk, StorageTable.OWED), new RepairQueue(disk, StorageTable.GAPS));
    }

    public long size() {
        return owed.size() + gaps.size();
    }
}
