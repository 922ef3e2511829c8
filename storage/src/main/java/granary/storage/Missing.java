package granary.storage;

import granary.protocol.port.Disk;

/**
 * The pieces of ordered batches that this node lacks.
 *
 * @param owed those that it signed for, which others count on
 * @param gaps those that it never had
 */
record Missing(Backlog owed, Backlog gaps) {
    Missing(Disk disk) {
        this(new Backlog(disk, Table.OWED), new Backlog(disk, Table.GAPS));
    }

    long size() {
        return owed.size() + gaps.size();
    }
}
