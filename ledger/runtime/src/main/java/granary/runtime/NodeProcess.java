package granary.runtime;

import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.genesis.ReleaseTooOldException;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.port.NodeMachine;
import granary.protocol.port.UnreadableDataException;
import granary.runtime.disk.DataFolder;
import granary.runtime.link.ConnectionHook;
import granary.runtime.metrics.OperatorHttpServer;
import granary.runtime.monitor.DefaultLogging;
import granary.runtime.monitor.Release;
import granary.runtime.monitor.StandardError;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one node as a whole process, with its logging, shutdown hook and exit codes. */
public final class NodeProcess {
    /** The exit code of a node that found one of its own invariants broken. */
    public static final int BROKEN = 70;

    /**
     * The exit code of a process that cannot read its data, or lacks the ledger's version of the protocol. Starting it again cannot help, so the systemd units do not
     * restart it.
     */
    public static final int UNREADABLE_DATA = 65;

    private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);

    private NodeProcess() {}

    public static InetSocketAddress usualOperatorAddress(int nodePort) {
        return new InetSocketAddress(
                InetAddress.ofLiteral(OperatorHttpServer.LOOPBACK), OperatorHttpServer.usualPort(nodePort));
    }

    /** Runs until the process is told to stop. Throws a {@link SetupException} if the node cannot start. */
    public static void run(
            NodeIdentity identity,
            DirectorySource directory,
            Path dataDir,
            InetSocketAddress address,
            InetSocketAddress operatorAddress,
            ConnectionHook hook,
            BiFunction<Host, Disk, NodeMachine> factory)
            throws InterruptedException {
        StandardError.detach();
        DefaultLogging.enableInfoLevel();
        NodeId self = identity.self();
        if (self.layer() == Layer.EXECUTION) {
            SignatureWarmUp.startEagerly();
        }
        NodeHost host;
        try {
            ProtocolVersions.require(directory.directory().epoch());
            host = NodeHost.start(
                    identity,
                    directory,
                    dataDir,
                    address,
                    hook,
                    DataFolder::open,
                    factory,
                    cause -> stopAtOnce(self, cause));
        } catch (UnreadableDataException | ReleaseTooOldException e) {
            stopAtOnce(self, e);
            return;
        }
        Thread.setDefaultUncaughtExceptionHandler((_, cause) -> stopAtOnce(self, cause));
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            BoundedStop.run(() -> {
                host.close();
                LOG.info("{} has stopped", self);
            });
            // Left alone, the JVM would report the signal, and a supervisor would take that for a failure.
            Runtime.getRuntime().halt(0);
        }));
        host.serveOperator(operatorAddress);
        HeapPages.touchIfAsked(host::isReady);
        SignatureWarmUp.startOnce(
                () -> self.layer() != Layer.STORAGE || host.epoch().hasLane(self));
        LOG.info(
                "{} is listening on {}:{}, and for its operator on {}:{}, as process {} of release {}",
                self,
                address.getHostString(),
                address.getPort(),
                operatorAddress.getHostString(),
                operatorAddress.getPort(),
                ProcessHandle.current().pid(),
                Release.VERSION);
        Thread.currentThread().join();
    }

    /** A node that cannot trust its own state must sign nothing more, and the other nodes tolerate a crash. */
    private static void stopAtOnce(NodeId self, Throwable cause) {
        boolean unreadable = cause instanceof UnreadableDataException;
        boolean tooOld = cause instanceof ReleaseTooOldException;
        try {
            if (tooOld) {
                LOG.error("{} stops, because {}. Its data is kept", self, cause.getMessage());
            } else if (unreadable) {
                LOG.error("where {} met data that it cannot read", self, cause);
                LOG.error(
                        "{} stops, because this release cannot read its data: {}. No checksum has failed, and the data is"
                                + " kept. Do not delete it. If the release is new, go back to the last one. See 'Unreadable data'"
                                + " in docs/operations.md",
                        self,
                        cause.getMessage());
            } else {
                LOG.error(
                        "{} stops, because it can no longer trust its own state. Keep this log for a report, and start it again",
                        self,
                        cause);
            }
            StandardError.awaitLastLines();
        } finally {
            Runtime.getRuntime().halt(unreadable || tooOld ? UNREADABLE_DATA : BROKEN);
        }
    }
}
