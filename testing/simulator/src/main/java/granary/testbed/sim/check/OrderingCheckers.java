package granary.testbed.sim.check;

import granary.protocol.chain.Vote;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.protocol.verify.Fault;
import granary.testbed.sim.Observer;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.SimWorld;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/** The checkers that need only the ordering layer to be real. {@link Checkers} adds those of the other layers. */
public final class OrderingCheckers {
    final DiskSearch disks = new DiskSearch();
    final OneChain chain;
    final OrderedCertificates ordered;
    final HonestVotes honestVotes;

    /** What the design lets happen to an honest node, and a scenario may nevertheless rule out. */
    enum Excuse {
        /** A slow or unlucky node may be blamed for a {@link Fault} that proves nothing. */
        CIRCUMSTANTIAL_BLAME
    }

    OrderingCheckers(SimWorld world, Set<Excuse> excuses) {
        var votes = new ObservedVotes(world);
        chain = new OneChain(world.genesis());
        ordered = new OrderedCertificates(world);
        var reservations = new KeptReservations(world.genesis());
        honestVotes = new HonestVotes(world, disks, chain);
        var pastLies = new PastLies(world::verifier);
        var blame = new FairBlame(world, pastLies, excuses.contains(Excuse.CIRCUMSTANTIAL_BLAME));

        votes.onVote(honestVotes::onVote);
        votes.onQuorum(chain::onQuorum);
        chain.onFinal(ordered::onFinal);
        chain.onFinal(block -> {
            if (!chain.mayFork()) {
                reservations.onFinal(block);
            }
        });

        // Those that gather facts come before those that judge by them.
        List.of(disks, chain, votes, new ServedBlocks(), pastLies, blame).forEach(world::observe);
    }

    /** Sets the checkers to watch a scenario of ordering alone, in which they excuse nothing. */
    public static OrderingCheckers strict(SimWorld world) {
        return new OrderingCheckers(world, Set.of());
    }

    public OneChain chain() {
        return chain;
    }

    /** The votes that an honest orderer has sent in a view, before and after any restart or loss of its disk. */
    public Set<Vote> votesOf(NodeId voter, long view) {
        return honestVotes.votesOf(voter, view);
    }

    private final class ServedBlocks implements Observer {
        @Override
        public void sent(SimProcess from, Collection<? extends Peer> to, Message message) {
            if (from.isHonest()) {
                chain.checkServed(from, message);
            }
        }
    }
}
