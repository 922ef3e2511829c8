package granary.testbed.sim.check;

import granary.protocol.chain.Vote;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Signed;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.Violation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * An honest orderer's vote is on its disk before it leaves, and never conflicts with another of its votes, whatever
 * happened to the node in between.
 */
final class HonestVotes {
    private final SimWorld world;
    private final DiskSearch disks;
    private final OneChain chain;
    private final Map<Ballot, List<Vote>> cast = new HashMap<>();

    private record Ballot(int orderer, long view) {}

    HonestVotes(SimWorld world, DiskSearch disks, OneChain chain) {
        this.chain = chain;
        this.world = world;
        this.disks = disks;
    }

    Set<Vote> votesOf(NodeId voter, long view) {
        return Set.copyOf(cast.getOrDefault(new Ballot(voter.index(), view), List.of()));
    }

    /**
     * On a slow disk, a vote in a view that is already final may be synced and pruned before its callback comes. And a
     * collector's own vote waits for a quorum after its sync, and may rot meanwhile.
     */
    private boolean isSynced(SimNode voter, Signed<Vote> vote) {
        byte[] signature = vote.signature().bytes();
        return disks.isSyncedButForUnreadRot(voter, signature)
                || (vote.statement().view() <= chain.finalizedView() && disks.wasSynced(voter, signature));
    }

    void onVote(SimProcess firstSender, Signed<Vote> signed) {
        SimNode voter =
                world.holderOf(world.epoch().at(signed.statement().epoch()).keyOf(NodeId.ordering(signed.signer())));
        if (!voter.isHonest()) {
            return;
        }
        Vote vote = signed.statement();
        Violation.unless(
                isSynced(voter, signed), () -> firstSender + " sent " + vote + " before " + voter + " had synced it");
        List<Vote> earlier = cast.computeIfAbsent(new Ballot(signed.signer(), vote.view()), _ -> new ArrayList<>(2));
        for (Vote other : earlier) {
            Violation.unless(!vote.conflictsWith(other), () -> voter + " voted both " + other + " and " + vote);
        }
        earlier.add(vote);
    }
}
