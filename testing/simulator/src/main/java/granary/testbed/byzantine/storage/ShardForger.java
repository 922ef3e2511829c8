package granary.testbed.byzantine.storage;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.message.StorageMessage;
import granary.protocol.stripe.Shard;
import granary.protocol.stripe.StripeManifest;
import granary.testbed.byzantine.support.BoundedCache;
import java.util.List;

/**
 * Turns a holder's true answers with shards into false ones. The request's number chooses the lie, so all liars tell one reader the same,
 * and their shards match the manifest that they all offer.
 */
public final class ShardForger {
    private final int piecesNeeded;
    private final BoundedCache<Long, LayoutWriter> answers = new BoundedCache<>(64);

    public ShardForger(int piecesNeeded) {
        this.piecesNeeded = piecesNeeded;
    }

    /** Returns nothing until the answer's last part, and then all the parts of the forgery. */
    public List<StorageMessage.ShardPart> instead(StorageMessage.ShardPart part) {
        LayoutWriter answer = part.offset() == 0 ? new LayoutWriter() : answers.get(part.request());
        if (answer == null) {
            return List.of();
        }
        answers.put(part.request(), answer.raw(part.data().array()));
        return answer.length() == part.totalBytes()
                ? forged(LayoutReader.decode(answer.toArray(), Shard::read), Math.floorMod(part.request(), 3))
                        .inParts(part.request())
                : List.of();
    }

    /** The lies are zeros under the true manifest, true blocks with batches of zeros, and nothing but zeros. */
    private Shard forged(Shard truth, int lie) {
        StripeManifest manifest = truth.manifest();
        var zeros = new byte[truth.data().length()];
        if (manifest == null || lie == 0) {
            return new Shard(manifest, Bytes.wrap(zeros));
        }
        int blocksPiece = Math.ceilDiv(manifest.blocksBytes(), piecesNeeded);
        if (lie == 1) {
            System.arraycopy(truth.data().array(), 0, zeros, 0, blocksPiece);
        }
        Hash ofNoBlocks = HashDomain.LEAF.hash(new byte[blocksPiece]);
        Hash ofNoBatches = HashDomain.LEAF.hash(new byte[manifest.shardBytes() - blocksPiece]);
        List<StripeManifest.SeatHashes> seats = manifest.seats().stream()
                .map(seat -> new StripeManifest.SeatHashes(lie == 1 ? seat.blocks() : ofNoBlocks, ofNoBatches))
                .toList();
        return new Shard(
                new StripeManifest(manifest.blocksBytes(), manifest.shardBytes(), List.of(), seats), Bytes.wrap(zeros));
    }
}
