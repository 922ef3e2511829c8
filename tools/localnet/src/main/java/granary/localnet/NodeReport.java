package granary.localnet;

import granary.protocol.genesis.NodeId;
import granary.protocol.message.MembershipStatus;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.OperatorMessage.Status;
import granary.runtime.OperatorClient;
import granary.runtime.link.OtherReleases;
import granary.runtime.metrics.OperatorHttpServer;
import granary.runtime.monitor.PrintableText;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * One node's status, from the operating system and from the node itself.
 *
 * @param dataDir empty where only the node's owner knows it
 * @param state the state that the node reports, or else stopped, paused, unreachable or other-release
 * @param height zero if the node did not answer
 * @param verified whether the node says that it is ready and has read all its data since its start
 * @param version the release that the node says it runs
 */
public record NodeReport(
        NodeId node,
        OptionalLong pid,
        Optional<Path> dataDir,
        String address,
        String state,
        long height,
        String detail,
        SortedMap<String, Long> metrics,
        boolean verified,
        Optional<String> version,
        Optional<MembershipStatus> membership) {
    public static final String STOPPED = "stopped";
    public static final String PAUSED = "paused";
    public static final String UNREACHABLE = "unreachable";
    public static final String OTHER_RELEASE = "other-release";

    private static final int MAX_DETAIL_CHARS = 300;
    private static final int MAX_VERSION_CHARS = 40;

    public NodeReport {
        detail = PrintableText.of(detail, MAX_DETAIL_CHARS);
        version = version.map(told -> PrintableText.of(told, MAX_VERSION_CHARS));
    }

    /** Creates the report of a node whose release is not known. */
    public NodeReport(
            NodeId node,
            OptionalLong pid,
            Optional<Path> dataDir,
            String address,
            String state,
            long height,
            String detail,
            SortedMap<String, Long> metrics) {
        this(node, pid, dataDir, address, state, height, detail, metrics, false, Optional.empty(), Optional.empty());
    }

    /** Adds the version, and whether it is verified, from the node's answer. Without an answer, it says whether another release is the reason. */
    public NodeReport withRelease(@Nullable Status answer, OperatorClient asker) {
        if (answer != null) {
            return new NodeReport(
                    node,
                    pid,
                    dataDir,
                    address,
                    state,
                    height,
                    detail,
                    metrics,
                    isReady() && answer.status().verified(),
                    Optional.of(answer.version()),
                    Optional.ofNullable(answer.membership()));
        }
        return state.equals(UNREACHABLE) && asker.runsOtherRelease(node)
                ? new NodeReport(
                        node, pid, dataDir, address, OTHER_RELEASE, 0, "it runs " + OtherReleases.IN_WORDS, metrics)
                : this;
    }

    public static List<MembershipStatus> memberships(List<NodeReport> reports) {
        return reports.stream().flatMap(report -> report.membership.stream()).toList();
    }

    public boolean hasAnswered() {
        return !List.of(STOPPED, PAUSED, UNREACHABLE, OTHER_RELEASE).contains(state);
    }

    /** The URL is valid on the node's own machine. A node that did not answer is taken to use the usual port. */
    public Optional<String> metricsUrl() {
        long usualPort = address.isEmpty()
                ? 0
                : OperatorHttpServer.usualPort(Integer.parseInt(address.substring(address.lastIndexOf(':') + 1)));
        long port = metrics.getOrDefault(OperatorHttpServer.PORT_METRIC, usualPort);
        return port == 0
                ? Optional.empty()
                : Optional.of("http://" + OperatorHttpServer.LOOPBACK + ":" + port + "/metrics");
    }

    /** The lowest block that the node says it keeps. */
    public long oldestHeight() {
        return Math.max(1, metrics.getOrDefault(NodeStatus.OLDEST_HEIGHT, 1L));
    }

    public boolean isStopped() {
        return state.equals(STOPPED);
    }

    public boolean isReady() {
        return state.equals(NodeStatus.State.READY.toString());
    }

    /** Whether the node does its part for new transfers, though it may still lack older history. */
    public boolean isWorking() {
        return isReady() || state.equals(NodeStatus.State.REFILLING.toString());
    }
}
