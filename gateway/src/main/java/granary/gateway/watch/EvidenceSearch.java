package granary.gateway.watch;

import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Principal;
import granary.protocol.message.OperatorMessage.EvidenceItem;
import granary.runtime.Operator;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Asks the nodes of one layer in turn for the evidence that they have not yet shown us. */
final class EvidenceSearch {
    private static final Duration PATIENCE = Duration.ofSeconds(3);
    private static final int ITEMS_PER_TURN = 16;

    /** A node's list may change its order when the node restarts, so now and then we read it from the top again. */
    private static final Duration MEMORY = Duration.ofMinutes(5);

    private record Offence(Principal accused, Class<? extends Evidence> kind) {}

    /** An honest list has one true item for each offence. One that has not is left alone, which bounds a liar's. */
    private static final class Witness {
        final long sinceNanos = System.nanoTime();
        final Set<Offence> shown = new HashSet<>();
        boolean discredited;
    }

    private final Operator operator;
    private final Rota rota;
    private final Convictions convictions;
    private final Map<NodeId, Witness> witnesses = new HashMap<>();

    EvidenceSearch(Committee committee, Operator operator, RollCall roll, Convictions convictions) {
        this.operator = operator;
        this.convictions = convictions;
        rota = new Rota(committee.nodes(), roll);
    }

    void askNext() throws InterruptedException {
        witnesses.values().removeIf(witness -> System.nanoTime() - witness.sinceNanos > MEMORY.toNanos());
        NodeId node = rota.next();
        Witness witness = witnesses.computeIfAbsent(node, _ -> new Witness());
        for (int items = 0; items < ITEMS_PER_TURN && !witness.discredited; items++) {
            Optional<Evidence> item = Answers.await(operator.evidence(node, witness.shown.size(), PATIENCE))
                    .map(EvidenceItem::evidence);
            if (item.isEmpty()) {
                return;
            }
            Evidence evidence = item.get();
            witness.discredited = !convictions.weigh(evidence)
                    || !witness.shown.add(new Offence(evidence.accused(), evidence.getClass()));
        }
    }
}
