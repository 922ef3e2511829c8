package granary.testbed.byzantine.execution;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.chain.Reservations;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ChainMessage.Ancestors;
import granary.protocol.message.ChainMessage.Blocks;
import granary.protocol.message.ChainMessage.BlocksRequest;
import granary.protocol.message.ExecutionMessage.Echoed;
import granary.protocol.message.Message;
import granary.testbed.byzantine.plan.Lie;
import granary.testbed.byzantine.plan.LieVariant;
import granary.testbed.byzantine.support.AdversaryContext;
import granary.testbed.byzantine.support.ByzantineBehaviour;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lies about its block log. It echoes to nobody, to half of its peers, or blocks that it has invented, and it serves
 * its peers no block or one without a finalization.
 */
public final class FalseEchoer extends ByzantineBehaviour {
    private static final long TURN_MILLIS = 700;
    private static final int FAR_BLOCKS = 1_000_000;

    private @Nullable BlockHeader tip;

    public FalseEchoer(AdversaryContext context) {
        super(context);
    }

    @Override
    public void onIncoming(Peer sender, Message message) {
        BlockHeader last = tip;
        if (last != null && message instanceof BlocksRequest(long from) && from == last.height() + 1) {
            context.told();
            context.send(sender, new Blocks(unfinalized(List.of(childOf(last)))));
        } else {
            context.deliver(sender, message);
        }
    }

    @Override
    public void onOutgoing(List<Peer> to, Message message) {
        switch (message) {
            case Echoed(BlockHeader block) -> {
                tip = block;
                context.told();
                echo(to, block);
            }
            case Blocks(ChainSegment segment) -> spoil(to, new Blocks(unfinalized(segment.blocks())));
            case Ancestors(ChainSegment segment) -> spoil(to, new Ancestors(unfinalized(segment.blocks())));
            default -> context.send(to, message);
        }
    }

    private void echo(List<Peer> to, BlockHeader block) {
        switch (variant()) {
            case PART -> context.send(to.subList(0, to.size() / 2), new Echoed(block));
            case FORGED -> {
                context.send(to, new Echoed(inventedAt(block.height(), block)));
                context.send(to, new Echoed(childOf(block).header()));
            }
            case AHEAD -> context.send(to, new Echoed(inventedAt(block.height() + FAR_BLOCKS, block)));
            default -> {}
        }
    }

    private void spoil(List<Peer> to, Message junk) {
        context.told();
        if (variant() != LieVariant.SILENT) {
            context.send(to, junk);
        }
    }

    private LieVariant variant() {
        return context.variant(context.wallMillis() / TURN_MILLIS, Lie.FALSE_ECHO.variants());
    }

    /** All liars invent the same blocks, so that their echoes add up. */
    private static BlockHeader inventedAt(long height, BlockHeader like) {
        return new BlockHeader(like.view(), height, like.parentView(), like.parent(), like.timeMillis(), Hash.ZERO);
    }

    private static Block childOf(BlockHeader parent) {
        return Block.after(
                parent, parent.view() + 1, parent.timeMillis() + 1, AvailabilityCertificate.EMPTY, Reservations.FULL);
    }

    private static ChainSegment unfinalized(List<Block> blocks) {
        BlockHeader last = blocks.getLast().header();
        Vote vote = Vote.toFinalize(last.view(), last.digest());
        return new ChainSegment(blocks, List.of(), new VoteCertificate(vote, new CommitteeSignatures(List.of())));
    }
}
