package granary.gateway.watch;

import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.OperatorMessage.EvidenceItem;
import granary.runtime.OperatorClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Polls the nodes of one layer in turn for new evidence of Byzantine behaviour. */
final class EvidenceSearch {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final int ITEMS_PER_TURN = 16;

    /**
     * A node's list may change its order when the node restarts, so it is read from the start again after this time.
     */
    private static final Duration MEMORY = Duration.ofMinutes(5);

    private record Offence(String offender, Class<? extends Evidence> kind) {}

    /**
     * What one node has shown so far. An honest node lists one valid item for each offence, and each epoch at most. A node that sends an
     * invalid or repeated item is not asked again until its record is dropped, which bounds the work that a Byzantine
     * node can cause.
     */
    private static final class Source {
        final long sinceNanos = System.nanoTime();
        final List<Offence> shown = new ArrayList<>();
        boolean discredited;
    }

    private final OperatorClient operator;
    private final RoundRobin roundRobin;
    private final ProvenFaults provenFaults;
    private final Map<NodeId, Source> witnesses = new HashMap<>();

    EvidenceSearch(
            Committee committee, OperatorClient operator, NodeStatusPoller statusPoller, ProvenFaults provenFaults) {
        this.operator = operator;
        this.provenFaults = provenFaults;
        roundRobin = new RoundRobin(committee.nodes(), statusPoller::seemsToWork);
    }

    void askNext() throws InterruptedException {
        witnesses.values().removeIf(source -> System.nanoTime() - source.sinceNanos > MEMORY.toNanos());
        NodeId node = roundRobin.next();
        Source source = witnesses.computeIfAbsent(node, _ -> new Source());
        for (int items = 0; items < ITEMS_PER_TURN && !source.discredited; items++) {
            Optional<Evidence> item = OptionalReplies.await(operator.evidence(node, source.shown.size(), TIMEOUT))
                    .map(EvidenceItem::evidence);
            if (item.isEmpty()) {
                return;
            }
            Evidence evidence = item.get();
            var offence = new Offence(evidence.offender(), evidence.getClass());
            source.discredited = !provenFaults.provesFaulty(evidence)
                    || Collections.frequency(source.shown, offence)
                            > provenFaults.epoch().number();
            source.shown.add(offence);
        }
    }
}
