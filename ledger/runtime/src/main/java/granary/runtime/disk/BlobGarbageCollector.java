package granary.runtime.disk;

import org.jspecify.annotations.Nullable;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reclaims the space in RocksDB's blob files of large values that were deleted or replaced. RocksDB's own collection
 * rewrites the oldest files whether or not they hold garbage, and most of ours never will. This class rewrites only
 * when half of the space is garbage, so it never copies more than it frees.
 */
final class BlobGarbageCollector implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(BlobGarbageCollector.class);
    private static final long WORTHWHILE_BYTES = 128 << 20;

    private final RocksDB db;
    private final CompactRangeOptions everything = new CompactRangeOptions()
            .setExclusiveManualCompaction(false)
            .setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForceOptimized);
    private long bytesSinceLook;
    private @Nullable Thread sweep;

    BlobGarbageCollector(RocksDB db) {
        this.db = db;
    }

    void wrote(long bytes) throws RocksDBException {
        bytesSinceLook += bytes;
        if (bytesSinceLook < WORTHWHILE_BYTES / 4 || (sweep != null && sweep.isAlive())) {
            return;
        }
        bytesSinceLook = 0;
        long garbageBytes = db.getLongProperty("rocksdb.live-blob-file-garbage-size");
        if (garbageBytes > WORTHWHILE_BYTES && 2 * garbageBytes > db.getLongProperty("rocksdb.live-blob-file-size")) {
            sweep = Thread.ofPlatform().daemon().name("disk-sweeper").start(this::sweep);
        }
    }

    @Override
    public void close() {
        everything.setCanceled(true);
        if (sweep != null) {
            Threads.awaitEnd(sweep);
        }
        everything.close();
    }

    private void sweep() {
        try {
            collectGarbage(true);
            try {
                db.compactRange(db.getDefaultColumnFamily(), null, null, everything);
            } finally {
                collectGarbage(false);
            }
        } catch (RocksDBException e) {
            // If the disk is at fault, the next write says so.
            LOG.info("a sweep of the disk ended early: {}", e.getMessage());
        }
    }

    private void collectGarbage(boolean collect) throws RocksDBException {
        db.setOptions(MutableColumnFamilyOptions.builder()
                .setEnableBlobGarbageCollection(collect)
                .setBlobGarbageCollectionAgeCutoff(1)
                .build());
    }
}
