package granary.localnet;

import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.membership.Address;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.OperatorMessage.Status;
import granary.runtime.OperatorClient;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Reports on a local network's nodes, from their processes and their own answers. */
record LocalStatus(LocalNetwork network, LocalRoster roster, NodeProcesses processes) {

    /** @param nodes what each node is called on the links, and its key */
    List<NodeReport> of(SequencedMap<Peer, PublicKey> nodes, Duration timeout) {
        List<CompletableFuture<NodeReport>> reports = nodes.entrySet().stream()
                .map(node -> report(node.getKey(), node.getValue(), timeout))
                .toList();
        return reports.stream().map(CompletableFuture::join).toList();
    }

    private CompletableFuture<NodeReport> report(Peer peer, PublicKey key, Duration timeout) {
        NodeHome home = roster.homeOf((NodeId) peer.principal(), key);
        if ((!network.isElsewhere(home.seat()) && processes.of(home).isEmpty()) || processes.isPaused(home)) {
            return CompletableFuture.completedFuture(silent(home, key));
        }
        OperatorClient asker = network.operator();
        return asker.status(peer, timeout)
                .handle((answer, _) ->
                        (answer == null ? silent(home, key) : told(home, key, answer)).withRelease(answer, asker));
    }

    private NodeReport told(NodeHome home, PublicKey key, Status answer) {
        NodeStatus status = answer.status();
        return report(home, key, status.state().toString(), status.height(), status.detail(), answer.metrics());
    }

    private NodeReport silent(NodeHome home, PublicKey key) {
        if (network.isElsewhere(home.seat())) {
            return report(home, key, NodeReport.UNREACHABLE, 0, "it did not answer", new TreeMap<>());
        }
        if (processes.of(home).isEmpty()) {
            return report(home, key, NodeReport.STOPPED, 0, "", new TreeMap<>());
        }
        return processes.isPaused(home)
                ? report(home, key, NodeReport.PAUSED, 0, "", new TreeMap<>())
                : report(home, key, NodeReport.UNREACHABLE, 0, "it runs, but did not answer", new TreeMap<>());
    }

    private NodeReport report(
            NodeHome home, PublicKey key, String state, long height, String detail, SortedMap<String, Long> metrics) {
        OptionalLong pid =
                processes.of(home).stream().mapToLong(ProcessHandle::pid).findFirst();
        String address =
                roster.directory().addressOf(key).map(Address::toString).orElse("");
        return new NodeReport(
                home.seat(), pid, Optional.of(home.files().dataDir()), address, state, height, detail, metrics);
    }
}
