package granary.gateway.watch;

import granary.protocol.state.BlockRecord;
import granary.protocol.state.Seal;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A thread-safe cache of the newest blocks and seals, and of when they arrived. Callers verify all that they put in.
 */
public final class RecentChain {
    /** This covers the minute of {@link RecentThroughput} at some sixty blocks a second. */
    static final int MAX_BLOCKS = 4096;

    private static final int MAX_SAMPLES = 128;

    private final NavigableMap<Long, BlockRecord> records = new TreeMap<>();
    private final NavigableMap<Long, BlockOutline> outlines = new TreeMap<>();

    /**
     * The gateway's wall clock when each height was first covered by a seal. Heights sealed before monitoring began
     * have none.
     */
    private final NavigableMap<Long, Long> sealedAtMillis = new TreeMap<>();

    private final NavigableMap<Long, List<Long>> idTimesMillis = new TreeMap<>();
    private final Deque<Rise> rises = new ArrayDeque<>();
    private @Nullable Sealed sealed;

    private record Rise(long atNanos, long height) {}

    /** The newest seal, and when it came. */
    public record Sealed(Seal seal, long atNanos) {
        public Duration age() {
            return Duration.ofNanos(System.nanoTime() - atNanos);
        }
    }

    public synchronized long finalHeight() {
        return rises.isEmpty() ? 0 : rises.getLast().height;
    }

    public synchronized Optional<Sealed> newestSeal() {
        return Optional.ofNullable(sealed);
    }

    public synchronized Optional<BlockRecord> record(long height) {
        return Optional.ofNullable(records.get(height));
    }

    public synchronized RecentThroughput throughput() {
        return RecentThroughput.of(records, idTimesMillis, sealedAtMillis);
    }

    /** Returns the cached outlines in that range, the newest first. */
    synchronized List<BlockOutline> outlines(long fromHeight, long throughHeight) {
        return List.copyOf(outlines.subMap(fromHeight, true, throughHeight, true)
                .reversed()
                .values());
    }

    synchronized long outlinedHeight() {
        return outlines.isEmpty() ? finalHeight() : outlines.lastKey();
    }

    synchronized long sealedHeight() {
        return sealed == null ? 0 : sealed.seal.height();
    }

    synchronized long finalHeightAt(long nanos) {
        return rises.reversed().stream()
                .filter(rise -> rise.atNanos - nanos <= 0)
                .mapToLong(Rise::height)
                .findFirst()
                .orElse(0);
    }

    synchronized boolean knows(long sealHeight, List<BlockRecord> offered) {
        return sealHeight <= sealedHeight()
                && offered.stream().allMatch(record -> records.containsKey(record.height()));
    }

    /** Waits until the chain is proven to be this long, and returns false if the time runs out first. */
    synchronized boolean reaches(long height, Duration timeout) throws InterruptedException {
        return await(() -> finalHeight() >= height, System.nanoTime() + timeout.toNanos());
    }

    synchronized void awaitSeal(long deadlineNanos) throws InterruptedException {
        var _ = await(() -> sealed != null, deadlineNanos);
    }

    synchronized void finalized(long height) {
        if (height > finalHeight()) {
            rises.add(new Rise(System.nanoTime(), height));
            if (rises.size() > MAX_BLOCKS) {
                rises.removeFirst();
            }
            notifyAll();
        }
    }

    synchronized void ordered(List<BlockOutline> blocks) {
        blocks.forEach(block -> outlines.put(block.header().height(), block));
        finalized(blocks.getLast().header().height());
        trim();
    }

    synchronized void sealed(Seal seal, List<BlockRecord> proven) {
        long nowMillis = System.currentTimeMillis();
        for (BlockRecord record : proven) {
            records.put(record.height(), record);
            if (sealed != null && record.height() > sealedHeight()) {
                sealedAtMillis.put(record.height(), nowMillis);
            }
        }
        if (seal.height() > sealedHeight()) {
            // The first seal may be the last that a stalled ledger made, so its age comes from its own time.
            long ageMillis = sealed == null ? Math.max(0, nowMillis - seal.timeMillis()) : 0;
            sealed = new Sealed(seal, System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(ageMillis));
            notifyAll();
        }
        finalized(seal.height());
        trim();
    }

    synchronized void sampled(long height, List<Long> timesMillis) {
        idTimesMillis.put(height, timesMillis);
        if (idTimesMillis.size() > MAX_SAMPLES) {
            idTimesMillis.pollFirstEntry();
        }
    }

    private boolean await(BooleanSupplier condition, long deadlineNanos) throws InterruptedException {
        while (!condition.getAsBoolean() && System.nanoTime() - deadlineNanos < 0) {
            TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
        }
        return condition.getAsBoolean();
    }

    private void trim() {
        Stream.of(records, outlines, sealedAtMillis).forEach(byHeight -> {
            while (byHeight.size() > MAX_BLOCKS) {
                byHeight.pollFirstEntry();
            }
        });
    }
}
