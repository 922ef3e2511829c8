package granary.runtime;

import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Role;
import granary.protocol.genesis.Seat;
import granary.protocol.membership.Directory;
import granary.protocol.membership.DiskMembership;
import granary.protocol.message.NodeStatus;
import granary.protocol.port.Disk;
import granary.protocol.port.DiskDamagedException;
import granary.protocol.port.DiskHeader;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.port.NodeMachine;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.rows.LostRowsException;
import granary.protocol.salvage.SalvageRule;
import granary.runtime.disk.BlockingStore;
import granary.runtime.disk.DataFolder;
import granary.runtime.disk.DatabaseSalvage;
import granary.runtime.disk.DiskFailedException;
import granary.runtime.disk.GroupCommitDisk;
import granary.runtime.disk.HistoryFolder;
import granary.runtime.disk.UnreplacedFiles;
import granary.runtime.link.ConnectionHook;
import granary.runtime.link.Transport;
import granary.runtime.metrics.OperatorHttpServer;
import granary.runtime.monitor.MetricsRegistry;
import granary.runtime.monitor.ThrottledLog;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one node, and restarts its state machine as a new incarnation after a disk fault. If the disk fails, the machine
 * is ended as in a crash and another starts when the disk works again. If the data is damaged, it is set aside and the
 * next incarnation starts with only the history that could be salvaged. Data that is only unreadable is kept, and no other incarnation starts.
 *
 * <p>The host is in one of four states.
 *
 * <ul>
 *   <li><b>Running</b> to <b>halted</b>, when the disk fails or the data is damaged.
 *   <li><b>Halted</b> to <b>running</b>, when the disk can be opened again, which is tried every second. If the
 *       data folder has gone, the node waits for it, and never makes another.
 *   <li><b>Running</b> to <b>failed</b>, when the machine throws anything else. No other incarnation starts.
 *   <li>Any state to <b>closed</b>, which is final.
 * </ul>
 */
