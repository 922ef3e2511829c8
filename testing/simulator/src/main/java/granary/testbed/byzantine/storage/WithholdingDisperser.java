package granary.testbed.byzantine.storage;

import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ClientMessage.Submit;
import granary.protocol.message.Message;
import granary.protocol.message.StorageMessage.Store;
import granary.testbed.byzantine.plan.LieVariant;
import granary.testbed.byzantine.support.AdversaryContext;
import granary.testbed.byzantine.support.BoundedCache;
import granary.testbed.byzantine.support.ByzantineBehaviour;
import granary.testbed.byzantine.support.JunkTransactions;
import granary.testbed.byzantine.support.RogueDisperser;
import java.util.List;
import java.util.Optional;

/**
 * Leaves every batch as hard to read as a certificate allows: its pieces go to the other Byzantine holders, and to no
 * more honest holders than the quorum needs. It keeps some members' transactions back for as long as it can without
 * losing the member, and drops those of others in whole or in part. It promises to keep them all.
 */
public final class WithholdingDisperser extends ByzantineBehaviour {
    /** A member that loses a transfer leaves, so the one that is only kept waiting suffers longest. */
    private static final List<LieVariant> MIX =
            List.of(LieVariant.DAWDLE, LieVariant.PART, LieVariant.DAWDLE, LieVariant.DROP);

    private static final long TURN_MILLIS = 4000;
    private static final int TICKS_BETWEEN_OWN_BATCHES = 10;

    private final RogueDisperser lane;
    private final BoundedCache<Hash, List<NodeId>> holders = new BoundedCache<>(256);
    private long ticks;

    public WithholdingDisperser(AdversaryContext context) {
        super(context);
        lane = new RogueDisperser(context);
    }

    /** So that there is something to withhold even when its members have left. */
    @Override
    public void tick() {
        if (ticks++ % TICKS_BETWEEN_OWN_BATCHES == 0) {
            RogueDisperser.Cut cut = lane.cut(
                    RogueDisperser.Contents.of(context.code(), List.of(new JunkTransactions(context).transaction(0))));
            lane.send(cut, chosenFor(cut.signed().header().id()));
        }
    }

    @Override
    public void onIncoming(Peer sender, Message message) {
        if (message instanceof Submit submit && sender instanceof ClientId client) {
            onSubmit(client, submit);
        } else {
            context.deliver(sender, message);
        }
    }

    @Override
    public void onOutgoing(List<Peer> to, Message message) {
        if (message instanceof Store store) {
            List<NodeId> chosen = chosenFor(store.signedHeader().header().id());
            context.send(
                    to.stream()
                            .filter(peer -> peer instanceof NodeId node && chosen.contains(node))
                            .toList(),
                    store);
        } else {
            context.send(to, message);
        }
    }

    private void onSubmit(ClientId client, Submit submit) {
        List<Bytes> transactions = submit.transactions();
        context.promise(client, submit);
        switch (context.variant(client.member() + context.wallMillis() / TURN_MILLIS, MIX)) {
            case DAWDLE -> {
                context.told();
                long delayMillis = context.share(context.genesis().timing().receiptDeadlineMillis());
                context.host().clock().after(delayMillis, () -> context.deliver(client, new Submit(transactions)));
            }
            case PART -> {
                context.told();
                // The first is the one that a client asks after.
                context.deliver(
                        client, new Submit(transactions.stream().limit(1).toList()));
            }
            case DROP -> context.told();
            default -> context.deliver(client, new Submit(transactions));
        }
    }

    private List<NodeId> chosenFor(Hash batch) {
        return holders.obtain(batch, () -> {
            context.told();
            boolean oneShort = context.tactic().variant().equals(Optional.of(LieVariant.ONE_SHORT));
            return lane.leastUsefulFirst(batch).stream()
                    .limit(context.genesis().storage().quorum() - (oneShort ? 1 : 0))
                    .toList();
        });
    }
}
