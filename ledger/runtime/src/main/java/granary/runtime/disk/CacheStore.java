package granary.runtime.disk;

import granary.protocol.codec.Bytes;
import granary.protocol.port.Disk;
import granary.protocol.port.DiskDamagedException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * A thread-safe key-value store for data that can be fetched again. It keeps no log and never syncs for a caller, so a
 * crash or a copy may lack its latest writes. But it never has a write without all that had finished before it: all its
 * state is in checksummed tables, and a table that is missing, foreign or damaged throws a {@link DiskDamagedException}.
 * Other trouble throws a {@link DiskFailedException}.
 */
public final class CacheStore implements AutoCloseable {
    private static final long MIB = 1 << 20;

    static {
        RocksLibrary.load();
    }

    private final BloomFilter filter = new BloomFilter(10);
    private final LRUCache blocks = new LRUCache(64 * MIB);
    private final WriteOptions unlogged = new WriteOptions().setDisableWAL(true).setMemtableInsertHintPerBatch(true);
    private final ReadOptions memoryOnly = new ReadOptions().setReadTier(ReadTier.BLOCK_CACHE_TIER);
    private final Options options = new Options()
            .setCreateIfMissing(true)
            // Tiered compaction writes random keys far fewer times than the default does.
            .setCompactionStyle(CompactionStyle.UNIVERSAL)
            .setCompressionType(CompressionType.NO_COMPRESSION)
            // Writers then do not wait for each other. No key is ever written by two at once with different values.
            .setUnorderedWrite(true)
            .setWriteBufferSize(32 * MIB)
            // Most keys that are looked up are absent, and a filter saves the search of each write buffer.
            .setMemtablePrefixBloomSizeRatio(0.02)
            .setMemtableWholeKeyFiltering(true)
            .setMaxWriteBufferNumber(4)
            .setMaxBackgroundJobs(6)
            .setMaxFileOpeningThreads(1)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setKeepLogFileNum(2)
            .setStatsDumpPeriodSec(0)
            .setStatsPersistPeriodSec(0)
            .setTableFormatConfig(new BlockBasedTableConfig()
                    // From this version on, a block's checksum also binds it to its file and its place there.
                    .setFormatVersion(6)
                    .setBlockCache(blocks)
                    .setFilterPolicy(filter)
                    .setIndexType(IndexType.kTwoLevelIndexSearch)
                    .setPartitionFilters(true)
                    .setCacheIndexAndFilterBlocks(true)
                    .setPinTopLevelIndexAndFilter(true));

    /** RocksDB would crash the process if it were closed under a call. */
    private final ReadWriteLock closing = new ReentrantReadWriteLock();

    private final RocksDB db;
    private boolean closed;

    private interface Call<T extends @Nullable Object> {
        T make() throws RocksDBException;
    }

    private static final class Value {
        final byte @Nullable [] bytes;

        Value(byte @Nullable [] bytes) {
            this.bytes = bytes;
        }
    }

    public static void preload() {
        // Initialising the class loads the native code.
    }

    /** Opens or creates the store. */
    public CacheStore(Path folder) {
        try {
            db = RocksDB.open(options, folder.toString());
        } catch (RocksDBException e) {
            releaseOptions();
            throw RocksErrors.diagnose(e, true);
        }
    }

    /** What is not in memory is read within the thread's bound, if {@link TimedFiles} has given it one. */
    public byte @Nullable [] get(byte[] key) {
        if (TimedFiles.isBounded()) {
            return fromMemory(key)
                    .orElseGet(
                            () -> TimedFiles.read("cache", List.of(this, Bytes.wrap(key)), () -> new Value(get(key))))
                    .bytes;
        }
        return whileOpen(() -> db.get(key));
    }

    /** Returns nothing if only the disk can tell. */
    private Optional<Value> fromMemory(byte[] key) {
        return whileOpen(() -> {
            try {
                return Optional.of(new Value(db.get(memoryOnly, key)));
            } catch (RocksDBException e) {
                if (e.getStatus() != null && e.getStatus().getCode() == Status.Code.Incomplete) {
                    return Optional.empty();
                }
                throw e;
            }
        });
    }

    /** Writes all the rows or none. Rows in rising order of key are written fastest. */
    public void put(List<Disk.Entry> rows) {
        whileOpen(() -> {
            try (var batch = new WriteBatch()) {
                for (Disk.Entry row : rows) {
                    batch.put(row.key().array(), row.value().array());
                }
                db.write(unlogged, batch);
                return batch.count();
            }
        });
    }

    /** Saves what is only in memory, once the calls in progress have ended. Later calls fail. */
    @Override
    public void close() {
        closing.writeLock().lock();
        try {
            if (!closed) {
                closed = true;
                db.close();
                releaseOptions();
            }
        } finally {
            closing.writeLock().unlock();
        }
    }

    private void releaseOptions() {
        unlogged.close();
        memoryOnly.close();
        options.close();
        blocks.close();
        filter.close();
    }

    private <T extends @Nullable Object> T whileOpen(Call<T> call) {
        closing.readLock().lock();
        try {
            if (closed) {
                throw new DiskFailedException("the cache is closed");
            }
            return call.make();
        } catch (RocksDBException e) {
            throw RocksErrors.diagnose(e, true);
        } finally {
            closing.readLock().unlock();
        }
    }
}