public final class NodeHost implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NodeHost.class);
    private static final long RETRY_MILLIS = 1_000;

    private final NodeIdentity identity;
    private final DataFolder folder;
    private final Function<DataFolder, BlockingStore> opener;
    private final BiFunction<Host, Disk, NodeMachine> factory;
    private final Consumer<Throwable> onFailure;
    private final EventLoopGroup loops = Transport.eventLoops("node", 1);
    private final EventLoop loop = loops.next();
    /** Opens and closes the disk, which takes too long for the event loop. */
    private final ScheduledExecutorService supervisor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("supervisor").factory());

    private final MetricsRegistry metrics = new MetricsRegistry();
    private final ThrottledLog log = new ThrottledLog(LOG);
    private final WorkerPools pools;
    private final NodeDispatcher dispatcher;
    private volatile @Nullable Incarnation incarnation;
    private volatile @Nullable GroupCommitDisk disk;
    private @Nullable OperatorHttpServer operatorPort;
    private @Nullable DatabaseSalvage salvage;
    private @Nullable String lastFailure;
    private boolean damaged;
    private boolean closed;

    private NodeHost(
            NodeIdentity identity,
            DirectorySource directory,
            DataFolder folder,
            ConnectionHook hook,
            Function<DataFolder, BlockingStore> opener,
            BiFunction<Host, Disk, NodeMachine> factory,
            Consumer<Throwable> onFailure) {
        this.identity = identity;
        this.folder = folder;
        this.opener = opener;
        this.factory = factory;
        this.onFailure = onFailure;
        pools = WorkerPools.forNode(identity.self().layer());
        dispatcher = new NodeDispatcher(loop, identity, directory, pools, hook, metrics, this::diskWaitMillis);
    }

    /**
     * Creates the data of a node that has never run. Calling this for one that has would hide the loss of its votes and
     * promises, so nothing that starts a node may call it.
     */
    public static void createData(Epoch epoch, NodeId node, Path dataDir) {
        try (DataFolder folder = hold(dataDir, node)) {
            if (!folder.isEmpty()) {
                throw new SetupException("the data folder " + dataDir + " is not empty");
            }
            try (BlockingStore store = folder.open()) {
                store.apply(List.of(DiskHeader.of(epoch, node)), true);
            }
        } catch (DiskFailedException e) {
            throw new SetupException("cannot create " + node + ": " + e.getMessage(), e);
        }
    }

    /**
     * Throws a {@link SetupException} if the folder or the port is not this node's to use, and an {@link
     * UnreadableDataException} if this release cannot open the data.
     *
     * @param onFailure is told if the machine or one of its tasks throws. The machine has been ended, for good
     */
    public static NodeHost start(
            NodeIdentity identity,
            Path dataDir,
            BiFunction<Host, Disk, NodeMachine> factory,
            Consumer<Throwable> onFailure) {
        return start(
                identity,
                DirectorySource.of(Directory.of(identity.verifier())),
                dataDir,
                addressInGenesis(identity),
                ConnectionHook.NONE,
                DataFolder::open,
                factory,
                onFailure);
    }

    static InetSocketAddress addressInGenesis(NodeIdentity identity) {
        Seat seat = identity.epoch().seat(identity.self());
        return new InetSocketAddress(seat.host(), seat.port());
    }

    static NodeHost start(
            NodeIdentity identity,
            DirectorySource directory,
            Path dataDir,
            InetSocketAddress address,
            ConnectionHook hook,
            Function<DataFolder, BlockingStore> opener,
            BiFunction<Host, Disk, NodeMachine> factory,
            Consumer<Throwable> onFailure) {
        DataFolder folder = hold(dataDir, identity.self());
        var host = new NodeHost(identity, directory, folder, hook, opener, factory, onFailure);
        try {
            host.checkDiskHeaderWithoutWriting();
            host.dispatcher.links().listen(identity.self(), address);
            host.beginIncarnation();
            host.later(RETRY_MILLIS, () -> host.review(new UnreplacedFiles(folder)));
            return host;
        } catch (IOException e) {
            host.close();
            throw new SetupException(String.valueOf(e.getMessage()), e);
        } catch (RuntimeException e) {
            host.close();
            throw e;
        }
    }

    private static DataFolder hold(Path dataDir, NodeId node) {
        try {
            return DataFolder.hold(dataDir, node.layer());
        } catch (DiskFailedException e) {
            throw new SetupException(String.valueOf(e.getMessage()), e);
        }
    }

    boolean isReady() {
        return dispatcher.lastStatus().state() == NodeStatus.State.READY;
    }

    Epoch epoch() {
        return dispatcher.links().roster().directory().epoch();
    }

    /** Serves metrics, health and readiness until this is closed. */
    public synchronized void serveOperator(InetSocketAddress address) {
        var subject = new HostedNode(
                identity, folder.path(), metrics, loop, dispatcher, pools, () -> incarnation, () -> disk);
        operatorPort = OperatorHttpServer.open(subject, address);
    }

    /** This method must not be called on the machine's own thread. */
    @Override
    public synchronized void close() {
        if (closed) {
            return;
        }
        closed = true;
        if (operatorPort != null) {
            operatorPort.close();
        }
        endIncarnation();
        loop.submit(dispatcher.links()::close).awaitUninterruptibly();
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        supervisor.shutdown();
        pools.close();
        folder.close();
    }

    private synchronized void beginIncarnation() {
        var next = new Incarnation(loop, pools, cause -> later(0, () -> onMachineFailed(cause)));
        incarnation = next;
        try {
            if (folder.regain()) {
                // What was found wrong with the last folder says nothing of this one.
                damaged = false;
                checkDiskHeaderWithoutWriting();
            }
            if (damaged) {
                folder.setAside();
                damaged = false;
            }
            if (lastFailure != null) {
                folder.requireReadableAfter(lastFailure);
                lastFailure = null;
            }
            DatabaseSalvage begun = folder.salvage(new SalvageRule(identity));
            salvage = begun;
            if (begun != null) {
                later(0, () -> salvageMore(begun));
                return;
            }
            GroupCommitDisk opened = openDisk(next);
            disk = opened;
            if (!hasDiskHeader(opened::get) && identity.role() != Role.NEWCOMER) {
                LOG.warn(
                        "{} holds no data, so {} has lost its disk and will recover it. If the disk is merely not mounted, mount it",
                        folder,
                        identity.self());
            }
            loop.execute(() -> dispatcher.begin(next, opened, host -> factory.apply(host, opened)));
        } catch (DiskFailedException | DiskDamagedException e) {
            onMachineFailed(e);
        }
    }

    /** Each file is a step of its own, so that the node can be stopped between two. */
    private void salvageMore(DatabaseSalvage current) {
        try {
            if (current.filesLeft() > 0) {
                String reason =
                        "salvaging the history in its damaged database: " + current.filesLeft() + " files to go";
                loop.execute(() -> dispatcher.halt(reason));
                current.salvageNextFile();
                later(0, () -> salvageMore(current));
                return;
            }
            LOG.error(
                    "the damaged data is now in {}; starting with the {} records of history that were salvaged from it",
                    folder.path().resolve(current.finish()),
                    current.rows());
            endIncarnation();
            later(0, this::beginIncarnation);
        } catch (DiskFailedException | DiskDamagedException e) {
            onMachineFailed(e);
        }
    }

    private void review(UnreplacedFiles files) {
        files.review(
                disk != null && dispatcher.lastStatus().verified(),
                () -> CompletableFuture.completedFuture(dispatcher)
                        .thenComposeAsync(NodeDispatcher::peersCanReplaceHistory, loop)
                        .completeOnTimeout(false, 2 * RETRY_MILLIS, TimeUnit.MILLISECONDS)
                        .join());
        later(RETRY_MILLIS, () -> review(files));
    }

    private GroupCommitDisk openDisk(Incarnation user) {
        HistoryFolder files = folder.openFiles();
        try {
            return new GroupCommitDisk(openInThisFormat(), files, user, user::fail, metrics);
        } catch (RuntimeException e) {
            files.close();
            throw e;
        }
    }

    private BlockingStore openInThisFormat() {
        BlockingStore store = opener.apply(folder);
        try {
            if (hasDiskHeader(store::get)) {
                DiskHeader.upgradeOf(store::get, identity.epoch(), identity.self())
                        .ifPresent(header -> {
                            store.apply(List.of(header), true);
                            LOG.info(
                                    "{} is now in format {}, which earlier releases cannot open",
                                    folder,
                                    DiskHeader.FORMAT);
                        });
            }
            return store;
        } catch (RuntimeException e) {
            store.close();
            throw e;
        }
    }

    /** Opening a store to write rewrites its files, which must not happen to another release's data, or another node's. */
    private void checkDiskHeaderWithoutWriting() {
        if (DataFolder.holdsData(folder.path())) {
            try (BlockingStore store = folder.openToRead()) {
                var _ = hasDiskHeader(store::get);
            } catch (DiskFailedException | DiskDamagedException e) {
                LOG.debug("the incarnation will meet this too, and deal with it: {}", e.getMessage());
            }
        }
    }

    private boolean hasDiskHeader(DiskHeader.Lookup lookup) {
        try {
            boolean isOn = DiskHeader.isOn(lookup, identity.epoch(), identity.self());
            DiskMembership.requireOwner(lookup, identity);
            return isOn;
        } catch (IllegalStateException e) {
            throw new SetupException(folder + ": " + e.getMessage(), e);
        }
    }

    private void onMachineFailed(Throwable cause) {
        switch (cause) {
            case DiskDamagedException _ -> {
                damaged = true;
                metrics.count("disk.damaged", 1);
                LOG.error(
                        "the data in {} is damaged: {}. The node will recover from its peers; check the disk",
                        folder,
                        cause.getMessage());
                haltAndRetry("its data is damaged, and is being set aside: " + cause.getMessage());
            }
            case DiskFailedException _ -> {
                String reason = "it signs nothing until its disk works again: " + cause.getMessage();
                lastFailure = String.valueOf(cause.getMessage());
                metrics.count("disk.failures", 1);
                log.warn(
                        "disk",
                        () -> identity.self() + " is halted; " + reason
                                + ". Free space or mend the disk, and it resumes by itself");
                haltAndRetry(reason);
            }
            case LostRowsException _ -> {
                LOG.error("a reader did not expect a lost file, so the node starts over. Report this as a bug", cause);
                haltAndRetry("it starts over, since " + cause.getMessage());
            }
            default -> {
                loop.execute(() -> dispatcher.halt("it failed: " + cause));
                onFailure.accept(cause);
            }
        }
    }

    private long diskWaitMillis() {
        GroupCommitDisk opened = disk;
        return opened == null ? 0 : opened.waitMillis();
    }

    private void haltAndRetry(String reason) {
        loop.execute(() -> dispatcher.halt(reason));
        endIncarnation();
        later(RETRY_MILLIS, this::beginIncarnation);
    }

    private void endIncarnation() {
        if (incarnation != null) {
            incarnation.end();
        }
        if (disk != null) {
            disk.close();
        }
        if (salvage != null) {
            salvage.close();
        }
        salvage = null;
        incarnation = null;
        disk = null;
    }

    private void later(long delayMillis, Runnable step) {
        try {
            var _ = supervisor.schedule(() -> unlessClosed(step), delayMillis, TimeUnit.MILLISECONDS);
        } catch (RejectedExecutionException closedMeanwhile) {
            LOG.debug("{} is closed, and starts no other incarnation", identity.self());
        }
    }

    private synchronized void unlessClosed(Runnable step) {
        try {
            if (!closed) {
                step.run();
            }
        } catch (RuntimeException | Error e) {
            onFailure.accept(e);
        }
    }
}
