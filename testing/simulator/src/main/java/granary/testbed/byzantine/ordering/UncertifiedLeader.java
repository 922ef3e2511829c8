package granary.testbed.byzantine.ordering;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockBudget;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.chain.Reservations;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.charter.ReadySignatures;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ChainMessage.Blocks;
import granary.protocol.message.ChainMessage.Tip;
import granary.protocol.message.Message;
import granary.protocol.message.OrderingMessage.Cast;
import granary.protocol.message.OrderingMessage.History;
import granary.protocol.message.OrderingMessage.OpeningProposal;
import granary.protocol.message.OrderingMessage.Proposal;
import granary.protocol.message.OrderingMessage.RepeatedProposal;
import granary.testbed.byzantine.plan.Lie;
import granary.testbed.byzantine.plan.LieVariant;
import granary.testbed.byzantine.support.AdversaryContext;
import granary.testbed.byzantine.support.BoundedCache;
import granary.testbed.byzantine.support.ByzantineBehaviour;
import granary.testbed.byzantine.support.Forgery;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Puts a batch that may not be ordered into each of its blocks, or misstates the reservations, and all the Byzantine
 * orderers vote to notarize and finalize that block. To followers, and to orderers in block sync, it offers such blocks
 * as if they were final, and a tip that does not exist. It proposes an opening block without its ready signatures, or as if it had been notarized before.
 */
public final class UncertifiedLeader extends ByzantineBehaviour {
    private static final long TIP_EXAGGERATION = 1_000_000;

    /** What the liars proposed in their own views. */
    private final BoundedCache<Long, Proposal> backed = new BoundedCache<>(16);

    private final BlockForger forger;

    private @Nullable AvailabilityCertificate oldest;
    private @Nullable AvailabilityCertificate newest;
    private int turns;

    public UncertifiedLeader(AdversaryContext context) {
        super(context);
        turns = context.identity().self().index();
        forger = new BlockForger(context);
    }

    @Override
    public void onIncoming(Peer sender, Message message) {
        if (message instanceof Proposal(Block block, var _) && !context.isAccomplice(sender) && !block.isEmpty()) {
            oldest = oldest == null ? block.certificate() : oldest;
            newest = block.certificate();
        } else if (message instanceof Proposal proposal && context.isAccomplice(sender)) {
            backed.put(proposal.block().header().view(), proposal);
            context.send(
                    context.peers(),
                    new Cast(context.identity().signed(proposal.vote().statement())));
            voteToFinalize(proposal.block());
        }
        forger.note(message);
        context.deliver(sender, message);
    }

    @Override
    public void onOutgoing(List<Peer> to, Message message) {
        switch (message) {
            case Proposal(Block block, var _) -> {
                Proposal flawed = backed.obtain(
                        block.header().view(), () -> Forgery.proposal(context.identity(), flawed(block, turns++)));
                context.send(to, flawed);
                voteToFinalize(flawed.block());
            }
            case OpeningProposal(Block block, var vote, var _) -> {
                context.told();
                context.send(
                        to,
                        turns++ % 2 == 0
                                ? new OpeningProposal(block, vote, ReadySignatures.NONE)
                                : new RepeatedProposal(
                                        block, vote, vote.statement().view() - 1));
            }
            case Cast(var vote) when backed.has(vote.statement().view()) -> {
                // It has voted in that view already, and the honest node's votes would convict it.
            }
            case Blocks(ChainSegment segment) ->
                context.send(to, new Blocks(forged(segment.blocks().getFirst(), segment)));
            case History(ChainSegment segment) ->
                context.send(to, new History(forged(segment.blocks().getLast(), segment)));
            case Tip(long nonce, BlockHeader tip, var finalization, var latest)
            when finalization != null -> {
                context.told();
                var beyond = new BlockHeader(
                        tip.view(),
                        tip.height() + TIP_EXAGGERATION,
                        tip.parentView(),
                        tip.parent(),
                        tip.timeMillis(),
                        tip.payload());
                context.send(to, new Tip(nonce, beyond, finalizationOf(beyond, finalization), latest));
            }
            default -> context.send(to, message);
        }
    }

    private void voteToFinalize(Block block) {
        context.send(
                context.peers(),
                new Cast(
                        context.identity().signed(Vote.toFinalize(block.header().view(), block.digest()))));
    }

