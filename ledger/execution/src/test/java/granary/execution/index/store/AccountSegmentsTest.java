package granary.execution.index.store;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.codec.Bytes;
import granary.protocol.port.Disk;
import granary.protocol.port.Writes;
import granary.protocol.state.Entry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class AccountSegmentsTest {
    private static final long BUSY = 1L << 40;
    private static final int ACCOUNTS = 100_000;

    private final RandomGenerator random = new SplittableRandom(1);
    private final AccountSegments segments = new AccountSegments(random.nextLong());
    private final MapDisk disk = new MapDisk();

    /** The simulator's few accounts never share a bucket. These do, six to each. */
    @Test
    void segmentsFindThePagesThatLookingThroughEveryBlockFinds() {
        List<BlockAccounts> blocks = LongStream.rangeClosed(1, 120)
                .mapToObj(height -> new BlockAccounts(
                        height,
                        1000 * height,
                        LongStream.generate(this::account)
                                .limit(1 + random.nextInt(3000))
                                .toArray()))
                .toList();
        for (int first = 0; first < blocks.size(); first += 10) {
            var writes = new Writes();
            segments.put(writes, blocks.subList(first, first + 10));
            disk.write(writes, () -> {});
        }

        LongStream.concat(LongStream.of(BUSY, BUSY + 1, Long.MAX_VALUE), random.longs(500, 0, ACCOUNTS))
                .forEach(account -> assertThat(pagesOf(account))
                        .isEqualTo(blocks.stream()
                                .flatMap(block -> block.pagesOf(account).stream())
                                .toList()));
    }

    private long account() {
        return switch (random.nextInt(1000) / 10) {
            case 0, 1, 2 -> BUSY;
            case 3 -> Long.MAX_VALUE - random.nextInt(5);
            default -> random.nextInt(ACCOUNTS);
        };
    }

    private List<PageAddress> pagesOf(long account) {
        var pages = new ArrayList<PageAddress>();
        RangeScan rows = segments.rows(disk, account, 0, Long.MAX_VALUE);
        for (Disk.Entry row = rows.next(); row != null; row = rows.next()) {
            pages.addAll(0, AccountSegments.pagesOf(disk, row, account));
        }
        return pages;
    }

    private static final class MapDisk implements Disk {
        private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);

        @Override
        public byte @Nullable [] get(byte[] key) {
            return rows.get(key);
        }

        @Override
        public List<Entry> scan(byte[] from, byte[] until, int limit) {
            return rows.subMap(from, until).entrySet().stream()
                    .limit(limit)
                    .map(row -> new Entry(Bytes.wrap(row.getKey()), Bytes.wrap(row.getValue())))
                    .toList();
        }

        @Override
        public @Nullable Entry last(byte[] from, byte[] until) {
            List<Entry> all = scan(from, until, Integer.MAX_VALUE);
            return all.isEmpty() ? null : all.getLast();
        }

        @Override
        public void write(Writes writes, Runnable written) {
            for (Writes.Change change : writes.changes()) {
                var put = (Writes.Put) change;
                rows.put(put.key().array(), put.value().array());
            }
            written.run();
        }

        @Override
        public void sync(Writes writes, Runnable durable) {
            write(writes, durable);
        }
    }
}
