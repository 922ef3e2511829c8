package granary.client.journal;

import granary.protocol.port.Disk;
import granary.protocol.port.Writes;
import granary.runtime.disk.DataFolder;
import granary.runtime.disk.DiskFailedException;
import granary.runtime.disk.GroupCommitDisk;
import granary.runtime.monitor.MetricsRegistry;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The payment journal's database, with group commit: writes are made in order, and those that wait share one sync. */
final class JournalDisk implements AutoCloseable {
    private final DataFolder folder;
    private final GroupCommitDisk disk;
    private final CompletableFuture<Void> ended = new CompletableFuture<>();
    private long begun;
    private long synced;

    private JournalDisk(DataFolder folder) {
        this.folder = folder;
        disk = new GroupCommitDisk(folder.open(), Runnable::run, ended::completeExceptionally, new MetricsRegistry());
        var _ = ended.whenComplete((_, _) -> wake(0));
    }

    static JournalDisk open(Path path) {
        DataFolder folder = DataFolder.holdForClient(path);
        try {
            return new JournalDisk(folder);
        } catch (RuntimeException e) {
            folder.close();
            throw e;
        }
    }

    byte @Nullable [] get(byte[] key) {
        requireOpen();
        return disk.get(key);
    }

    List<Disk.Entry> scan(byte[] from, byte[] until, int limit) {
        requireOpen();
        return disk.scan(from, until, limit);
    }

    /** Starts a durable write, and returns its number for {@link #await}. */
    synchronized long begin(Writes writes) {
        disk.sync(writes, () -> wake(1));
        return ++begun;
    }

    /**
     * Waits for a write, and ignores interrupts: a caller that gave up could find its key unused while the write was
     * still under way.
     */
    synchronized void await(long write) {
        boolean interrupted = false;
        while (synced < write) {
            requireOpen();
            try {
                wait();
            } catch (InterruptedException _) {
                interrupted = true;
            }
        }
        if (interrupted) {
            Thread.currentThread().interrupt();
        }
    }

    void sync(Writes writes) {
        await(begin(writes));
    }

    /** Ends the journal, as a failed write does. */
    void fail(DiskFailedException failure) {
        ended.completeExceptionally(failure);
    }

    CompletableFuture<Void> ended() {
        return ended.copy();
    }

    @Override
    public void close() {
        disk.close();
        ended.complete(null);
        folder.close();
    }

    private synchronized void wake(int moreSynced) {
        synced += moreSynced;
        notifyAll();
    }

    void requireOpen() {
        if (ended.isDone()) {
            throw new DiskFailedException("the journal in " + folder + " has failed, or is closed");
        }
    }
}
