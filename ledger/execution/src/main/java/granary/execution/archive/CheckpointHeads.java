package granary.execution.archive;

import granary.protocol.port.Disk;
import granary.protocol.port.Writes;
import java.nio.ByteBuffer;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * What the database knows of the checkpoints that have no file here. It has the head of one that was pruned, since an archiver takes a
 * checkpoint only if more than f peers name its head. And it notes one that no peer had, so that no later start waits to hear that again.
 */
public record CheckpointHeads(Disk disk) {
    /** No head is this short. */
    private static final int NOTE_BYTES = 1;

    public static void put(Writes writes, long height, byte[] head) {
        writes.put(ArchiveTable.CHECKPOINT_HEAD.key(height), head);
    }

    public static void putUnobtainable(Writes writes, long height) {
        put(writes, height, new byte[NOTE_BYTES]);
    }

    public static void remove(Writes writes, long height) {
        writes.delete(ArchiveTable.CHECKPOINT_HEAD.key(height));
    }

    public Optional<byte[]> at(long height) {
        return Optional.ofNullable(disk.get(ArchiveTable.CHECKPOINT_HEAD.key(height)))
                .filter(stored -> stored.length > NOTE_BYTES);
    }

    /** Returns the heights that have a head, or else those that have a note. */
    public NavigableSet<Long> heights(boolean withHead) {
        return disk
                .scan(
                        ArchiveTable.CHECKPOINT_HEAD.key(0),
                        ArchiveTable.CHECKPOINT_HEAD.key(Long.MAX_VALUE),
                        Integer.MAX_VALUE)
                .stream()
                .filter(row -> (row.value().length() > NOTE_BYTES) == withHead)
                .map(row -> ByteBuffer.wrap(row.key().array()).getLong(1))
                .collect(Collectors.toCollection(TreeSet::new));
    }
}
