package granary.cli.operate;

import granary.cli.folder.LedgerAccess;
import granary.client.NodeQueries;
import granary.localnet.NodeReport;
import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.NodeId;
import granary.protocol.verify.Conviction;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Finds the nodes whose present keys verified evidence proves Byzantine. */
final class Convictions {
    /** Only nodes that have just answered are asked, so a healthy one takes far less than this. */
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    private Convictions() {}

    static Set<NodeId> in(LedgerAccess network, List<NodeReport> reports) {
        var queries = new NodeQueries(network.operator(), network.verifier());
        List<CompletableFuture<List<Verified<Evidence>>>> asked = reports.stream()
                .filter(NodeReport::hasAnswered)
                .map(report -> queries.evidence(report.node(), TIMEOUT).exceptionally(_ -> List.of()))
                .toList();
        return asked.stream()
                .flatMap(answer -> answer.join().stream())
                .flatMap(item -> {
                    Verifier known = queries.verifier();
                    return Conviction.of(item.value(), known.epochOf(item), known.epoch())
                            .offenderIn(known.epoch())
                            .stream();
                })
                .filter(NodeId.class::isInstance)
                .map(NodeId.class::cast)
                .collect(Collectors.toSet());
    }
}
