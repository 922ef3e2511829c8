package granary.testbed.sim.check;

import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Signed;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.Message;
import granary.protocol.message.OrderingMessage;
import granary.testbed.sim.Observer;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.SimWorld;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Every validly signed vote that has left any process, alone or inside a certificate. Each is passed on once. */
final class ObservedVotes implements Observer {
    private final SimWorld world;
    private final Map<Vote, BitSet> voters = new HashMap<>();
    private final List<BiConsumer<SimProcess, Signed<Vote>>> voteListeners = new ArrayList<>();
    private final List<Consumer<Vote>> quorumListeners = new ArrayList<>();

    ObservedVotes(SimWorld world) {
        this.world = world;
    }

    /** The listener also learns which process first sent the vote. */
    void onVote(BiConsumer<SimProcess, Signed<Vote>> listener) {
        voteListeners.add(listener);
    }

    /** A certificate exists from the moment that its votes do, whether or not anybody has gathered them. */
    void onQuorum(Consumer<Vote> listener) {
        quorumListeners.add(listener);
    }

    @Override
    public void sent(SimProcess from, Collection<? extends Peer> to, Message message) {
        switch (message) {
            case OrderingMessage.Proposed proposal -> see(from, proposal.vote());
            case OrderingMessage.Cast cast -> see(from, cast.vote());
            case OrderingMessage.Certified certified -> see(from, certified.certificate());
            case ChainMessage.Blocks blocks -> see(from, blocks.segment().finalization());
            case ChainMessage.Tip(long _, var _, var finalization, var latest) ->
                Stream.concat(Stream.ofNullable(finalization), Stream.ofNullable(latest))
                        .forEach(certificate -> see(from, certificate));
            case OrderingMessage.StartAnswer answer ->
                answer.certificates().forEach(certificate -> see(from, certificate));
            default -> {}
        }
    }

    private void see(SimProcess from, VoteCertificate certificate) {
        BitSet known = voters.get(certificate.vote());
        for (CommitteeSignatures.Entry entry : certificate.voters().entries()) {
            if (known == null || !known.get(entry.signer())) {
                see(from, new Signed<>(certificate.vote(), entry.signer(), entry.signature()));
            }
        }
    }

    private void see(SimProcess from, Signed<Vote> vote) {
        BitSet known = voters.computeIfAbsent(vote.statement(), _ -> new BitSet());
        long epoch = vote.statement().epoch();
        if (known.get(vote.signer())
                || !world.epoch().knows(epoch)
                || !world.verifier().at(epoch).ordering().vote(vote).holds()) {
            return;
        }
        known.set(vote.signer());
        voteListeners.forEach(listener -> listener.accept(from, vote));
        if (known.cardinality() == world.epoch().at(epoch).ordering().quorum()) {
            quorumListeners.forEach(listener -> listener.accept(vote.statement()));
        }
    }
}
