package granary.cli.operate;

import granary.cli.folder.LedgerAccess;
import granary.client.NodeQueries;
import granary.localnet.NodeReport;
import granary.protocol.crypto.Ed25519;
import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.NodeId;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Finds the nodes that verified evidence proves Byzantine. */
final class Convictions {
    /** Only nodes that have just answered are asked, so a healthy one takes far less than this. */
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    private Convictions() {}

    static Set<NodeId> in(LedgerAccess network, List<NodeReport> reports) {
        var queries = new NodeQueries(network.operator(), new Verifier(network.genesis(), Ed25519.SCHEME));
        List<CompletableFuture<List<Verified<Evidence>>>> asked = reports.stream()
                .filter(NodeReport::hasAnswered)
                .map(report -> queries.evidence(report.node(), TIMEOUT).exceptionally(_ -> List.of()))
                .toList();
        return asked.stream()
                .flatMap(answer -> answer.join().stream())
                .map(item -> item.value().accused())
                .filter(NodeId.class::isInstance)
                .map(NodeId.class::cast)
                .collect(Collectors.toSet());
    }
}
