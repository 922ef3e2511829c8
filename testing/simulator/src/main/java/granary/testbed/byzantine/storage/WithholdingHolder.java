package granary.testbed.byzantine.storage;

import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.protocol.message.StorageMessage;
import granary.protocol.message.StorageMessage.Acknowledged;
import granary.protocol.message.StorageMessage.Forwarded;
import granary.protocol.message.StorageMessage.PieceRequest;
import granary.protocol.message.StorageMessage.Pieces;
import granary.protocol.message.StorageMessage.PiecesAnswer;
import granary.protocol.message.StorageMessage.StripePieces;
import granary.protocol.message.StorageMessage.StripeRequest;
import granary.testbed.byzantine.plan.LieVariant;
import granary.testbed.byzantine.support.AdversaryContext;
import granary.testbed.byzantine.support.ByzantineBehaviour;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * Keeps its pieces and signs for them, but serves none and forwards none. Mostly it says nothing; sometimes it refuses,
 * late. At times it acknowledges only to f + 1 orderers, so that the leaders disagree about what is certified.
 *
 * <p>If asked to, it does serve, but ever later. A reader's timeout adapts to the answers that it gets, so the reader
 * never comes to suspect this holder, and waits for it in every batch.
 */
public final class WithholdingHolder extends ByzantineBehaviour {
    private static final int MAX_LATE_MILLIS = 1000;
    private static final long TURN_MILLIS = 2000;
    private static final List<LieVariant> ANSWERS =
            List.of(LieVariant.SILENT, LieVariant.SILENT, LieVariant.SILENT, LieVariant.LATE_REFUSAL);
    private static final List<LieVariant> AUDIENCES =
            List.of(LieVariant.SILENT, LieVariant.SILENT, LieVariant.SOME_ORDERERS);

    /** The delay grows by a millisecond in so many, which a reader's patience can keep up with. */
    private static final int RAMP = 5;

    private long sinceMillis = Long.MAX_VALUE;

    public WithholdingHolder(AdversaryContext context) {
        super(context);
    }

    @Override
    public void onIncoming(Peer sender, Message message) {
        if (message instanceof PieceRequest request && !servesLate()) {
            withhold(sender, new Pieces(request.batch(), List.of()));
        } else if (message instanceof StripeRequest request && !servesLate()) {
            withhold(sender, new StripePieces(request.request(), Collections.emptySortedMap(), 0));
        } else if (message instanceof StorageMessage.ShardRequest request && !servesLate()) {
            withhold(sender, StorageMessage.ShardPart.none(request.request(), 0));
        } else {
            context.deliver(sender, message);
        }
    }

    private void withhold(Peer reader, PiecesAnswer refusal) {
        context.told();
        if (context.variant(context.random().nextInt(), ANSWERS) == LieVariant.LATE_REFUSAL) {
            context.sendAfter(context.random().nextLong(1 + context.share(MAX_LATE_MILLIS)), List.of(reader), refusal);
        }
    }

    /** Unless it is to serve late, the node inside hears no request, so these are pieces that it sends unasked. */
    @Override
    public void onOutgoing(List<Peer> to, Message message) {
        switch (message) {
            case PiecesAnswer _
            when servesLate() -> {
                context.told();
                long nowMillis = context.host().clock().steadyMillis();
                sinceMillis = Math.min(sinceMillis, nowMillis);
                context.sendAfter(
                        Math.min((nowMillis - sinceMillis) / RAMP, context.share(MAX_LATE_MILLIS)), to, message);
            }
            case PiecesAnswer _, Forwarded _, StorageMessage.ReadBack _ -> context.told();
            case Acknowledged _
            when context.variant(context.wallMillis() / TURN_MILLIS, AUDIENCES) == LieVariant.SOME_ORDERERS -> {
                context.told();
                int faults = context.genesis().ordering().faults();
                context.send(
                        to.stream()
                                .filter(peer -> peer instanceof NodeId node && node.index() <= faults)
                                .toList(),
                        message);
            }
            default -> context.send(to, message);
        }
    }

    @Override
    public void onEnd() {
        sinceMillis = Long.MAX_VALUE;
    }

    private boolean servesLate() {
        return context.tactic().variant().equals(Optional.of(LieVariant.LATE_PIECES));
    }
}
