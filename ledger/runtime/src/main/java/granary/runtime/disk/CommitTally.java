package granary.runtime.disk;

import granary.protocol.port.Writes;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/**
 * Shows whether a database still has all of its commits. Each commit stores how many there have been, and also has
 * RocksDB add one to a count. Those additions travel with the commit's data through the logs and tables. So if any log
 * or table drops out, for whatever reason, the count falls short of the stored number. The short-lived column family
 * has tables of its own, and so a count of its own, of the commits that changed it.
 *
 * <p>In each family the tally's keys lie in the other family's range, where no caller's read or write can reach them.
 */
record CommitTally(long commits, long shortLivedCommits) {
    private static final byte[] MADE = {(byte) Writes.SHORT_LIVED, 0};
    private static final byte[] SHORT_LIVED_MADE = {(byte) Writes.SHORT_LIVED, 1};
    private static final byte[] PRESENT = {(byte) Writes.SHORT_LIVED, 2};
    private static final byte[] SHORT_LIVED_PRESENT = {(byte) (Writes.SHORT_LIVED - 1)};

    /** Returns the commits that had been made, as the newest one in the database tells. */
    static CommitTally made(RocksDB db) throws RocksDBException {
        return new CommitTally(decode(db.get(MADE)), decode(db.get(SHORT_LIVED_MADE)));
    }

    /** Returns the commits that are in the database. */
    static CommitTally present(RocksDB db, List<ColumnFamilyHandle> families) throws RocksDBException {
        return new CommitTally(
                decode(db.get(PRESENT)),
                families.size() > 1 ? decode(db.get(families.getLast(), SHORT_LIVED_PRESENT)) : 0);
    }

    /** Counts the batch as the next commit, and returns the tally that holds once it is written. */
    CommitTally count(WriteBatch batch, List<ColumnFamilyHandle> families, boolean changesShortLived)
            throws RocksDBException {
        var next = new CommitTally(commits + 1, shortLivedCommits + (changesShortLived ? 1 : 0));
        batch.put(MADE, encode(next.commits));
        batch.merge(PRESENT, encode(1));
        if (changesShortLived) {
            batch.put(SHORT_LIVED_MADE, encode(next.shortLivedCommits));
            batch.merge(families.getLast(), SHORT_LIVED_PRESENT, encode(1));
        }
        return next;
    }

    /** RocksDB adds numbers that have their lowest byte first. */
    private static byte[] encode(long number) {
        return ByteBuffer.allocate(Long.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putLong(number)
                .array();
    }

    private static long decode(byte @Nullable [] stored) {
        return stored == null || stored.length != Long.BYTES
                ? 0
                : ByteBuffer.wrap(stored).order(ByteOrder.LITTLE_ENDIAN).getLong();
    }
}
