package granary.testbed.byzantine.ordering;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.chain.Block;
import granary.protocol.chain.Vote;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.protocol.message.OrderingMessage.Cast;
import granary.protocol.message.OrderingMessage.Certified;
import granary.protocol.message.OrderingMessage.OpeningProposal;
import granary.protocol.message.OrderingMessage.Proposal;
import granary.testbed.byzantine.support.AdversaryContext;
import granary.testbed.byzantine.support.BoundedCache;
import granary.testbed.byzantine.support.ByzantineBehaviour;
import granary.testbed.byzantine.support.Forgery;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Tells the two halves of the honest orderers different things. As leader it sends each half its own valid block, with
 * the batches in opposite orders, and all the Byzantine orderers notarize and finalize each block to the half that has
 * it. In an honest leader's view, one half gets its true votes and the other half their opposites. An opening block gets a rival with the same charter. Only one half gets
 * its certificates.
 */
public final class Equivocator extends ByzantineBehaviour {
    /** The first block that it saw in each view. */
    private final BoundedCache<Long, Block> blocks = new BoundedCache<>(16);

    public Equivocator(AdversaryContext context) {
        super(context);
    }

    @Override
    public void onIncoming(Peer sender, Message message) {
        if (message instanceof Proposal(Block block, var _)
                && !blocks.has(block.header().view())) {
            blocks.put(block.header().view(), block);
            if (context.isAccomplice(sender)) {
                backBoth(block);
            }
        }
        context.deliver(sender, message);
    }

    @Override
    public void onOutgoing(List<Peer> to, Message message) {
        switch (message) {
            case Proposal(Block block, var _) -> {
                blocks.put(block.header().view(), block);
                split(to, block.header().view(), message, Forgery.proposal(context.identity(), twinOf(block)));
                backBoth(block);
            }
            case OpeningProposal(Block block, var vote, var ready) -> {
                long view = vote.statement().view();
                Block rival = Forgery.later(block);
                split(
                        to,
                        view,
                        message,
                        new OpeningProposal(
                                rival, context.identity().signed(Vote.toNotarize(view, rival.digest())), ready));
            }
            case Cast(var vote)
            when vote.signer() == context.identity().self().index() ->
                split(context.peers(), vote.statement().view(), message, cast(opposite(vote.statement())));
            case Certified(var certificate) ->
                context.send(
                        to.stream()
                                .filter(isInSecondHalf(certificate.view()).negate())
                                .toList(),
                        message);
            case Cast _ -> {
                // Another's vote is passed on only to expose a liar.
            }
            default -> context.send(to, message);
        }
    }

    private void backBoth(Block block) {
        long view = block.header().view();
        Hash twin = twinOf(block).digest();
        split(context.peers(), view, cast(Vote.toNotarize(view, block.digest())), cast(Vote.toNotarize(view, twin)));
        split(context.peers(), view, cast(Vote.toFinalize(view, block.digest())), cast(Vote.toFinalize(view, twin)));
    }

    private Vote opposite(Vote vote) {
        Block seen = blocks.get(vote.view());
        return switch (vote.choice()) {
            case NOTARIZE ->
                Vote.toNotarize(
                        vote.view(),
                        seen == null
                                ? Forgery.altered(vote.block())
                                : twinOf(seen).digest());
            case FINALIZE -> Vote.toNullify(vote.view());
            case NULLIFY -> Vote.toFinalize(vote.view(), seen == null ? Hash.ZERO : seen.digest());
        };
    }

    /** The halves change with the view. Liars get the first message, from which each can work out the second. */
    private void split(List<? extends Peer> to, long view, Message first, Message second) {
        Predicate<Peer> getsSecond = isInSecondHalf(view);
        context.told();
        context.send(to.stream().filter(getsSecond.negate()).toList(), first);
        context.send(to.stream().filter(getsSecond).toList(), second);
    }

    private Predicate<Peer> isInSecondHalf(long view) {
        List<NodeId> honest = context.genesis().ordering().nodes().stream()
                .filter(node -> !context.isAccomplice(node))
                .toList();
        return peer -> peer instanceof NodeId node && honest.contains(node) && (honest.indexOf(node) + view) % 2 == 0;
    }

    private Cast cast(Vote vote) {
        return new Cast(context.identity().signed(vote));
    }

    /** The order of a block's batches makes no difference to what they leave of the reservations. */
    private static Block twinOf(Block block) {
        AvailabilityCertificate was = block.certificate();
        AvailabilityCertificate other = was.batches().size() > 1
                ? Forgery.reordered(was, was.batches().reversed())
                : new AvailabilityCertificate(
                        was.batches(),
                        Stream.concat(was.others().stream(), Stream.of(block.digest()))
                                .toList(),
                        was.groups());
        return Forgery.instead(block, block.header().timeMillis(), other, block.reservations());
    }
}
