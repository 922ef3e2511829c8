package granary.testbed.sim.chaos;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockBudget;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Vote;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.protocol.message.OrderingMessage;
import granary.testbed.sim.Observer;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * A leader that builds on its parent's parent, without the nullification that would allow it. Were that accepted, a block
 * which is being finalized at that moment would be left off the chain.
 */
final class ForkingLeader implements Observer {
    private final SimNode leader;
    private final ChaosContext chaos;
    private final Map<Hash, Block> proposed = new HashMap<>();
    private final Set<Message> forgeries = new HashSet<>();

    private ForkingLeader(SimNode leader, ChaosContext chaos) {
        this.leader = leader;
        this.chaos = chaos;
    }

    static void possess(SimNode leader, ChaosContext chaos) {
        leader.markFaulty();
        var orphaner = new ForkingLeader(leader, chaos);
        chaos.world().observe(orphaner);
        chaos.world().links().drop(orphaner::replaces);
    }

    @Override
    public void sent(SimProcess from, Collection<? extends Peer> to, Message message) {
        if (message instanceof OrderingMessage.Proposal proposal) {
            proposed.put(proposal.block().digest(), proposal.block());
        }
    }

    private boolean replaces(SimMessage envelope) {
        if (!envelope.from().equals(leader)
                || !(envelope.message() instanceof OrderingMessage.Proposal honest)
                || !(envelope.to() instanceof SimNode voter)
                || forgeries.contains(honest)) {
            return false;
        }
        BlockHeader header = honest.block().header();
        Block parent = proposed.get(header.parent());
        Block grandparent = parent == null ? null : proposed.get(parent.header().parent());
        if (grandparent == null) {
            return false;
        }
        var budget = new BlockBudget(
                leader.epoch().capacity(),
                grandparent.reservations(),
                header.timeMillis() - grandparent.header().timeMillis());
        Block block = Block.after(
                grandparent.header(),
                header.view(),
                header.timeMillis(),
                AvailabilityCertificate.EMPTY,
                budget.closing());
        var forgery = new OrderingMessage.Proposal(
                block, leader.identity().signed(Vote.toNotarize(header.view(), block.digest())));
        forgeries.add(forgery);
        chaos.count("orphaning-proposal");
        chaos.world().after(0, () -> leader.send(voter.id(), forgery));
        return true;
    }
}
