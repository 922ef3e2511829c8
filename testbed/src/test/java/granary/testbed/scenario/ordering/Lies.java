package granary.testbed.scenario.ordering;

import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.message.OrderingMessage.Cast;
import granary.protocol.message.OrderingMessage.Proposal;
import granary.testbed.sim.Envelope;
import granary.testbed.sim.Links;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.World;
import java.util.List;

/** Makes orderers lie, by changing what they send. The liars collude. */
final class Lies {
    private final World world;
    private final List<SimNode> liars;

    Lies(World world, List<SimNode> liars) {
        this.world = world;
        this.liars = liars;
        liars.forEach(SimNode::markFaulty);
    }

    /** They vote, so they seem present, but never propose. */
    Links.Rule neverPropose() {
        return world.links().drop(envelope -> isFromLiar(envelope) && envelope.carries(Proposal.class));
    }

    Links.Rule delayProposals(long millis) {
        return delayProposals(millis, 1);
    }

    /** Only in one lap of so many, in the hope of being forgiven in the others. */
    Links.Rule delayProposals(long millis, int laps) {
        return world.links().drop(envelope -> {
            boolean delayed = isFromLiar(envelope)
                    && envelope.message() instanceof Proposal proposal
                    && proposal.block().header().view()
                                    / world.genesis().ordering().size()
                                    % laps
                            == 0;
            if (delayed) {
                world.after(millis, () -> world.links().inject(envelope));
            }
            return delayed;
        });
    }

    /** Every block of theirs is empty. */
    Links.Rule censor() {
        return world.links()
                .rewrite(envelope -> isFromLiar(envelope) && envelope.message() instanceof Proposal proposal
                        ? emptied((SimNode) envelope.from(), proposal, 0)
                        : envelope.message());
    }

    /** As leaders they offer two blocks, and as voters they agree with everybody, whatever was said. */
    Links.Rule equivocate() {
        return world.links().rewrite(envelope -> {
            if (envelope.from().isHonest()
                    && liars.contains(envelope.to())
                    && envelope.message() instanceof Cast(var vote)) {
                var liar = (SimNode) envelope.to();
                world.links()
                        .inject(new Envelope(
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

    private boolean isFromLiar(Envelope envelope) {
        return liars.contains(envelope.from());
    }

    private static Proposal emptied(SimNode leader, Proposal proposal, long laterMillis) {
        BlockHeader real = proposal.block().header();
        Hash noPayload = Block.after(real, real.view(), 0, List.of()).header().payload();
        var block = new Block(
                new BlockHeader(
                        real.view(),
                        real.height(),
                        real.parentView(),
                        real.parent(),
                        real.timeMillis() + laterMillis,
                        noPayload),
                List.of());
        return new Proposal(block, leader.identity().signed(Stage.notarize(block)));
    }
}
