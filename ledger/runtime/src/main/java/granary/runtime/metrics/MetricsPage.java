package granary.runtime.metrics;

import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Role;
import granary.protocol.message.MembershipStatus;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.NodeStatus.State;
import granary.protocol.message.OperatorMessage.OwnState;
import granary.runtime.metrics.ObservedNode.Connections;
import granary.runtime.monitor.Release;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * Renders a node's Prometheus metrics for one scrape. What could not be learned in time is left out, rather than shown
 * with a stale value.
 */
final class MetricsPage {
    private static final long[] BUCKET_MILLIS = {1, 2, 5, 10, 25, 50, 100, 250, 500, 1_000, 2_500, 5_000, 10_000};

    private final Exposition page = new Exposition();
    private final ObservedNode node;
    private final Epoch epoch;

    record Space(long freeBytes, long totalBytes) {}

    record Findings(
            boolean healthy,
            Optional<Connections> connections,
            Optional<Map<NodeId, OwnState>> peerStatuses,
            Optional<Space> space) {}

    private MetricsPage(ObservedNode node) {
        this.node = node;
        epoch = node.epoch();
    }

    static String of(ObservedNode node, MetricDefinitions catalogue, Findings findings) {
        var scrape = new MetricsPage(node);
        scrape.readiness(findings);
        node.lastMembership().ifPresent(scrape::membership);
        scrape.thresholds();
        scrape.leaders();
        findings.peerStatuses().ifPresent(scrape::peerStatuses);
        findings.connections().ifPresent(scrape::connections);
        findings.space().ifPresent(scrape::space);
        scrape.queues();
        catalogue.write(scrape.page, node.metrics().counters(), node.metrics().gauges());
        scrape.blames();
        scrape.stages();
        ProcessMetrics.addTo(scrape.page);
        return scrape.page.toString();
    }

    private void readiness(Findings findings) {
        NodeId self = node.identity().self();
        NodeStatus status = node.lastStatus();
        page.gauge("granary_node_info", "Which node this is.")
                .sample(
                        1,
                        "network",
                        epoch.name(),
                        "node",
                        self.toString(),
                        "layer",
                        self.layer().toString());
        page.gauge("granary_state", "1 for the state that it is in.");
        for (State state : State.values()) {
            page.sample(state == status.state() ? 1 : 0, "state", state.toString());
        }
        page.gauge("granary_healthy", "1 unless it has halted, or its main loop or its disk is stuck.")
                .sample(findings.healthy() ? 1 : 0);
        page.gauge("granary_loop_responsive", "1 if its main loop answered this scrape in time.")
                .sample(findings.connections().isPresent() ? 1 : 0);
        page.gauge(
                        "granary_height",
                        "The highest block that it has finalized, followed or run, according to its layer.")
                .sample(status.height());
        page.gauge("granary_verified", "1 while it is ready and has read all its data since its start.")
                .sample(status.verified() ? 1 : 0);
        page.gauge(
                        "granary_intact_height",
                        "The block through which it is intact while it is verified, and otherwise -1.")
                .sample(status.intactHeight().orElse(-1));
    }

    private void membership(MembershipStatus status) {
        page.gauge("granary_epoch", "The epoch that it is in.").sample(status.epoch());
        page.gauge("granary_protocol_version", "The version of the protocol's rules in its epoch.")
                .sample(status.version());
        page.gauge("granary_newest_protocol_version", "The last version of the protocol that its release can run.")
                .sample(status.newestVersion());
        page.gauge("granary_key_info", "Its public key, and the release that it runs.")
                .sample(1, "key", status.key().toString(), "release", Release.VERSION);
        page.gauge("granary_role", "1 for the role that its key has.");
        for (Role role : Role.values()) {
            page.sample(role == status.role() ? 1 : 0, "role", role.toString());
        }
        page.gauge("granary_complete", "1 if it is seated, and holds all that came before its epoch.")
                .sample(status.complete() ? 1 : 0);
        page.gauge("granary_amendment_pending", "1 while an amendment has enough signatures, and is not yet enacted.")
                .sample(status.amendments().stream()
                        .filter(MembershipStatus.KnownAmendment::pending)
                        .count());
        byLayer(
                "granary_awaited_nodes",
                "Nodes of the pending charter whose ready signatures it lacks.",
                committee -> status.awaited().stream()
                        .filter(seat -> seat.layer() == committee.layer())
                        .count());
    }

