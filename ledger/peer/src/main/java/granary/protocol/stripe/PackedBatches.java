package granary.protocol.stripe;

import granary.protocol.batch.Piece;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Peer;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.Clock;
import granary.protocol.port.Host;
import granary.protocol.verify.BatchVerifier;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads ordered batches from the packs, one stripe at a time and lowest first, and gives each its pieces and their paths again. It
 * keeps the last stripe for a while, since a replay asks for the rest of that next.
 */
public final class PackedBatches {
    /** For how long the last stripe that was read is kept, and how long batches are asked for singly once the packs have seemed to lack one. */
    private static final long MEMORY_MILLIS = 5000;

    private record Wanted(
            BlockHeader block, BatchHeader header, Consumer<List<Verified<Piece>>> done, Runnable doubted) {}

    private record Contents(Set<Hash> blocks, Map<Hash, Bytes> batches) {
        static final Contents NONE = new Contents(Set.of(), Map.of());
    }

    private final Host host;
    private final BatchVerifier verifier;
    private final StripeReader stripes;

    /** The batches that no stripe has given yet, in the order in which they were asked for. */
    private final SequencedMap<Hash, Wanted> wanted = new LinkedHashMap<>();

    private final Map<Hash, Wanted> coding = new HashMap<>();
    private OptionalLong prunableAfterMillis;
    private Contents last = Contents.NONE;
    private Clock.Timer forgetting = Clock.Timer.NONE;
    private @Nullable Wanted readFor;
    private Runnable cancelRead = () -> {};
    private long doubtUntilMillis = Long.MIN_VALUE;

    public PackedBatches(Verifier verifier, Host host) {
        this.host = host;
        this.verifier = verifier.batches();
        stripes = new StripeReader(verifier, host);
        prunableAfterMillis = StripeReader.prunableAfterMillis(verifier.epoch());
    }

    public void enter(Epoch next) {
        stripes.enter(next);
        prunableAfterMillis = StripeReader.prunableAfterMillis(next);
    }

    public void connected(Peer peer) {
        stripes.connected(peer);
    }

    public void receive(Peer sender, StorageMessage.ShardPart part) {
        stripes.receive(sender, part);
    }

    /** Whether the ledger has manifests at all. */
    public boolean exist() {
        return prunableAfterMillis.isPresent();
    }

    /** Whether the packs should be asked before the pieces are. A wrong answer costs only time. */
    public boolean areLikelyToHave(BlockHeader block) {
        return exist()
                && host.clock().wallMillis() - block.timeMillis() > prunableAfterMillis.getAsLong()
                && host.clock().steadyMillis() >= doubtUntilMillis;
    }

    /**
     * Calls back in a later event, unless the batch is odd. The caller bounds how many fetches it has open.
     *
     * @param block the final block that orders the batch
     * @param doubted is told, perhaps at once and perhaps again, that the batch should be asked for by its pieces too
     */
    public void fetch(BlockHeader block, BatchHeader header, Consumer<List<Verified<Piece>>> done, Runnable doubted) {
        var batch = new Wanted(block, header, done, doubted);
        wanted.put(header.id(), batch);
        takeFromLast(batch);
        readNext();
    }

    public void cancel(Hash batch) {
        coding.remove(batch);
        if (wanted.remove(batch) != null) {
            readNext();
        }
    }

    public void cancelAll() {
        coding.clear();
        wanted.clear();
        readNext();
    }

    private void takeFromLast(Wanted batch) {
        Hash id = batch.header.id();
        Bytes contents = last.batches.get(id);
        if (contents != null) {
            wanted.remove(id);
            coding.put(id, batch);
            host.workers().runInBackground(() -> piecesOf(batch.header, contents), pieces -> {
                if (coding.remove(id, batch)) {
                    batch.done.accept(pieces);
                }
            });
        } else if (last.blocks.contains(batch.block.digest())) {
            batch.doubted.run();
        }
    }

    /** Runs as a task. */
    private List<Verified<Piece>> piecesOf(BatchHeader header, Bytes contents) {
        return verifier.code().encode(contents.array()).pieces().stream()
                .limit(verifier.code().piecesNeeded())
                .map(piece -> verifier.piece(header, piece).orThrow())
                .toList();
    }

    /** A read lasts for as long as its batch is wanted, since a manifest that calls it odd may be false. */
    private void readNext() {
        if (readFor != null && wanted.containsKey(readFor.header.id())) {
            return;
        }
        cancelRead.run();
        readFor = wanted.isEmpty() ? null : wanted.firstEntry().getValue();
        cancelRead = readFor == null
                ? () -> {}
                : stripes.read(readFor.block.height(), readFor.block.digest(), false, new Reading());
    }

    private final class Reading implements StripeReader.Listener<Contents> {
        @Override
        public Optional<Contents> check(DecodedStripe stripe) {
            return stripe.contents()
                    .map(batches -> new Contents(
                            stripe.blocks().stream().map(Block::digest).collect(Collectors.toSet()), batches));
        }

        @Override
        public void found(Contents contents) {
            last = contents;
            doubtUntilMillis = Long.MIN_VALUE;
            forgetting.cancel();
            forgetting = host.clock().after(MEMORY_MILLIS, () -> last = Contents.NONE);
            List.copyOf(wanted.values()).forEach(PackedBatches.this::takeFromLast);
            readNext();
        }

        @Override
        public void doubted() {
            doubtUntilMillis = host.clock().steadyMillis() + MEMORY_MILLIS;
            List.copyOf(wanted.values()).forEach(batch -> batch.doubted.run());
        }
    }
}
