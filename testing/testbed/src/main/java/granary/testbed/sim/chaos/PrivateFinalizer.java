package granary.testbed.sim.chaos;

import granary.protocol.chain.Block;
import granary.protocol.chain.ChainSegment;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Signature;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Signed;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.Message;
import granary.protocol.message.OrderingMessage;
import granary.testbed.sim.Observer;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Orderers that keep their votes to finalize to themselves, and so can make finalizations that no honest orderer has.
 * They show one to a single orderer, their confidant, and to a single follower, and then fall silent, often for good.
 */
final class PrivateFinalizer implements Observer {
    private final ChaosContext chaos;
    private final List<SimNode> liars;
    private final SimNode confidant;
    private final Map<Vote, SortedMap<Integer, Signature>> honestVotes = new HashMap<>();
    private @Nullable Vote newest;
    private @Nullable ChainSegment shown;
    private long silentUntilMillis;

    private PrivateFinalizer(ChaosContext chaos, List<SimNode> liars, SimNode confidant) {
        this.chaos = chaos;
        this.liars = liars;
        this.confidant = confidant;
    }

    /** They vote in every other way, so they never seem absent, yet each finalization needs every honest orderer. */
    static SimNetwork.Rule withholdVotes(ChaosContext chaos, List<SimNode> liars) {
        return chaos.world().links().drop(envelope -> {
            boolean withheld =
                    liars.contains(envelope.from()) && !liars.contains(envelope.to()) && finalizes(envelope.message());
            if (withheld) {
                chaos.count("withheld-finalize-vote");
            }
            return withheld;
        });
    }

    static void conspire(ChaosContext chaos) {
        List<SimNode> liars = chaos.conspirators(Layer.ORDERING);
        if (liars.isEmpty()) {
            return;
        }
        SimNode confidant = chaos.oneOf(
                chaos.ledger().ordering().stream().filter(SimNode::isHonest).toList());
        chaos.record("private-finalizers", liars + " with " + confidant);
        var finalizer = new PrivateFinalizer(chaos, liars, confidant);
        withholdVotes(chaos, liars);
        chaos.world().observe(finalizer);
        chaos.world().links().drop(finalizer::hides);
        if (chaos.random().nextBoolean()) {
            // While it is down, a long run of blocks may become final in private.
            confidant.crash();
            chaos.repairAfter(chaos.random().nextLong(500, 6_000), "crash of " + confidant, confidant::start);
        }
    }

    @Override
    public void sent(SimProcess from, Collection<? extends Peer> to, Message message) {
        if (message instanceof OrderingMessage.Cast(Signed<Vote> vote) && finalizes(message) && from.isHonest()) {
            var votes = honestVotes.computeIfAbsent(vote.statement(), _ -> new TreeMap<>());
            if (votes.put(vote.signer(), vote.signature()) == null
                    && votes.size() + liars.size() == quorum()
                    && (newest == null || newest.view() < vote.statement().view())) {
                newest = vote.statement();
                chaos.world().after(chaos.random().nextLong(10, 100), this::showIfPrivate);
            }
        }
    }

    @Override
    public void started(SimProcess process) {
        if (process.equals(confidant)) {
            chaos.world().after(chaos.random().nextLong(1, 50), this::showIfPrivate);
        }
    }

    /** Whatever history the confidant asks for, it gets the finalized block alone, which may leave it with a gap. */
    @Override
    public void delivered(SimMessage envelope) {
        ChainSegment segment = shown;
        if (segment != null
                && envelope.from().equals(confidant)
                && liars.contains(envelope.to())
                && envelope.carries(OrderingMessage.HistoryRequest.class)) {
            chaos.world().after(0, () -> tell(envelope.to(), confidant, new OrderingMessage.History(segment)));
        }
    }

    private boolean hides(SimMessage envelope) {
        if (!liars.contains(envelope.from()) || liars.contains(envelope.to())) {
            return false;
        }
        return switch (envelope.message()) {
            case OrderingMessage.Proposal proposal
            when envelope.to().equals(confidant) -> {
                // Told that the leader gives up, it will not vote to finalize, so the honest votes fall short.
                var leader = (SimNode) envelope.from();
                var giveUp = leader.identity()
                        .signed(Vote.toNullify(proposal.vote().statement().view()));
                chaos.world().after(0, () -> leader.send(confidant.id(), new OrderingMessage.Cast(giveUp)));
                yield true;
            }
            case OrderingMessage.History _, OrderingMessage.StartAnswer _, ChainMessage _ -> true;
            default -> isSilent();
        };
    }

    private void showIfPrivate() {
        Vote vote = newest;
        SimNode teller = chaos.oneOf(liars);
        if (vote == null || isSilent() || !teller.isUp() || !confidant.isUp()) {
            return;
        }
        var signatures = new TreeMap<>(Objects.requireNonNull(honestVotes.get(vote)));
        Block block = chaos.ledger().checkers().chain().proposed(vote.block()).orElseThrow();
        if (signatures.size() >= quorum() || isKnownToBeFinal(block)) {
            return;
        }
        liars.forEach(liar ->
                signatures.put(liar.id().index(), liar.identity().signed(vote).signature()));
        var finalization = new VoteCertificate(vote, CommitteeSignatures.of(signatures));
        var segment = new ChainSegment(List.of(block), List.of(), finalization);
        shown = segment;
        silentUntilMillis =
                chaos.random().nextBoolean() ? Long.MAX_VALUE : chaos.world().elapsedMillis() + chaos.durationMillis();
        chaos.record("private-finalization", vote);
        // The liars' own rule withholds this one. It only lets the checkers know that the block is final.
        teller.send(confidant.id(), new OrderingMessage.Certified(finalization));
        tell(teller, confidant, new OrderingMessage.History(segment));
        tell(teller, confidant, new OrderingMessage.Certified(finalization));
        // Honest blocks are late, so that the confidant asks for history before it has fetched them one by one.
        SimNetwork.Rule late = chaos.world()
                .links()
                .hold(envelope -> envelope.to().equals(confidant) && envelope.carries(OrderingMessage.BlockBody.class));
        chaos.world().after(chaos.random().nextLong(1_000), late::lift);
        Layer followers = chaos.oneOf(List.of(Layer.STORAGE, Layer.EXECUTION));
        tell(teller, chaos.oneOf(chaos.world().nodes(followers)), new ChainMessage.Blocks(segment));
    }

    private boolean isKnownToBeFinal(Block block) {
        return chaos.ledger().ordering().stream().anyMatch(node -> node.isHonest() && node.height() >= block.height());
    }

    private boolean isSilent() {
        return chaos.world().elapsedMillis() < silentUntilMillis;
    }

    private int quorum() {
        return chaos.world().epoch().ordering().quorum();
    }

    private void tell(SimProcess liar, SimProcess listener, Message message) {
        chaos.world().links().inject(new SimMessage(liar, listener, message));
    }

    private static boolean finalizes(Message message) {
        return switch (message) {
            case OrderingMessage.Cast cast -> cast.vote().statement().choice() == Vote.Choice.FINALIZE;
            case OrderingMessage.Certified certified ->
                certified.certificate().vote().choice() == Vote.Choice.FINALIZE;
            default -> false;
        };
    }
}
