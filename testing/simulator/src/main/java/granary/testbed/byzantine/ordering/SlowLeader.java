package granary.testbed.byzantine.ordering;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockBudget;
import granary.protocol.chain.Vote;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.protocol.message.OrderingMessage.BlockRequest;
import granary.protocol.message.OrderingMessage.Cast;
import granary.protocol.message.OrderingMessage.Certified;
import granary.protocol.message.OrderingMessage.Proposal;
import granary.protocol.message.OrderingMessage.Proposed;
import granary.testbed.byzantine.plan.Lie;
import granary.testbed.byzantine.plan.LieVariant;
import granary.testbed.byzantine.support.AdversaryContext;
import granary.testbed.byzantine.support.BoundedCache;
import granary.testbed.byzantine.support.ByzantineBehaviour;
import granary.testbed.byzantine.support.Forgery;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Proposes as late as the voters' deadline allows. It dates the block ahead, and sends it only to a bare quorum that leaves
 * out the next leaders, who must then fetch it within their own deadlines. It helps no honest leader's block to its quorum,
 * but casts its other votes, so as never to count as absent.
 *
 * <p>When it stalls, its blocks are empty as well, and in every other turn it lets the deadline pass in silence.
 */
public final class SlowLeader extends ByzantineBehaviour {
    private static final List<LieVariant> STALLING = List.of(LieVariant.TIMEOUT, LieVariant.LATE);

    private final BlockForger forger;

    /** For each of its own views, when the proposal may leave. */
    private final BoundedCache<Long, Long> releaseMillis = new BoundedCache<>(16);

    public SlowLeader(AdversaryContext context) {
        super(context);
        forger = new BlockForger(context);
    }

    @Override
    public void onIncoming(Peer sender, Message message) {
        if (message instanceof BlockRequest && !context.isAccomplice(sender)) {
            context.told();
        } else {
            forger.note(message);
            context.deliver(sender, message);
        }
    }

    @Override
    public void onOutgoing(List<Peer> to, Message message) {
        switch (message) {
            case Proposal proposal -> propose(to, proposal);
            case Proposed opening -> {
                context.told();
                context.sendAfter(
                        Math.max(0, dueMillis(opening.view()) - nowMillis()),
                        context.uses(LieVariant.HIDE) ? bareQuorum(opening.view(), to) : to,
                        opening);
            }
            case Cast(var vote) when isKeptBack(vote.statement()) -> context.told();
            case Certified _ -> context.told();
            default -> context.send(to, message);
        }
    }

    @Override
    public Message inHindsight(Message message) {
        return forger.inHindsight(message);
    }

    /** A leader's own vote to nullify would end the wait. */
    private boolean isKeptBack(Vote vote) {
        NodeId leader = leaderOf(vote.view());
        return switch (vote.choice()) {
            case NULLIFY -> leader.equals(context.self()) && isWithinTurn(vote.view());
            case NOTARIZE -> forger.hasReplaced(vote) || !context.isAccomplice(leader);
            case FINALIZE -> false;
        };
    }

    private boolean isWithinTurn(long view) {
        return nowMillis() < dueMillis(view) + context.genesis().timing().viewDeadlineMillis();
    }

    private void propose(List<Peer> to, Proposal honest) {
        context.told();
        long view = honest.block().header().view();
        long delayMillis = Math.max(0, dueMillis(view) - nowMillis());
        List<? extends Peer> audience = context.variant(view, STALLING) == LieVariant.PART
                ? justEnoughToRebuild(to)
                : context.uses(LieVariant.HIDE) ? bareQuorum(view, to) : to;
        boolean ahead = context.uses(LieVariant.AHEAD);
        if (context.lie() == Lie.SLOW_LEADER) {
            Proposal proposal = ahead
                    ? forger.replace(honest, true, (timeMillis, budget) -> stillFit(honest.block(), timeMillis, budget))
                            .orElse(honest)
                    : honest;
            forger.note(proposal);
            context.sendAfter(delayMillis, audience, proposal);
        } else if (context.variant(view, STALLING) != LieVariant.TIMEOUT) {
            forger.replace(honest, ahead, (_, _) -> AvailabilityCertificate.EMPTY)
                    .ifPresent(empty -> context.sendAfter(delayMillis, audience, empty));
        }
    }

    private static AvailabilityCertificate stillFit(Block block, long timeMillis, BlockBudget budget) {
        var kept = new ArrayList<SignedHeader>();
        for (SignedHeader signed : block.certificate().batches()) {
            if (signed.header().mayBeOrderedAt(timeMillis) && budget.allows(signed.header())) {
                budget.charge(signed.header());
                kept.add(signed);
            }
        }
        return Forgery.reordered(block.certificate(), kept);
    }

    /** These honest voters wait beyond the deadline, and the others must rebuild the block from their pieces. */
    private List<NodeId> justEnoughToRebuild(List<Peer> to) {
        return context.genesis().ordering().nodes().stream()
                .filter(node -> !context.isAccomplice(node))
                .limit(context.genesis().ordering().faults() + 1L)
                .filter(to::contains)
                .toList();
    }

    /** With its own vote these make a quorum. */
    private List<NodeId> bareQuorum(long view, List<Peer> to) {
        int size = context.genesis().ordering().size();
        List<NodeId> nextLeaders = LongStream.rangeClosed(view + 1, view + 2L * size)
                .mapToObj(this::leaderOf)
                .distinct()
                .toList();
        return nextLeaders.reversed().stream()
                .filter(node ->
                        !node.equals(context.self()) && context.host().network().isConnected(node))
                .sorted(Comparator.comparing(node -> !context.isAccomplice(node)))
                .limit(context.genesis().ordering().quorum() - 1L)
                .filter(to::contains)
                .toList();
    }

    private long dueMillis(long view) {
        return releaseMillis.obtain(
                view,
                () -> nowMillis() + context.share(context.genesis().timing().viewDeadlineMillis()));
    }

    private NodeId leaderOf(long view) {
        return context.chain().leaderOf(view);
    }

    private long nowMillis() {
        return context.host().clock().steadyMillis();
    }
}