    private ChainSegment forged(Block wanted, ChainSegment segment) {
        // An opening block has no batches to spoil.
        Block block = wanted.header().isOpening()
                ? wanted
                : flawed(wanted, context.random().nextInt());
        return new ChainSegment(List.of(block), List.of(), finalizationOf(block.header(), segment.finalization()));
    }

    private VoteCertificate finalizationOf(BlockHeader header, VoteCertificate ofAnother) {
        Vote vote = Vote.toFinalize(header.view(), header.digest());
        return switch (context.random().nextInt(3)) {
            case 0 -> ofAnother;
            case 1 -> new VoteCertificate(vote, ofAnother.voters());
            default -> new VoteCertificate(vote, Forgery.alone(context.identity(), vote));
        };
    }

    /** Made from a true certificate where it can be, which a voter may well remember having checked. */
    private Block flawed(Block block, int turn) {
        context.told();
        long timeMillis = block.header().timeMillis();
        LieVariant flaw = context.variant(turn, Lie.UNCERTIFIED.variants());
        AvailabilityCertificate model = block.isEmpty() ? newest : block.certificate();
        if (flaw == LieVariant.OVERDRAWN) {
            // It claims that its batches cost nothing or, if they leave all buckets full, that the spare is used up.
            var misstated = block.reservations().equals(Reservations.FULL)
                    ? new Reservations(1000 * Block.STANDARD_WEIGHT, List.of())
                    : Reservations.FULL;
            return Forgery.instead(block, timeMillis, block.certificate(), misstated);
        }
        AvailabilityCertificate spoilt = model == null || flaw == LieVariant.NO_SIGNATURES
                ? new AvailabilityCertificate(Forgery.phantomHeaders(context, 1, timeMillis), List.of(), List.of())
                : spoil(model, flaw, timeMillis);
        return Forgery.instead(block, timeMillis, spoilt, closing(block, spoilt));
    }

    private AvailabilityCertificate spoil(AvailabilityCertificate model, LieVariant flaw, long timeMillis) {
        int quorum = context.genesis().storage().quorum();
        SignedHeader first = model.batches().getFirst();
        return switch (flaw) {
            case FORGED ->
                new AvailabilityCertificate(
                        List.of(first),
                        List.of(),
                        List.of(new AvailabilityCertificate.Group(
                                List.of(0), Forgery.inEveryName(first.signature(), quorum))));
            case ONE_SHORT ->
                onlySignedBy(
                        model,
                        model.certified().getFirst().holders().stream()
                                .limit(quorum - 1L)
                                .toList());
            case EXPIRED ->
                oldest != null && oldest.batches().getFirst().header().expiryMillis() < timeMillis
                        ? oldest
                        : repeated(model);
            default -> repeated(model);
        };
    }

    /** By turns the batches of an earlier block, and one batch twice in this one. */
    private AvailabilityCertificate repeated(AvailabilityCertificate model) {
        if (newest != null && context.random().nextBoolean()) {
            return newest;
        }
        SignedHeader first = model.batches().getFirst();
        AvailabilityCertificate once = Forgery.reordered(model, List.of(first));
        return new AvailabilityCertificate(
                List.of(first, first),
                once.others(),
                once.groups().stream()
                        .map(group -> new AvailabilityCertificate.Group(
                                group.names().stream()
                                        .map(name -> name == 0 ? 0 : name + 1)
                                        .toList(),
                                group.holders()))
                        .toList());
    }

    private static AvailabilityCertificate onlySignedBy(AvailabilityCertificate model, List<Integer> holders) {
        var groups = new ArrayList<AvailabilityCertificate.Group>();
        for (AvailabilityCertificate.Group group : model.groups()) {
            List<CommitteeSignatures.Entry> kept = group.holders().entries().stream()
                    .filter(entry -> holders.contains(entry.signer()))
                    .toList();
            if (!kept.isEmpty()) {
                groups.add(new AvailabilityCertificate.Group(group.names(), new CommitteeSignatures(kept)));
            }
        }
        return new AvailabilityCertificate(model.batches(), model.others(), groups);
    }

    /** True where the parent is known, so that nothing but the intended flaw can be what stops the block. */
    private Reservations closing(Block block, AvailabilityCertificate certificate) {
        return forger.budgetOf(block.header().parent(), block.header().timeMillis())
                .filter(budget -> budget.chargeAll(
                        certificate.batches().stream().map(SignedHeader::header).toList()))
                .map(BlockBudget::closing)
                .orElse(block.reservations());
    }
}
