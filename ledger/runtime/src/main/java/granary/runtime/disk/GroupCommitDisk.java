package granary.runtime.disk;

import granary.protocol.port.Disk;
import granary.protocol.port.ImmutableFiles;
import granary.protocol.port.Monitor;
import granary.protocol.port.Writes;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Implements the asynchronous {@link Disk} port on a {@link BlockingStore}, with group commit. It serves one
 * incarnation of a node. One thread writes, and all writes that were queued during one sync share the next. That
 * thread also has the store check its files, so that a lost disk is noticed even if nothing is written to it.
 */
public final class GroupCommitDisk implements Disk, AutoCloseable {
    private static final long MAX_GROUP_BYTES = 4 << 20;
    private static final long CHECK_FILES_MILLIS = 1_000;

    private final BlockingStore store;
    private final HistoryFolder files;
    private final Executor callbacks;
    private final Consumer<Throwable> failed;
    private final Monitor monitor;
    private final Queue<Request> queue = new ConcurrentLinkedQueue<>();
    private final WriteTimer timer = new WriteTimer();
    private final Thread writer;
    private volatile boolean closed;
    private volatile @Nullable WriteTimer beside;

    private record Request(Writes writes, boolean sync, Runnable callback) {}

    /** After a failure nothing more is written, and no callback comes. */
    public GroupCommitDisk(
            BlockingStore store, HistoryFolder files, Executor callbacks, Consumer<Throwable> failed, Monitor monitor) {
        this.store = store;
        this.files = files;
        this.callbacks = callbacks;
        this.failed = failed;
        this.monitor = monitor;
        writer = Thread.ofPlatform().daemon().name("disk").unstarted(this::writeUntilClosed);
        writer.start();
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        return store.get(key);
    }

    @Override
    public List<Entry> scan(byte[] from, byte[] until, int limit) {
        return store.scan(from, until, limit);
    }

    @Override
    public Skimmed skim(byte[] from, byte[] until, int limit, long mostBytes) {
        return store.skim(from, until, limit, mostBytes);
    }

    @Override
    public @Nullable Entry last(byte[] from, byte[] until) {
        return store.last(from, until);
    }

    @Override
    public void write(Writes writes, Runnable written) {
        submit(new Request(writes, false, written));
    }

    @Override
    public void sync(Writes writes, Runnable durable) {
        submit(new Request(writes, true, durable));
    }

    @Override
    public void reclaim(byte[] from, byte[] until) {
        store.reclaim(from, until);
    }

    @Override
    public ImmutableFiles files() {
        return files;
    }

    public int waitingWrites() {
        return queue.size();
    }

    /** Returns how long the write in progress has taken so far, here or beside this disk, or zero if there is none. */
    public long waitMillis() {
        WriteTimer other = beside;
        return Math.max(timer.waitMillis(), other == null ? 0 : other.waitMillis());
    }

    /** Counts the writes of a file on another disk, without which the node cannot work either. */
    void alsoWaitFor(WriteTimer other) {
        beside = other;
    }

    /** Drops what is still queued, as a crash would. */
    @Override
    public void close() {
        closed = true;
        LockSupport.unpark(writer);
        Threads.awaitEnd(writer);
        files.close();
        store.close();
    }

    private void submit(Request request) {
        queue.add(request);
        LockSupport.unpark(writer);
    }

    private void writeUntilClosed() {
        try {
            long checkedNanos = System.nanoTime();
            while (!closed) {
                long dueInNanos = checkedNanos + CHECK_FILES_MILLIS * 1_000_000 - System.nanoTime();
                if (dueInNanos <= 0) {
                    timer.time(store::checkFiles);
                    files.makeRoomForDatabase();
                    checkedNanos = System.nanoTime();
                }
                List<Request> group = takeGroup();
                if (group.isEmpty()) {
                    LockSupport.parkNanos(this, dueInNanos);
                } else {
                    commit(group);
                }
            }
        } catch (RuntimeException | Error e) {
            failed.accept(e);
        }
    }

    private List<Request> takeGroup() {
        var group = new ArrayList<Request>();
        long bytes = 0;
        while (bytes < MAX_GROUP_BYTES && !queue.isEmpty()) {
            Request request = queue.remove();
            group.add(request);
            bytes += request.writes().putBytes();
        }
        if (bytes > 0) {
            monitor.count("disk.written_bytes", bytes);
        }
        return group;
    }

    private void commit(List<Request> group) {
        boolean sync = group.stream().anyMatch(Request::sync);
        long startNanos = System.nanoTime();
        // A request without changes only waits for those before it.
        if (sync
                || group.stream()
                        .anyMatch(request -> !request.writes().changes().isEmpty())) {
            timer.time(() -> store.apply(group.stream().map(Request::writes).toList(), sync));
        }
        group.forEach(request -> callbacks.execute(request.callback()));
        if (sync) {
            monitor.count("disk.syncs", 1);
            monitor.time("disk_sync", Math.round((System.nanoTime() - startNanos) / 1e6));
        }
    }
}
