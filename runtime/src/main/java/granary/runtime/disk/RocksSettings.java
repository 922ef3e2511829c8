package granary.runtime.disk;

import granary.protocol.genesis.Layer;
import java.util.concurrent.ThreadLocalRandom;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.WALRecoveryMode;

/** How RocksDB is set up. The native objects here must outlive the database. */
final class RocksSettings implements AutoCloseable {
    private static final long MIB = 1 << 20;
    /** Pieces, blocks and results are written once and kept, so compaction should move only their keys. */
    private static final long BLOB_BYTES = 2048;

    private final BloomFilter filter = new BloomFilter(10);
    private final Options options = new Options();
    private final LRUCache cache;

    RocksSettings(Layer layer) {
        boolean large = layer == Layer.EXECUTION;
        cache = new LRUCache((large ? 128 : 8) * MIB, 2);
        options.setCreateIfMissing(true)
                .setParanoidChecks(true)
                // Only a log that ends in mid-record is taken for a crash. Any bad checksum is damage.
                .setWalRecoveryMode(WALRecoveryMode.TolerateCorruptedTailRecords)
                // What a killed process wrote without syncing is made durable before anybody reads it.
                .setAvoidFlushDuringRecovery(false)
                .setAllowFAllocate(false)
                .setMaxBgErrorResumeCount(0)
                .setWriteBufferSize(staggered((large ? 24 : 8) * MIB))
                .setMaxWriteBufferNumber(3)
                .setBytesPerSync(MIB)
                .setCompressionType(CompressionType.NO_COMPRESSION)
                .setEnableBlobFiles(true)
                .setMinBlobSize(BLOB_BYTES)
                .setMaxBackgroundJobs(large ? 4 : 2)
                .setMaxFileOpeningThreads(1)
                .setMaxOpenFiles(512)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
                .setKeepLogFileNum(2)
                .setMaxLogFileSize(MIB)
                .setStatsDumpPeriodSec(0)
                .setStatsPersistPeriodSec(0)
                .setTableFormatConfig(tableFormat());
    }

    /** Indexes and filters grow with history, so they are cut into small parts that share the cache with the data. */
    private BlockBasedTableConfig tableFormat() {
        return new BlockBasedTableConfig()
                .setBlockCache(cache)
                .setFilterPolicy(filter)
                .setIndexType(IndexType.kTwoLevelIndexSearch)
                .setPartitionFilters(true)
                .setCacheIndexAndFilterBlocks(true)
                .setPinTopLevelIndexAndFilter(true);
    }

    /** The nodes of a layer all write the same amount. With equal buffers they would all flush, and stall, together. */
    private static long staggered(long mostBytes) {
        return ThreadLocalRandom.current().nextLong(mostBytes / 2, mostBytes);
    }

    Options options() {
        return options;
    }

    @Override
    public void close() {
        options.close();
        filter.close();
        cache.close();
    }
}
