package granary.testbed.sim.chaos;

import granary.protocol.genesis.Layer;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.ChunkQuery;
import granary.protocol.message.ExecutionMessage;
import granary.protocol.message.Message;
import granary.protocol.message.OrderingMessage;
import granary.testbed.sim.Observer;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Nodes that stop listening to the chain, and go on answering truly from where they stand. An orderer offers an old tip
 * to whoever starts, and an executor offers an old snapshot, which it can serve in full.
 */
final class OldOfferer implements Observer {
    /** Longer than a learner waits for more offers. */
    private static final long HONEST_OFFERS_LATE_MILLIS = 2_500;

    private static final int OLD_BLOCKS = 10;

    private final ChaosContext chaos;
    private final List<SimNode> liars;
    private final Set<OfferRequest> asked = new HashSet<>();

    private record OfferRequest(SimProcess learner, long request) {}

    private OldOfferer(ChaosContext chaos, List<SimNode> liars) {
        this.chaos = chaos;
        this.liars = liars;
    }

    static void conspire(ChaosContext chaos, Layer layer) {
        List<SimNode> liars = chaos.conspirators(layer);
        if (liars.isEmpty()) {
            return;
        }
        chaos.record("old-offerers", liars);
        var offerer = new OldOfferer(chaos, liars);
        chaos.world().observe(offerer);
        chaos.world().links().drop(envelope -> liars.contains(envelope.to()) && isNews(envelope.message()));
        chaos.later(chaos.random().nextLong(2_000, 6_000), () -> offerer.makeSomebodyAsk(layer));
    }

    @Override
    public void delivered(SimMessage envelope) {
        if (liars.contains(envelope.to())
                && envelope.message() instanceof ExecutionMessage.ChunkRequest(long request, ChunkQuery.Head _)) {
            asked.add(new OfferRequest(envelope.from(), request));
        }
        if (envelope.from() instanceof SimNode liar
                && liars.contains(liar)
                && liar.height() + OLD_BLOCKS
                        <= chaos.ledger().checkers().chain().tip().height()) {
            switch (envelope.message()) {
                case ChainMessage.Tip _ -> chaos.count("old-tip-offered");
                case ExecutionMessage.Chunk chunk
                when chunk.parts() > 0 && asked.remove(new OfferRequest(envelope.to(), chunk.request())) ->
                    chaos.count("old-snapshot-offered");
                default -> {}
            }
        }
    }

    /** A node restarts or falls behind, and the honest answers that it then needs are late. */
    private void makeSomebodyAsk(Layer layer) {
        SimNode learner = chaos.oneOf(chaos.world().nodes(layer == Layer.ORDERING ? chaos.anyLayer() : layer).stream()
                .filter(SimNode::isHonest)
                .toList());
        learner.crash();
        chaos.repairAfter(chaos.random().nextLong(1, 4_000), "crash of " + learner, learner::start);
        long lastsMillis = chaos.random().nextLong(4_000, 8_000);
        SimNetwork.Rule late = chaos.world()
                .links()
                .delay(envelope ->
                        envelope.to().equals(learner) && envelope.from().isHonest() && isOffer(envelope)
                                ? HONEST_OFFERS_LATE_MILLIS
                                : 0);
        chaos.repairAfter(lastsMillis, "late offers to " + learner, late::lift);
        if (layer == Layer.EXECUTION) {
            chaos.repairAfter(lastsMillis, "starving " + learner, SnapshotFaults.starve(chaos, learner)::lift);
        }
    }

    private static boolean isOffer(SimMessage envelope) {
        return envelope.carries(ExecutionMessage.Chunk.class)
                || (envelope.carries(ChainMessage.Tip.class) && !envelope.to().isIn(Layer.EXECUTION));
    }

    private static boolean isNews(Message message) {
        return switch (message) {
            case OrderingMessage.Proposal _,
                    OrderingMessage.Cast _,
                    OrderingMessage.Certified _,
                    OrderingMessage.History _ -> true;
            case ChainMessage.Blocks _, ChainMessage.Tip _, ExecutionMessage.Attested _, ExecutionMessage.Chunk _ ->
                true;
            default -> false;
        };
    }
}
