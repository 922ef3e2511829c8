package granary.testbed.byzantine.storage;

import granary.protocol.batch.BatchCode;
import granary.protocol.certificate.Acknowledgement;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.protocol.message.StorageMessage.Forwarded;
import granary.protocol.message.StorageMessage.SignAlone;
import granary.protocol.message.StorageMessage.SignTogether;
import granary.protocol.message.StorageMessage.Store;
import granary.testbed.byzantine.plan.AttackIntensity;
import granary.testbed.byzantine.plan.Lie;
import granary.testbed.byzantine.plan.LieVariant;
import granary.testbed.byzantine.support.ActionPacer;
import granary.testbed.byzantine.support.AdversaryContext;
import granary.testbed.byzantine.support.ByzantineBehaviour;
import granary.testbed.byzantine.support.Forgery;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Floods as a storage node can without a lane. It acknowledges batches that do not exist, in every lane, to fill the
 * orderers' memory. It acknowledges each flooder's thin batch alone and padded, to fill the certificate, and
 * makes no batch cheaper when it is asked to. It sends executors pieces of no batch.
 */
public final class FloodingHolder extends ByzantineBehaviour {
    private final AttackIntensity intensity;
    private final ActionPacer pacing;
    private BatchCode.@Nullable Coded zeros;

    public FloodingHolder(AdversaryContext context, AttackIntensity intensity) {
        super(context);
        this.intensity = intensity;
        pacing = new ActionPacer(context.random());
    }

    /** The paddings differ in size from batch to batch, so that together they leave no gap in a certificate. */
    @Override
    public void onIncoming(Peer sender, Message message) {
        if (message instanceof Store(SignedHeader signed, var _)
                && signed.header().work() == 1
                && context.isAccomplice(sender)
                && FloodingDisperser.specialityOf(sender.principal(), context) == LieVariant.BLOAT) {
            context.told();
            int padding = (Acknowledgement.MAX_BATCHES - 1)
                    >> Math.floorMod(signed.header().id().word1(), 6);
            context.send(context.genesis().ordering().nodes(), Forgery.padded(context, signed, padding));
        }
        if (!(message instanceof SignAlone || message instanceof SignTogether)) {
            context.deliver(sender, message);
        }
    }

    @Override
    public void tick() {
        pacing.advance(
                context,
                context.adversaryPlan().tellersOf(Lie.FLOOD).stream()
                        .filter(NodeId.class::isInstance)
                        .count());
        if (context.uses(LieVariant.PHANTOMS)) {
            pacing.repeat(intensity.phantomsPerSecond(), 1000, this::acknowledgePhantoms);
        }
        if (context.uses(LieVariant.PIECES)) {
            pacing.repeat(intensity.junkPiecesPerSecond(), 1000, this::forwardPhantom);
        }
    }

    private void acknowledgePhantoms() {
        context.told();
        List<SignedHeader> phantoms =
                Forgery.phantomHeaders(context, Acknowledgement.MAX_BATCHES, context.wallMillis());
        context.send(context.genesis().ordering().nodes(), Forgery.acknowledged(context, phantoms));
    }

    /** The piece is the holder's own, and belongs under its root, so only the header's signature gives it away. */
    private void forwardPhantom() {
        context.told();
        SignedHeader model =
                Forgery.phantomHeaders(context, 1, context.wallMillis()).getFirst();
        BatchHeader was = model.header();
        for (long cutMillis = was.cutMillis(); ; cutMillis--) {
            var header = new BatchHeader(
                    was.disperser(),
                    BatchHeader.MAX_LENGTH,
                    1,
                    zeros().root(),
                    cutMillis,
                    cutMillis + was.expiryMillis() - was.cutMillis());
            int index = context.code().pieceOf(context.identity().self().index(), header.id());
            if (context.code().isForwarded(index)) {
                var store = new Store(
                        new SignedHeader(header, model.signature()),
                        zeros().pieces().get(index));
                context.send(context.genesis().execution().nodes(), new Forwarded(List.of(store)));
                return;
            }
        }
    }

    private BatchCode.Coded zeros() {
        if (zeros == null) {
            zeros = context.code().encode(new byte[BatchHeader.MAX_LENGTH]);
        }
        return zeros;
    }
}
