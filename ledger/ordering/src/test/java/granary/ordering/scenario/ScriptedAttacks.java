package granary.ordering.scenario;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockBudget;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Reservations;
import granary.protocol.chain.Vote;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.Message;
import granary.protocol.message.OrderingMessage.Cast;
import granary.protocol.message.OrderingMessage.Proposal;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.check.OneChain;
import java.util.HashMap;
import java.util.List;

/** Attacks on one rule of ordering each, which no {@link granary.testbed.byzantine.plan.Lie} makes. They rewrite what the liars send. */
final class ScriptedAttacks {
    private final Cluster cluster;
    private final SimWorld world;
    private final List<SimNode> liars;
    private final OneChain chain;

    ScriptedAttacks(Cluster cluster, List<SimNode> liars) {
        this.cluster = cluster;
        world = cluster.world;
        chain = cluster.checkers.chain();
        this.liars = liars;
        liars.forEach(SimNode::markFaulty);
    }

    /** The liars hope to be forgiven in the laps between. */
    SimNetwork.Rule delayProposalsInEveryOtherLap(long millis) {
        return world.links().drop(envelope -> {
            boolean delayed = isFromLiar(envelope)
                    && envelope.message() instanceof Proposal proposal
                    && proposal.block().header().view()
                                    / world.genesis().ordering().size()
                                    % 2
                            == 0;
            if (delayed) {
                world.after(millis, () -> world.links().inject(envelope));
            }
            return delayed;
        });
    }

    /**
     * They wait, propose a block that is dated an hour ahead and so can get no vote yet, wait again, and then give up their
     * own view. Each step is meant to restart a voter's timer or to spare them the blame.
     */
    SimNetwork.Rule stallInSteps(long stepMillis) {
        return world.links().drop(envelope -> {
            if (isFromLiar(envelope) && envelope.message() instanceof Proposal proposal) {
                var leader = (SimNode) envelope.from();
                var nullify = new Cast(leader.identity()
                        .signed(Vote.toNullify(proposal.block().header().view())));
                sendLater(stepMillis, envelope, emptied(leader, proposal, 3_600_000));
                sendLater(2 * stepMillis, envelope, nullify);
                return true;
            }
            return isFromLiar(envelope) && isAboutItsOwnView(envelope);
        });
    }

    /** They never propose, and this long after they would have, they tell all but one node that they give up the view. */
    SimNetwork.Rule giveUpUnknownTo(SimNode untold, long millis) {
        return world.links().drop(envelope -> {
            if (isFromLiar(envelope) && envelope.message() instanceof Proposal(var block, var _)) {
                Vote nullify = Vote.toNullify(block.header().view());
                if (envelope.to() != untold) {
                    sendLater(
                            millis,
                            envelope,
                            new Cast(((SimNode) envelope.from()).identity().signed(nullify)));
                }
                return true;
            }
            return isFromLiar(envelope) && isAboutItsOwnView(envelope);
        });
    }

    /** These voters get an empty block as soon as the view before it is notarized, and the others when it is due. */
    SimNetwork.Rule previewProposals(List<SimNode> early) {
        var previews = new HashMap<Long, Proposal>();
        return world.links().rewrite(envelope -> {
            if (isFromLiar(envelope) && envelope.message() instanceof Proposal proposal) {
                return previews.getOrDefault(proposal.block().header().view(), proposal);
            }
            if (isFromLiar(envelope)
                    && early.contains(envelope.to())
                    && envelope.message() instanceof Cast(var vote)
                    && vote.statement().choice() == Vote.Choice.FINALIZE
                    && envelope.from().is(leaderOf(vote.statement().view() + 1))) {
                BlockHeader parent =
                        chain.proposed(vote.statement().block()).orElseThrow().header();
                sendLater(
                        0,
                        envelope,
                        previews.computeIfAbsent(
                                parent.view() + 1,
                                view -> emptyBlock(
                                        (SimNode) envelope.from(), view, parent.digest(), parent.timeMillis() + 1)));
            }
            return envelope.message();
        });
    }

    /** Every block of theirs is empty, and they do no other harm. */
    SimNetwork.Rule onlyCensor() {
        return world.links().drop(envelope -> {
            if (isFromLiar(envelope) && envelope.message() instanceof Proposal proposal) {
                sendLater(0, envelope, emptied((SimNode) envelope.from(), proposal, 0));
                return true;
            }
            // The node's vote for its real block would expose it as an equivocator.
            return isFromLiar(envelope) && isAboutItsOwnView(envelope);
        });
    }

    /** As leaders they offer two blocks, and as voters they agree with everybody, whatever was said. */
    SimNetwork.Rule equivocateAndEcho() {
        return world.links().rewrite(envelope -> {
            if (envelope.from().isHonest()
                    && liars.contains(envelope.to())
                    && envelope.message() instanceof Cast(var vote)) {
                var liar = (SimNode) envelope.to();
                world.links()
                        .inject(new SimMessage(
                                liar, envelope.from(), new Cast(liar.identity().signed(vote.statement()))));
            }
            if (!isFromLiar(envelope) || !(envelope.to() instanceof SimNode receiver)) {
                return envelope.message();
            }
            return switch (envelope.message()) {
                case Proposal proposal
                when receiver.id().index() % 2 == 0 -> emptied((SimNode) envelope.from(), proposal, 1);
                case Cast _ when receiver.isHonest() -> null;
                default -> envelope.message();
            };
        });
    }

    private boolean isFromLiar(SimMessage envelope) {
        return liars.contains(envelope.from());
    }

    private boolean isAboutItsOwnView(SimMessage envelope) {
        return envelope.message() instanceof Cast(var vote)
                && envelope.from().is(leaderOf(vote.statement().view()));
    }

    private NodeId leaderOf(long view) {
        return cluster.leaderOf(view).id();
    }

    private void sendLater(long millis, SimMessage envelope, Message instead) {
        world.after(millis, () -> world.links().inject(new SimMessage(envelope.from(), envelope.to(), instead)));
    }

    private Proposal emptied(SimNode leader, Proposal proposal, long laterMillis) {
        BlockHeader real = proposal.block().header();
        return emptyBlock(leader, real.view(), real.parent(), real.timeMillis() + laterMillis);
    }

    /** It states the true levels of the reservations, or the voters would refuse it at once. */
    private Proposal emptyBlock(SimNode leader, long view, Hash parentDigest, long timeMillis) {
        Block parent = chain.proposed(parentDigest).orElse(null);
        BlockHeader below = parent == null ? BlockHeader.first(world.genesis()) : parent.header();
        var budget = new BlockBudget(
                world.genesis().capacity(),
                parent == null ? Reservations.FULL : parent.reservations(),
                timeMillis - below.timeMillis());
        Block block = Block.after(below, view, timeMillis, AvailabilityCertificate.EMPTY, budget.closing());
        chain.addProposed(block);
        return new Proposal(block, leader.identity().signed(Stage.notarize(block)));
    }
}
