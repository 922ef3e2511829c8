package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.chain.Block;
import granary.protocol.chain.ChainSegment;
import granary.protocol.chain.Vote;
import granary.protocol.chain.Vote.Choice;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Signature;
import granary.protocol.message.Message;
import granary.protocol.message.OrderingMessage.BlockBody;
import granary.protocol.message.OrderingMessage.Cast;
import granary.protocol.message.OrderingMessage.Certified;
import granary.protocol.message.OrderingMessage.History;
import granary.protocol.message.OrderingMessage.HistoryRequest;
import granary.testbed.sim.SimConditions;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testkit.Slow;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Liars who keep their votes to finalize to themselves can make a finalization that no honest orderer has. They give it
 * to one honest orderer as history, with its block alone, and fall silent. That orderer jumps to it and leaves a gap,
 * whose blocks its honest peers hold but do not know to be final. Ordering must go on all the same.
 */
@Slow
class PrivateFinalizationTest {
    /** Round trips of about 40 ms, and nothing lost. */
    private static final SimConditions FAR_APART = new SimConditions(30_000, 1_000, 4_000, 0, 0, 0, 0);

    private final Map<Vote, SortedMap<Integer, Signature>> finalizeVotesHeard = new HashMap<>();
    private Cluster cluster;
    private SimWorld world;
    private List<SimNode> liars;

    @ParameterizedTest(name = "{0} orderers")
    @ValueSource(ints = {4, 10})
    void orderingGoesOnAfterOneHonestOrdererRestarts(int size) {
        start(size);
        liars = cluster.orderers().subList(size - faults(), size);
        liars.forEach(SimNode::markFaulty);
        SimNode restarted = cluster.orderer(0);

        keepFinalizeVotesPrivate();
        restarted.crash();
        world.runFor(10_000);
        world.links().drop(envelope -> liars.contains(envelope.from()));
        world.runFor(500);

        VoteCertificate finalization = privateFinalization(finalizeVotesHeard.keySet().stream()
                .filter(this::canFinalize)
                .max(Comparator.comparingLong(Vote::view))
                .orElseThrow());
        world.links().drop(envelope -> {
            if (liars.contains(envelope.to()) && envelope.carries(HistoryRequest.class)) {
                send((SimNode) envelope.to(), restarted, historyOf(finalization));
            }
            return false;
        });
        restarted.start();
        world.after(1, () -> send(liars.getFirst(), restarted, new Certified(finalization)));

        assertOrderingGoesOn();
    }

    /** No honest node stops, and no message between honest nodes is lost. A few are late by under a second. */
    @ParameterizedTest(name = "{0} orderers")
    @ValueSource(ints = {7, 10})
    void orderingGoesOnWhateverAThirdOfTheOrderersDo(int size) {
        start(size);
        long earliestView = cluster.view() + 10L * size;
        liars = cluster.orderers().subList(size - faults(), size);
        SimNode victim = cluster.orderer(0);
        liars.forEach(SimNode::markFaulty);

        // They send the victim nothing, so it sometimes asks for history. A liar that is asked saves its answer.
        Set<SimNode> asked = new LinkedHashSet<>();
        world.links().drop(envelope -> {
            if (envelope.from() == victim && liars.contains(envelope.to()) && envelope.carries(HistoryRequest.class)) {
                asked.add((SimNode) envelope.to());
            }
            return liars.contains(envelope.from()) && envelope.to() == victim;
        });
        world.runUntil(() -> cluster.view() + 4 >= earliestView && twoLiarsLeadFrom(cluster.view() + 4), 120_000);
        long view = cluster.view() + 4;
        world.runUntil(() -> victim.monitor().metric("view") >= view - 2, 120_000);
        assertThat(asked).as("liars that the victim has asked for history").isNotEmpty();

        // Two of them lead in a row, and tell the victim alone that they give up. It votes to finalize neither block.
        for (long own = view; own <= view + 1; own++) {
            SimNode leader = cluster.leaderOf(own);
            send(leader, victim, new Cast(leader.identity().signed(Vote.toNullify(own))));
        }
        keepFinalizeVotesPrivate();
        SimNetwork.Rule late =
                world.links().hold(envelope -> envelope.to() == victim && envelope.carries(BlockBody.class));
        world.links()
                .drop(envelope -> liars.contains(envelope.from())
                        && ((SimNode) envelope.from()).monitor().metric("view") > view + 1);
        world.runUntil(() ->
                finalizeVotesHeard.keySet().stream().anyMatch(vote -> vote.view() == view + 1 && canFinalize(vote)));
        Vote second = finalizeVotesHeard.keySet().stream()
                .filter(vote -> vote.view() == view + 1)
                .findFirst()
                .orElseThrow();
        send(asked.iterator().next(), victim, historyOf(privateFinalization(second)));
        world.runFor(50);
        late.lift();

        assertOrderingGoesOn();
    }

    private boolean twoLiarsLeadFrom(long view) {
        return liars.contains(cluster.leaderOf(view)) && liars.contains(cluster.leaderOf(view + 1));
    }

    private void start(int size) {
        cluster = new Cluster(1, size);
        world = cluster.world;
        world.setConditions(FAR_APART);
        cluster.startLoad();
        world.runFor(1000);
    }

    private void assertOrderingGoesOn() {
        world.runFor(5000);
        cluster.stopLoad();
        cluster.awaitProgress();
    }

    /** The liars send no vote to finalize, and note those that they are sent. */
    private void keepFinalizeVotesPrivate() {
        world.links().drop(envelope -> {
            if (!(envelope.message() instanceof Cast(var vote)
                    && vote.statement().choice() == Choice.FINALIZE)) {
                return false;
            }
            if (liars.contains(envelope.to()) && envelope.from().isHonest()) {
                finalizeVotesHeard
                        .computeIfAbsent(vote.statement(), _ -> new TreeMap<>())
                        .put(vote.signer(), vote.signature());
            }
            return liars.contains(envelope.to()) || liars.contains(envelope.from());
        });
    }

    private boolean canFinalize(Vote vote) {
        return finalizeVotesHeard.get(vote).size() + liars.size()
                >= world.genesis().ordering().quorum();
    }

    private VoteCertificate privateFinalization(Vote vote) {
        var signatures = new TreeMap<>(finalizeVotesHeard.get(vote));
        liars.forEach(liar ->
                signatures.put(liar.id().index(), liar.identity().signed(vote).signature()));
        return new VoteCertificate(vote, CommitteeSignatures.of(signatures));
    }

    private History historyOf(VoteCertificate finalization) {
        Block block =
                cluster.checkers.chain().proposed(finalization.vote().block()).orElseThrow();
        return new History(new ChainSegment(List.of(block), List.of(), finalization));
    }

    private void send(SimNode liar, SimNode to, Message message) {
        world.links().inject(new SimMessage(liar, to, message));
    }

    private int faults() {
        return world.genesis().ordering().faults();
    }
}
