package granary.testbed.byzantine.support;

import granary.protocol.batch.BatchBytes;
import granary.protocol.batch.BatchCode;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.StorageMessage.Store;
import granary.testbed.byzantine.plan.Lie;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * Disperses batches in a Byzantine node's lane without the knowledge of the honest machine inside, and ignores every
 * quota.
 */
public final class RogueDisperser {
    private static final long BACKDATE_MILLIS = 100;

    /** What can be sent under any number of headers. */
    public record Contents(BatchCode.Coded coded, int length, int work) {
        /** Each of the transactions is one unit of work. */
        public static Contents of(BatchCode code, List<Bytes> transactions) {
            byte[] batch = BatchBytes.join(transactions);
            return new Contents(code.encode(batch), batch.length, transactions.size());
        }
    }

    public record Cut(SignedHeader signed, List<Piece> pieces) {}

    private final AdversaryContext context;
    private long lastCutMillis;

    public RogueDisperser(AdversaryContext context) {
        this.context = context;
    }

    /** A new batch, whether or not the contents are new. */
    public Cut cut(Contents contents) {
        lastCutMillis = Math.max(lastCutMillis + 1, context.wallMillis() - BACKDATE_MILLIS);
        return cut(contents, lastCutMillis);
    }

    public Cut cut(Contents contents, long cutMillis) {
        long expiryMillis = cutMillis + context.genesis().timing().batchLifetimeMillis();
        var header = new BatchHeader(
                context.self(),
                contents.length(),
                contents.work(),
                contents.coded().root(),
                cutMillis,
                expiryMillis);
        return new Cut(
                new SignedHeader(header, context.sign(SignedHeader.cut(header.id()))),
                contents.coded().pieces());
    }

    public void send(Cut cut, Collection<NodeId> holders) {
        Hash batch = cut.signed().header().id();
        for (NodeId holder : holders) {
            if (context.host().network().hasRoom(holder)) {
                context.send(
                        holder,
                        new Store(cut.signed(), cut.pieces().get(context.code().pieceOf(holder.index(), batch))));
            }
        }
    }

    public void disperse(Contents contents) {
        send(cut(contents), context.genesis().storage().nodes());
    }

    /**
     * The holders that can be reached and will sign truly, beginning with those that are of least use to a reader of that
     * batch: the liars, and then those with the last pieces, which no executor is sent unasked.
     */
    public List<NodeId> leastUsefulFirst(Hash batch) {
        return context.genesis().storage().nodes().stream()
                .filter(node -> context.host().network().isConnected(node)
                        && !context.adversaryPlan().tells(node, Lie.CORRUPT))
                .sorted(Comparator.comparing(
                                (NodeId node) -> !context.adversaryPlan().isLying(node))
                        .thenComparingInt(node -> -context.code().pieceOf(node.index(), batch)))
                .toList();
    }
}
