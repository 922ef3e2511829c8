package granary.cli.operate;

import granary.localnet.NodeReport;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.FaultMargin;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.NodeStatus;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Combines all nodes' status reports into the network's height and each layer's fault margin. The reports are
 * unverified, so the tip is the highest that f + 1 nodes of one layer claim, where f may be Byzantine. A node that evidence
 * convicts counts as a fault, whatever it says of itself.
 */
final class NetworkOverview {
    /** The reports take seconds to gather, and each node notes its time only once a second. */
    private static final long ALLOWED_LAG_MILLIS = 10_000;

    private static final String HEAD_TIME = "head_time_millis";

    private final Epoch epoch;
    private final List<NodeReport> reports;
    private final Set<NodeId> convicted;
    private final long height;
    private final long timeMillis;

    /** For a caller that only waits for nodes to start, and so has asked for no evidence. */
    NetworkOverview(Epoch epoch, List<NodeReport> reports) {
        this(epoch, reports, Set.of());
    }

    NetworkOverview(Epoch epoch, List<NodeReport> reports, Set<NodeId> convicted) {
        this.convicted = convicted;
        this.epoch = epoch;
        this.reports = reports;
        height = reached(NodeReport::height);
        timeMillis = reached(report -> report.metrics().getOrDefault(HEAD_TIME, 0L));
    }

    long height() {
        return height;
    }

    List<FaultMargin> margins() {
        return Stream.of(Layer.values())
                .map(layer -> new FaultMargin(
                        epoch.committee(layer),
                        of(layer).filter(this::isWell).count(),
                        of(layer)
                                .filter(report -> report.isWorking() && !isBehind(report) && !isConvicted(report))
                                .count()))
                .toList();
    }

    /** Whether too few orderers are left to give a fence to those that have lost their votes. */
    boolean hasLostOrdering() {
        long lost = of(Layer.ORDERING)
                .filter(report -> report.detail().startsWith(NodeStatus.LOST_VOTES))
                .count();
        return epoch.ordering().seated().size() - lost < epoch.ordering().quorum();
    }

    boolean isWell(NodeReport report) {
        return report.isReady() && !isBehind(report) && !isConvicted(report);
    }

    boolean isConvicted(NodeReport report) {
        return convicted.contains(report.node());
    }

    /** Returns whether the node lags behind the tip, whatever state it claims. */
    boolean isBehind(NodeReport report) {
        return report.metrics().getOrDefault(HEAD_TIME, timeMillis) < timeMillis - ALLOWED_LAG_MILLIS;
    }

    OptionalLong blocksBehind(NodeReport report) {
        return report.hasAnswered() ? OptionalLong.of(Math.max(0, height - report.height())) : OptionalLong.empty();
    }

    Stream<NodeReport> of(Layer layer) {
        return reports.stream().filter(report -> report.node().layer() == layer);
    }

    String inWords(FaultMargin margin) {
        Committee committee = margin.committee();
        return "%-9s  %2d of %2d ready  %s"
                .formatted(committee.layer(), margin.ready(), committee.size(), verdict(margin));
    }

    private String verdict(FaultMargin margin) {
        long spare = margin.faultsToSpare();
        if (margin.committee().layer() == Layer.ORDERING && hasLostOrdering()) {
            return "NO QUORUM: too many have lost their data or vote marks. If those are gone, the members must recover";
        }
        if (!margin.hasQuorum()) {
            int needed = margin.committee().liveQuorum();
            long claimToWork = of(margin.committee().layer())
                    .filter(report -> report.isWorking() && !isBehind(report))
                    .count();
            return claimToWork >= needed
                    ? "NO QUORUM without its convicted nodes: it needs " + needed
                    : "NO QUORUM: it has stopped, and needs " + needed;
        }
        if (margin.nodesToSpare() == 0) {
            return "working, with NO MARGIN: one more fault stops it";
        }
        if (spare <= 0) {
            return "working, with NO MARGIN for lies or lost disks; %d more down would stop it"
                    .formatted(margin.nodesToSpare() + 1);
        }
        return "survives " + spare + (spare == 1 ? " more fault" : " more faults");
    }

    /**
     * Returns the highest value that f + 1 nodes of one layer have reached. If no layer has that many answers, it
     * returns the lowest, which no Byzantine node can raise above an honest one's.
     */
    private long reached(ToLongFunction<NodeReport> measure) {
        return Stream.of(Layer.values())
                .flatMap(layer -> of(layer)
                        .filter(NodeReport::hasAnswered)
                        .map(measure::applyAsLong)
                        .sorted(Comparator.reverseOrder())
                        .skip(epoch.committee(layer).faults()))
                .max(Comparator.naturalOrder())
                .orElseGet(() -> reports.stream()
                        .filter(NodeReport::hasAnswered)
                        .mapToLong(measure)
                        .min()
                        .orElse(0));
    }
}
