package granary.protocol.stripe;

import granary.protocol.batch.BatchCode;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.chain.Block;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Pruning;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.Host;
import granary.protocol.request.Priority;
import granary.protocol.request.RequestPolicy;
import granary.protocol.request.Requester;
import granary.protocol.verify.Verifier;
import granary.protocol.wire.LinkRule;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/** Reads stripes from the holders' packs. Its reads share what it has learnt of each holder. */
public final class StripeReader {
    /** The shortest wait for a stripe's shards before more storage nodes are asked. */
    private static final long MIN_TIMEOUT_MILLIS = 150;

    /** The longest wait for a stripe's shards, while most storage nodes' answers are that late. */
    private static final long MAX_TIMEOUT_MILLIS = 60_000;

    /** The longest wait before a storage node that had no shard is asked again. */
    private static final long RETRY_MILLIS = 2000;

    /** A storage node is asked for the same shard again once it has sent none of it for this long. */
    private static final long LOST_MILLIS = 10_000;

    /** What the owner of a read does with it. */
    public interface Listener<T> {
        /** Runs as a task, and returns nothing if the stripe is false. */
        Optional<T> check(DecodedStripe stripe);

        /** If too few holders offered this stripe to include an honest one, the read goes on until it is cancelled, and may find another. */
        void found(T checked);

        /** Says once that the packs may not have the stripe yet, so that the owner tries another source too. */
        default void doubted() {}
    }

    final Host host;
    final BatchCode code;
    final Requester requester;
    final Map<Long, StripeRead<?>> reads = new HashMap<>();
    private Epoch epoch;

    public StripeReader(Verifier verifier, Host host) {
        this.host = host;
        epoch = verifier.epoch();
        code = verifier.batches().code();
        requester = new Requester(
                host,
                new RequestPolicy(
                        Priority.CATCHING_UP,
                        MIN_TIMEOUT_MILLIS,
                        MAX_TIMEOUT_MILLIS,
                        LOST_MILLIS,
                        RETRY_MILLIS,
                        LOST_MILLIS,
                        Integer.MAX_VALUE,
                        0),
                epoch.storage().size());
    }

    /** Returns the least age at which any charter so far has let history be pruned. It is empty if none has, and then there are no manifests. */
    public static OptionalLong prunableAfterMillis(Epoch epoch) {
        return epoch.history().stream()
                .map(known -> known.terms().pruning())
                .filter(Pruning::prunes)
                .mapToLong(
                        pruning -> Math.max(pruning.keepMillis(), epoch.timing().batchLifetimeMillis()))
                .min();
    }

    /** Open reads go on. */
    public void enter(Epoch next) {
        epoch = next;
        requester.enterEpoch(next.storage().size());
    }

    public void connected(Peer peer) {
        requester.connected(peer);
    }

    /**
     * Reads the stripe with a block that the caller knows to be final, and calls back only in later events. The caller bounds how many reads
     * it has open.
     *
     * @return what cancels the read
     */
    public <T> Runnable read(long height, Hash digest, boolean blocksOnly, Listener<T> listener) {
        var read = new StripeRead<>(this, height, digest, blocksOnly, listener);
        read.start();
        return read::cancel;
    }

    public void receive(Peer sender, StorageMessage.ShardPart part) {
        StripeRead<?> read = reads.get(part.request());
        if (read != null) {
            read.receive(sender, part);
        }
    }

    Epoch epoch() {
        return epoch;
    }

    /** A stripe ends with the block that fills it. Twice its share leaves room for the pieces' padding, and for the manifest. */
    long maxAnswerBytes() {
        long maxWeight = epoch.history().stream()
                .mapToInt(known -> Block.maxWeight(known.capacity()))
                .max()
                .orElseThrow();
        return 2
                * (DecodedStripe.FULL_BYTES + LinkRule.MAX_FRAME_BYTES + maxWeight * BatchHeader.BYTES_PER_UNIT)
                / code.piecesNeeded();
    }
}
