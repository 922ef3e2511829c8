package granary.ordering.chain;

import granary.protocol.port.Clock;
import granary.protocol.port.Disk;
import granary.protocol.port.ImmutableFiles;
import granary.protocol.port.VoteMark;
import granary.protocol.port.Writes;
import granary.protocol.state.Entry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A disk that buffers writes that need no sync, and passes them on with the next write that does. A view makes seven
 * small writes and two syncs, and waking the disk for each cost more than the writing. The order is kept, so a crash
 * still loses only a tail.
 */
public final class WriteCoalescingDisk implements Disk {
    /** Writes are flushed after this long even without a sync, as on a node that is not voting. */
    private static final long MAX_HELD_MILLIS = 250;

    /** How many changes that need no sync may wait for one that does. */
    private static final int MAX_HELD_CHANGES = 64;

    private final Disk disk;
    private final Clock clock;
    private Writes held = new Writes();
    private List<Runnable> callbacks = new ArrayList<>();
    private Clock.Timer timer = Clock.Timer.NONE;

    public WriteCoalescingDisk(Disk disk, Clock clock) {
        this.disk = disk;
        this.clock = clock;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        return disk.get(key);
    }

    @Override
    public List<Entry> scan(byte[] from, byte[] until, int limit) {
        return disk.scan(from, until, limit);
    }

    @Override
    public Skimmed skim(byte[] from, byte[] until, int limit, long mostBytes) {
        return disk.skim(from, until, limit, mostBytes);
    }

    @Override
    public @Nullable Entry last(byte[] from, byte[] until) {
        return disk.last(from, until);
    }

    @Override
    public void write(Writes writes, Runnable written) {
        if (callbacks.isEmpty()) {
            timer = clock.after(MAX_HELD_MILLIS, () -> handOver(false));
        }
        hold(writes, written);
        if (held.changes().size() >= MAX_HELD_CHANGES) {
            handOver(false);
        }
    }

    @Override
    public void reclaim(byte[] from, byte[] until) {
        disk.reclaim(from, until);
    }

    @Override
    public ImmutableFiles files() {
        return disk.files();
    }

    @Override
    public VoteMark voteMark() {
        return disk.voteMark();
    }

    @Override
    public void sync(Writes writes, Runnable durable) {
        hold(writes, durable);
        handOver(true);
    }

    private void hold(Writes writes, Runnable callback) {
        held.append(writes);
        callbacks.add(callback);
    }

    private void handOver(boolean sync) {
        Writes writes = held;
        List<Runnable> waiting = callbacks;
        held = new Writes();
        callbacks = new ArrayList<>();
        timer.cancel();
        Runnable done = () -> waiting.forEach(Runnable::run);
        if (sync) {
            disk.sync(writes, done);
        } else {
            disk.write(writes, done);
        }
    }
}
