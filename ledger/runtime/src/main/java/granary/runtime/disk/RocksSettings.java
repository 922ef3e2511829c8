package granary.runtime.disk;

import granary.protocol.genesis.Layer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.UInt64AddOperator;
import org.rocksdb.WALRecoveryMode;

/** The RocksDB options for a node of one layer. The native objects here must outlive the database. */
final class RocksSettings implements AutoCloseable {
    private static final long MIB = 1 << 20;
    /** Pieces, blocks and results are written once and kept, so compaction should move only their keys. */
    private static final long BLOB_BYTES = 2048;

    private final BloomFilter filter = new BloomFilter(10);
    private final UInt64AddOperator addition = new UInt64AddOperator();
    private final GaplessReplay replay = new GaplessReplay();
    private final Options options = new Options();
    private final LRUCache cache;
    private final DBOptions database;
    private final ColumnFamilyOptions family;

    RocksSettings(Layer layer) {
        boolean large = layer == Layer.EXECUTION;
        cache = new LRUCache((large ? 128 : 8) * MIB, 2);
        options.setCreateIfMissing(true)
                .setCreateMissingColumnFamilies(true)
                .setParanoidChecks(true)
                // The replay ends at the first bad record. The OpeningCheck says whether that lost a confirmed write.
                .setWalRecoveryMode(WALRecoveryMode.PointInTimeRecovery)
                .setMergeOperator(addition)
                // What a killed process wrote without syncing is made durable before anybody reads it.
                .setAvoidFlushDuringRecovery(false)
                // Preallocating and recycling logs would make syncs cheaper. The gain was not measured: without them a
                // sync took 4 ms at the median. Both are off because they hide where a log ends. Turn them on only if
                // DamageSweepTest still passes. See journal/runtime.md.
                .setAllowFAllocate(false)
                .setMaxBgErrorResumeCount(0)
                .setWriteBufferSize(staggered((large ? 64 : 8) * MIB))
                // Writes stop when all buffers wait for a flush, and a holder of a small committee fills eight a
                // second.
                .setMaxWriteBufferNumber(large ? 3 : 12)
                // Both column families flush together, or an old log could hold the only copy of a write and be lost
                // unnoticed.
                .setAtomicFlush(true)
                // Direct I/O for flushes might save the clearing of fresh pages, which took up to 9% of samples. It is
                // off because its one run was spoilt, so its gain was not measured. Turn it on if a run on a quiet
                // machine shows one. See journal/one-machine.md.
                .setBytesPerSync(MIB)
                // An executor syncs only at a checkpoint, and should not hand the disk seconds of writes all at once.
                .setWalBytesPerSync(large ? MIB : 0)
                // Zstandard shrank an earlier index from 437 to 203 bytes a transfer, but raised its processor time
                // from 12.0 to 19.3 microseconds, so compression is off. Other tables were not measured. Turn it on
                // only if disk is dearer than processors. See journal/index-layout.md.
                .setCompressionType(CompressionType.NO_COMPRESSION)
                // Collecting the garbage in blob files gives back the space of expired pieces. The gain was not
                // measured. It is off because it rewrites a quarter of them at every compaction. BlobGarbageCollector
                // turns it on for one sweep when half of their space is garbage. See journal/runtime.md.
                .setEnableBlobFiles(true)
                .setMinBlobSize(BLOB_BYTES)
                .setMaxBackgroundJobs(large ? 4 : 2)
                .setMaxFileOpeningThreads(1)
                .setMaxOpenFiles(512)
                // An executor's start reads gigabytes of neighbouring values, so the system may read ahead where it
                // sees
                // that pattern. See journal/executor-start.md.
                .setAdviseRandomOnOpen(!large)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
                .setKeepLogFileNum(2)
                .setMaxLogFileSize(MIB)
                .setStatsDumpPeriodSec(0)
                .setStatsPersistPeriodSec(0)
                .setTableFormatConfig(tableFormat());
        if (large) {
            // An executor's flush leaves about 2 MiB of keys, from every table. With the default sizes, each four of
            // them would
            // have a level of up to 256 MiB written again. See journal/flat-ledger.md.
            options.setLevel0FileNumCompactionTrigger(8)
                    .setMaxBytesForLevelBase(32 * MIB)
                    .setTargetFileSizeBase(16 * MIB);
        }
        database = new DBOptions(options).setWalFilter(replay);
        family = new ColumnFamilyOptions(options);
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

    DBOptions database() {
        return database;
    }

    /** Lasting values come first, and then the short-lived ones, whose files thus become garbage whole and are deleted. */
    List<ColumnFamilyDescriptor> families() {
        return List.of(
                new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, family),
                new ColumnFamilyDescriptor("short-lived".getBytes(StandardCharsets.US_ASCII), family));
    }

    /**
     * Returns the column families on disk. A database whose creation was cut short has only the default one. If RocksDB
     * fails to read the list, it returns an empty one and hides the error, which the opening must then find again.
     */
    List<ColumnFamilyDescriptor> familiesIn(Path folder) throws RocksDBException {
        return RocksDB.listColumnFamilies(options, folder.toString()).size() == 1
                ? families().subList(0, 1)
                : families();
    }

    @Override
    public void close() {
        family.close();
        database.close();
        options.close();
        replay.close();
        addition.close();
        filter.close();
        cache.close();
    }
}
