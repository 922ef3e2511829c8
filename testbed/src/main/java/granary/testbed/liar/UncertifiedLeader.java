package granary.testbed.liar;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Segment;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.crypto.Signatures;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ChainMessage.Blocks;
import granary.protocol.message.ChainMessage.Tip;
import granary.protocol.message.Message;
import granary.protocol.message.OrderingMessage.Cast;
import granary.protocol.message.OrderingMessage.History;
import granary.protocol.message.OrderingMessage.Proposal;
import granary.protocol.message.StorageMessage.Available;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Slips a batch that may not be ordered into each of its blocks, and all the liars vote to notarize and finalize that.
 * To followers, and to orderers that refill, it offers such blocks as if they were final, and a tip that does not exist.
 */
final class UncertifiedLeader extends Liar {
    /** So that the block stays within its limits, whatever is added. */
    private static final int TRUE_CERTIFICATES_KEPT = 4;

    private static final long TIP_EXAGGERATION = 1_000_000;

    private enum Flaw {
        NO_SIGNATURES,
        FORGED_SIGNATURES,
        ONE_SIGNATURE_SHORT,
        REPEATED,
        EXPIRED
    }

    /** What the liars proposed in their own views. */
    private final Recent<Long, Proposal> backed = new Recent<>(16);

    private @Nullable AvailabilityCertificate oldest;
    private @Nullable AvailabilityCertificate newest;
    private int turns;

    UncertifiedLeader(Scene scene) {
        super(scene);
        turns = scene.self().index();
    }

    @Override
    void onIncoming(Peer sender, Message message) {
        if (message instanceof Available(var certificate) && !scene.plot().tells(sender, Lie.FLOOD)) {
            oldest = oldest == null ? certificate : oldest;
            newest = certificate;
        } else if (message instanceof Proposal proposal && scene.isAccomplice(sender)) {
            backed.put(proposal.block().header().view(), proposal);
            scene.send(
                    scene.peers(),
                    new Cast(scene.identity().signed(proposal.vote().statement())));
            voteToFinalize(proposal.block());
        }
        scene.deliver(sender, message);
    }

    @Override
    void onOutgoing(List<Peer> to, Message message) {
        switch (message) {
            case Proposal(Block block, var _) -> {
                Proposal flawed = backed.obtain(
                        block.header().view(), () -> Forgery.proposal(scene.identity(), flawed(block, turns++)));
                scene.send(to, flawed);
                voteToFinalize(flawed.block());
            }
            case Cast(var vote) when backed.has(vote.statement().view()) -> {
                // It has voted in that view already, and the honest node's votes would convict it.
            }
            case Blocks(Segment segment) ->
                scene.send(to, new Blocks(forged(segment.blocks().getFirst(), segment)));
            case History(Segment segment) ->
                scene.send(to, new History(forged(segment.blocks().getLast(), segment)));
            case Tip(long nonce, BlockHeader tip, var finalization)
            when finalization != null -> {
                scene.told();
                var beyond = new BlockHeader(
                        tip.view(),
                        tip.height() + TIP_EXAGGERATION,
                        tip.parentView(),
                        tip.parent(),
                        tip.timeMillis(),
                        tip.payload());
                scene.send(to, new Tip(nonce, beyond, finalizationOf(beyond, finalization)));
            }
            default -> scene.send(to, message);
        }
    }

    private void voteToFinalize(Block block) {
        scene.send(
                scene.peers(),
                new Cast(scene.identity().signed(Vote.toFinalize(block.header().view(), block.digest()))));
    }

    private Segment forged(Block wanted, Segment segment) {
        Block block = flawed(wanted, scene.random().nextInt(Flaw.values().length));
        return new Segment(List.of(block), List.of(), finalizationOf(block.header(), segment.finalization()));
    }

    private VoteCertificate finalizationOf(BlockHeader header, VoteCertificate ofAnother) {
        Vote vote = Vote.toFinalize(header.view(), header.digest());
        return switch (scene.random().nextInt(3)) {
            case 0 -> ofAnother;
            case 1 -> new VoteCertificate(vote, ofAnother.voters());
            default -> new VoteCertificate(vote, Forgery.alone(scene.identity(), vote));
        };
    }

    private Block flawed(Block block, int turn) {
        scene.told();
        long timeMillis = block.header().timeMillis();
        AvailabilityCertificate model =
                block.certificates().isEmpty() ? newest : block.certificates().getLast();
        var certificates = new ArrayList<>(block.certificates().stream()
                .filter(other -> !other.equals(model))
                .limit(TRUE_CERTIFICATES_KEPT)
                .toList());
        certificates.addAll(
                model == null
                        ? List.of(Forgery.phantomCertificate(scene, timeMillis))
                        : spoil(model, Flaw.values()[turn % Flaw.values().length], timeMillis));
        return Forgery.instead(block, timeMillis, certificates);
    }

    /** Made from a true certificate where it can be, which a voter may well remember having checked. */
    private List<AvailabilityCertificate> spoil(AvailabilityCertificate model, Flaw flaw, long timeMillis) {
        List<Signatures.Entry> holders = model.holders().entries();
        int oneShort = Math.min(holders.size(), scene.genesis().storage().quorum() - 1);
        return switch (flaw) {
            case NO_SIGNATURES ->
                List.of(new AvailabilityCertificate(
                        Forgery.phantomHeader(scene, timeMillis), new Signatures(List.of())));
            case FORGED_SIGNATURES ->
                List.of(new AvailabilityCertificate(
                        model.signedHeader(),
                        Forgery.inEveryName(model.signedHeader().signature(), oneShort + 1)));
            case ONE_SIGNATURE_SHORT ->
                List.of(new AvailabilityCertificate(
                        model.signedHeader(), new Signatures(holders.subList(0, oneShort))));
            case REPEATED -> List.of(model, model);
            case EXPIRED ->
                oldest != null && oldest.header().expiryMillis() < timeMillis ? List.of(oldest) : List.of(model, model);
        };
    }
}
