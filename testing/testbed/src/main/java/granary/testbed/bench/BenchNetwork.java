package granary.testbed.bench;

import granary.localnet.LocalNetwork;
import granary.localnet.NetworkPlan;
import granary.localnet.NodeHome;
import granary.localnet.NodeProgram;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.NodeId;
import granary.runtime.SetupException;
import granary.runtime.disk.VoteMarkFile;
import granary.testbed.bench.fault.DiskImage;
import granary.testbed.link.LinkConditions;
import granary.testbed.link.LinkFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The network of a run: the one that is running in the folder, or else a fresh one. Closing stops and deletes a fresh
 * one, and never anything else.
 */
final class BenchNetwork implements AutoCloseable {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(5);

    private final Path dir;
    private final Path out;
    private final boolean isFresh;

    /** Closing may come from Ctrl-C at any moment. It waits for nodes being launched, and none is launched after it. */
    private final ReadWriteLock launches = new ReentrantReadWriteLock();

    private volatile NetworkPlan plan;
    private volatile @Nullable LocalNetwork network;
    private @Nullable Path olderDisks;
    private boolean madeDir;
    private boolean hasFilledDir;
    private boolean closed;

    private BenchNetwork(Path dir, Path out, NetworkPlan plan, @Nullable LocalNetwork running) {
        this.dir = dir;
        this.out = out;
        this.plan = plan;
        this.network = running;
        this.isFresh = running == null;
    }

    /** Only looks. Nothing is started or written until {@link #open}. */
    static BenchNetwork choose(BenchOptions options) {
        Path dir = options.dir();
        if (LocalNetwork.exists(dir)) {
            LocalNetwork found = LocalNetwork.open(dir);
            if (found.nodes().stream().anyMatch(found::mayBeRunning)) {
                options.network().requireMetBy(found.plan());
                return new BenchNetwork(dir, options.out(), found.plan(), found);
            }
            found.close();
        }
        // A stopped ledger, or anything else that is there, is left alone.
        boolean isFree = entries(dir).isEmpty() && !options.out().startsWith(dir);
        Path home =
                isFree ? dir : dir.resolve("bench-" + ProcessHandle.current().pid() + "-" + System.currentTimeMillis());
        return new BenchNetwork(home, options.out(), options.network().freshPlan(Capacity.STANDARD_PER_SECOND), null);
    }

    NetworkPlan plan() {
        return plan;
    }

    /** Gives a fresh network that capacity, unless the user has named one. Call this before {@link #open}. */
    void preferCapacity(int capacity, BenchOptions.Wishes wishes) {
        plan = isFresh ? wishes.freshPlan(capacity) : plan;
    }

    boolean isFresh() {
        return isFresh;
    }

    NodeProgram program() {
        return isFresh ? NodeProgram.TESTBED : network().nodeProgram();
    }

    LocalNetwork network() {
        return Objects.requireNonNull(network);
    }

    void open(Optional<LinkConditions> links) throws TimeoutException {
        if (!isFresh) {
            return;
        }
        unlessClosed(() -> {
            if (!entries(dir).isEmpty()) {
                throw new SetupException("something else has begun to use " + dir);
            }
            madeDir = !Files.exists(dir);
            hasFilledDir = true;
            network = LocalNetwork.create(dir, plan);
            links.ifPresent(usual -> network()
                    .genesis()
                    .nodes()
                    .forEach(node -> LinkFile.write(network().dataDir(node), usual)));
        });
        start(network().genesis().nodes());
        List<NodeId> late = network().awaitReady(network().genesis().nodes(), START_TIMEOUT);
        if (!late.isEmpty()) {
            throw new TimeoutException("%s did not get ready (%s). The logs are in %s"
                    .formatted(late, network().lastLogLine(late.getFirst()), out.resolve("logs")));
        }
    }

    void start(List<NodeId> nodes) {
        unlessClosed(() -> network().start(nodes, program()));
    }

    void startIn(List<NodeHome> homes) {
        unlessClosed(() -> network().startIn(homes, program()));
    }

    /** Beside the data, because links cannot cross file systems. */
    synchronized Path olderDiskOf(NodeId node) {
        if (olderDisks == null) {
            olderDisks = dir.resolve("older-disks-" + ProcessHandle.current().pid());
        }
        return olderDisks.resolve(node.layer() + "-" + node.index());
    }

    void unlessClosed(Runnable step) {
        Lock lock = launches.readLock();
        lock.lock();
        try {
            if (closed) {
                throw new IllegalStateException("the run was stopped");
            }
            step.run();
        } finally {
            lock.unlock();
        }
    }

    @Override
    public void close() {
        Lock lock = launches.writeLock();
        lock.lock();
        try {
            if (!closed) {
                closed = true;
                stopAndDelete();
            }
        } finally {
            lock.unlock();
        }
    }

    private synchronized void stopAndDelete() {
        LocalNetwork used = network;
        try (used) {
            if (used != null && isFresh) {
                // Its data is about to go, so there is nothing for a gentler stop to save.
                used.killAll();
                VoteMarkFile.forget(used.genesis().network());
                keepLogs(used);
            }
        } finally {
            if (olderDisks != null) {
                DiskImage.delete(olderDisks);
            }
            if (hasFilledDir) {
                (madeDir ? List.of(dir) : entries(dir)).forEach(DiskImage::delete);
            }
        }
    }

    private void keepLogs(LocalNetwork used) {
        try {
            Path logs = Files.createDirectories(out.resolve("logs"));
            for (NodeHome home : used.homes()) {
                if (Files.exists(home.log())) {
                    Path kept = logs.resolve(home.dir().getFileName() + ".log");
                    Files.move(home.log(), kept, StandardCopyOption.REPLACE_EXISTING);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<Path> entries(Path folder) {
        if (!Files.exists(folder)) {
            return List.of();
        }
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.toList();
        } catch (IOException e) {
            throw new SetupException("cannot use " + folder + " as a folder", e);
        }
    }
}