    private void thresholds() {
        byLayer("granary_layer_nodes", "The nodes that each layer has in the present epoch.", Committee::size);
        byLayer(
                "granary_layer_quorum_nodes",
                "With fewer working nodes than this, the layer stops.",
                Committee::liveQuorum);
        byLayer(
                "granary_layer_tolerated_faults",
                "The faulty nodes that the layer is built to survive.",
                Committee::faults);
        page.gauge(
                        "granary_least_view_deadline_seconds",
                        "How long genesis gives a leader while the network is timely.")
                .seconds(epoch.timing().viewDeadlineMillis());
    }

    private void leaders() {
        page.gauge("granary_leader_info", "The member that runs each orderer.");
        for (NodeId orderer : epoch.ordering().seated()) {
            page.sample(
                    1,
                    "leader",
                    orderer.toString(),
                    "member",
                    epoch.members().get(epoch.terms().seat(orderer).member()).name());
        }
    }

    private void peerStatuses(Map<NodeId, OwnState> states) {
        byLayer(
                "granary_layer_ready_nodes",
                "Nodes that tell this one that they are ready, itself included.",
                committee -> among(committee, states, Set.of(State.READY)));
        byLayer(
                "granary_layer_working_nodes",
                "Nodes that tell this one that they are ready or refilling, itself included.",
                committee -> among(committee, states, Set.of(State.READY, State.REFILLING)));
    }

    private void connections(Connections connections) {
        byLayer(
                "granary_links",
                "Its links that are up, by the layer of the other node.",
                committee -> committee.nodes().stream()
                        .filter(connections.nodes()::contains)
                        .count());
        page.gauge("granary_client_links", "Members' clients that are connected.")
                .sample(connections.clients());
        page.gauge("granary_link_queue_bytes", "What waits to be sent, on all links.")
                .sample(connections.unsentBytes());
    }

    private void space(Space space) {
        page.gauge("granary_disk_free_bytes", "Room left for its data.").sample(space.freeBytes());
        page.gauge("granary_disk_size_bytes", "The size of the file system that holds its data.")
                .sample(space.totalBytes());
    }

    private void queues() {
        page.gauge("granary_queue_depth", "Items that wait for one of its threads.");
        node.queueDepths().forEach((queue, depth) -> page.sample(depth, "queue", queue));
        page.gauge("granary_disk_wait_seconds", "How long the write that is with its disk has taken so far.")
                .seconds(node.diskWaitMillis());
    }

    private void blames() {
        page.counter("granary_blames_total", "Messages that an honest peer would not have sent.");
        node.metrics()
                .blames()
                .forEach((blame, count) -> page.sample(
                        count, "peer", blame.peer(), "fault", blame.fault().toString()));
    }

    private void stages() {
        page.histogram(
                "granary_stage_duration_seconds",
                "The time that each item spent in a stage, to the millisecond.",
                "stage",
                BUCKET_MILLIS,
                node.metrics().times(BUCKET_MILLIS));
    }

    private void byLayer(String name, String help, ToLongFunction<Committee> measure) {
        page.gauge(name, help);
        for (Layer layer : Layer.values()) {
            page.sample(measure.applyAsLong(epoch.committee(layer)), "layer", layer.toString());
        }
    }

    private static long among(Committee committee, Map<NodeId, OwnState> states, Set<State> wanted) {
        return states.entrySet().stream()
                .filter(word -> word.getKey().layer() == committee.layer()
                        && wanted.contains(word.getValue().state()))
                .count();
    }
}
