package granary.cli.operate;

import granary.localnet.LocalGateway;
import granary.localnet.LocalNetwork;
import granary.localnet.NodeReport;
import granary.protocol.genesis.FaultMargin;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Seat;
import granary.runtime.SetupException;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Waits for a local network's nodes to start, and reports their progress. */
final class StartupWatcher {
    private static final Duration LONGEST_WAIT = Duration.ofMinutes(3);
    /** The wait after quorum is short, since a node that has lost its disk may need far longer, and is not needed. */
    private static final Duration WAIT_FOR_STRAGGLERS = Duration.ofSeconds(20);

    /** A storage node that may have run before works at once, but is ready only about this much later. */
    private static final Duration WAIT_FOR_OLD_PROMISES = Duration.ofSeconds(40);

    private static final Duration WAIT_FOR_GATEWAY = Duration.ofMinutes(1);
    private static final Duration EACH_ANSWER = Duration.ofSeconds(2);
    private static final Duration POLL = Duration.ofMillis(300);
    private static final Duration BETWEEN_REPORTS = Duration.ofSeconds(2);

    private StartupWatcher() {}

    /**
     * Waits for every node, or failing that for a quorum of each layer. Throws if a node's process ends.
     *
     * @param storageReady whether to wait until the storage nodes are ready, and not only until they work
     * @return false if waiting is in vain, since ordering needs a recovery
     */
    static boolean await(LocalNetwork network, boolean storageReady, Consumer<String> progress)
            throws InterruptedException {
        Instant deadline = Instant.now().plus(LONGEST_WAIT);
        Duration patience = storageReady ? WAIT_FOR_STRAGGLERS.plus(WAIT_FOR_OLD_PROMISES) : WAIT_FOR_STRAGGLERS;
        Instant nextReport = Instant.now().plus(BETWEEN_REPORTS);
        while (Instant.now().isBefore(deadline)) {
            List<NodeReport> reports = network.status(network.nodes(), EACH_ANSWER);
            for (NodeReport report : reports) {
                if (report.isStopped()) {
                    throw failureOf(network, report.node());
                }
            }
            if (reports.stream().allMatch(report -> hasStarted(report, storageReady))) {
                return true;
            }
            var overview = new NetworkOverview(network.epoch(), reports);
            if (overview.hasLostOrdering()) {
                return false;
            }
            List<FaultMargin> margins = overview.margins();
            Instant now = Instant.now();
            if (margins.stream().allMatch(FaultMargin::hasQuorum)) {
                deadline = Collections.min(List.of(deadline, now.plus(patience)));
            }
            if (now.isAfter(nextReport)) {
                progress.accept(
                        margins.stream().map(StartupWatcher::count).collect(Collectors.joining(", ", "Ready: ", "")));
                nextReport = now.plus(BETWEEN_REPORTS);
            }
            Thread.sleep(POLL);
        }
        return true;
    }

    /**
     * Waits until this host's nodes accept connections. Asking for their status would cost a client's start and a
     * hundred handshakes, while the nodes need the processors.
     */
    static boolean awaitListening(LocalNetwork network) throws InterruptedException {
        Instant deadline = Instant.now().plus(LONGEST_WAIT);
        for (NodeId node : network.hosted()) {
            while (!isListening(network.genesis().seat(node))) {
                if (network.process(node).isEmpty()) {
                    throw failureOf(network, node);
                }
                if (Instant.now().isAfter(deadline)) {
                    return false;
                }
                Thread.sleep(POLL);
            }
        }
        return true;
    }

    /** A gateway listens before it has links and has read its keys. Whoever calls it right after {@code up} needs both. */
    static void awaitReady(LocalGateway gateway, Consumer<String> progress) throws InterruptedException {
        Instant deadline = Instant.now().plus(WAIT_FOR_GATEWAY);
        while (saysNotReady(gateway)) {
            if (Instant.now().isAfter(deadline)) {
                progress.accept("The gateway is not ready yet. Its log is " + gateway.logFile() + ".");
                return;
            }
            Thread.sleep(POLL);
        }
    }

    /** A gateway that cannot be asked, as one that was given TLS, is not waited for. */
    private static boolean saysNotReady(LocalGateway gateway) {
        try {
            var asking = (HttpURLConnection)
                    gateway.url().orElseThrow().resolve("/ready").toURL().openConnection(Proxy.NO_PROXY);
            asking.setReadTimeout((int) WAIT_FOR_GATEWAY.toMillis());
            try {
                return asking.getResponseCode() == HttpURLConnection.HTTP_UNAVAILABLE;
            } finally {
                asking.disconnect();
            }
        } catch (IOException _) {
            return false;
        }
    }

    private static boolean hasStarted(NodeReport report, boolean storageReady) {
        boolean mustBeReady = storageReady || report.node().layer() != Layer.STORAGE;
        return mustBeReady ? report.isReady() : report.isWorking();
    }

    private static boolean isListening(Seat seat) {
        try (var socket = new Socket()) {
            socket.connect(new InetSocketAddress(seat.host(), seat.port()), (int) EACH_ANSWER.toMillis());
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    static SetupException failureOf(LocalNetwork network, NodeId node) {
        return new SetupException("%s did not start: %s%nIts log is %s. Other nodes are left running until 'down'."
                .formatted(node, network.lastLogLine(node), network.logFile(node)));
    }

    private static String count(FaultMargin margin) {
        return margin.ready() + "/" + margin.committee().size() + " "
                + margin.committee().layer();
    }
}
