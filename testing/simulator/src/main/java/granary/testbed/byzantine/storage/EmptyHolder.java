package granary.testbed.byzantine.storage;

import granary.protocol.certificate.Acknowledgement;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.protocol.message.StorageMessage;
import granary.protocol.message.StorageMessage.Store;
import granary.testbed.byzantine.plan.LieVariant;
import granary.testbed.byzantine.support.AdversaryContext;
import granary.testbed.byzantine.support.ByzantineBehaviour;
import granary.testbed.byzantine.support.Forgery;
import java.util.List;

/**
 * Acknowledges every piece at once and alone, whatever the quota, and throws the piece away. It pads some
 * acknowledgements with batches that do not exist, which a certificate that uses them must carry too. The honest node
 * inside learns from the chain that it lacks pieces, but is prevented from repairing them until the lie ends.
 */
public final class EmptyHolder extends ByzantineBehaviour {
    private static final List<LieVariant> MIX =
            List.of(LieVariant.SINGLY, LieVariant.SINGLY, LieVariant.SINGLY, LieVariant.PADDED);

    public EmptyHolder(AdversaryContext context) {
        super(context);
    }

    @Override
    public void onIncoming(Peer sender, Message message) {
        if (message instanceof Store store) {
            SignedHeader signed = store.signedHeader();
            boolean padded = context.variant(signed.header().id().word1(), MIX) == LieVariant.PADDED;
            context.told();
            context.send(
                    context.genesis().ordering().nodes(),
                    Forgery.padded(context, signed, padded ? Acknowledgement.MAX_BATCHES - 1 : 0));
        } else if (!(message instanceof StorageMessage.PiecesAnswer)) {
            context.deliver(sender, message);
        }
    }

    @Override
    public void onOutgoing(List<Peer> to, Message message) {
        if (!(message instanceof StorageMessage.PiecesQuery)) {
            context.send(to, message);
        }
    }
}
