package granary.runtime.disk;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Collections;
import java.util.Map;
import org.rocksdb.AbstractWalFilter;
import org.rocksdb.RocksDBException;
import org.rocksdb.WalProcessingOption;
import org.rocksdb.WriteBatch;

/**
 * Ends the replay of RocksDB's logs at the first gap. A power cut can keep a later part of what was not yet synced, and
 * lose an earlier one. RocksDB stops by itself at a bad checksum, but goes on past a block of zeros, or the lost end of
 * an older log. Whether the gap held anything that was confirmed is for the {@link OpeningCheck} to say.
 */
final class GaplessReplay extends AbstractWalFilter {
    private static final LogRecordFoundResult STOP = new LogRecordFoundResult(WalProcessingOption.STOP_REPLAY, false);

    private long oldestLiveLog;
    private long nextSequence;

    @Override
    public void columnFamilyLogNumberMap(Map<Integer, Long> oldestLogs, Map<String, Integer> families) {
        oldestLiveLog = Collections.min(oldestLogs.values());
    }

    @Override
    public LogRecordFoundResult logRecordFound(long log, String file, WriteBatch batch, WriteBatch replacement) {
        if (log < oldestLiveLog || batch.count() == 0) {
            return LogRecordFoundResult.CONTINUE_UNCHANGED;
        }
        long sequence = sequenceOf(batch);
        if (nextSequence != 0 && sequence != nextSequence) {
            return STOP;
        }
        nextSequence = sequence + batch.count();
        return LogRecordFoundResult.CONTINUE_UNCHANGED;
    }

    @Override
    public String name() {
        return "GaplessReplay";
    }

    /** A batch begins with the sequence number of its first change. */
    private static long sequenceOf(WriteBatch batch) {
        try {
            return ByteBuffer.wrap(batch.data()).order(ByteOrder.LITTLE_ENDIAN).getLong();
        } catch (RocksDBException e) {
            throw new DiskFailedException("cannot replay the log: " + e.getMessage(), e);
        }
    }
}
