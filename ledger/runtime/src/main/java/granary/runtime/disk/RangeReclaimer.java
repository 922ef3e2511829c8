package granary.runtime.disk;

import granary.protocol.codec.Bytes;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compacts the ranges of keys that have moved into files. RocksDB frees their space only when it compacts them, which it does by
 * itself only as new writes push it to. An idle node that converts its history would otherwise need room for all of it twice.
 */
final class RangeReclaimer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RangeReclaimer.class);

    /** Each compaction also flushes, so short volumes must not cause one each. */
    private static final Duration REST = Duration.ofSeconds(20);

    private record Range(Bytes from, Bytes until) {
        Range spanning(Range other) {
            return new Range(
                    Arrays.compareUnsigned(from.array(), other.from.array()) < 0 ? from : other.from,
                    Arrays.compareUnsigned(until.array(), other.until.array()) > 0 ? until : other.until);
        }
    }

    private final RocksDB db;
    private final CompactRangeOptions options = new CompactRangeOptions().setExclusiveManualCompaction(false);

    /** One range for each table, by the first byte of its keys. */
    private final Map<Byte, Range> waiting = new TreeMap<>();

    private final CountDownLatch closed = new CountDownLatch(1);
    private @Nullable Thread thread;

    RangeReclaimer(RocksDB db) {
        this.db = db;
    }

    synchronized void add(byte[] from, byte[] until) {
        waiting.merge(from[0], new Range(Bytes.wrap(from), Bytes.wrap(until)), Range::spanning);
        if (thread == null && closed.getCount() > 0) {
            thread = Thread.ofPlatform().daemon().name("disk-reclaimer").start(this::compactUntilIdle);
        }
    }

    @Override
    public void close() {
        Thread running;
        synchronized (this) {
            closed.countDown();
            running = thread;
        }
        options.setCanceled(true);
        if (running != null) {
            Threads.awaitEnd(running);
        }
        options.close();
    }

    private void compactUntilIdle() {
        for (List<Range> ranges = take(); !ranges.isEmpty(); ranges = take()) {
            try {
                for (Range range : ranges) {
                    db.compactRange(
                            db.getDefaultColumnFamily(),
                            range.from().array(),
                            range.until().array(),
                            options);
                }
                var _ = closed.await(REST.toMillis(), TimeUnit.MILLISECONDS);
            } catch (RocksDBException | InterruptedException e) {
                // If the disk is at fault, the next write says so.
                LOG.info("freeing the space of closed history ended early: {}", e.getMessage());
            }
        }
    }

    private synchronized List<Range> take() {
        List<Range> ranges = closed.getCount() > 0 ? List.copyOf(waiting.values()) : List.of();
        waiting.clear();
        if (ranges.isEmpty()) {
            thread = null;
        }
        return ranges;
    }
}
