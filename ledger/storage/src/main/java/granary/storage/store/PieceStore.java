package granary.storage.store;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.CertifiedBatch;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.genesis.Epoch;
import granary.protocol.message.StorageMessage.Store;
import granary.protocol.port.Disk;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Writes;
import granary.protocol.verify.Verified;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Stores this node's pieces on disk, and lists one as expired once the finalized chain, followed without gaps, has passed
 * the batch's expiry without naming it. It deletes no piece, since that chain may be the losing branch of a fork.
 *
 * <p>Only batches that the chain has not yet passed are in memory, and the quotas bound those. Whatever following a
 * segment changes is written together with the record of having followed it, so a crash can undo both but never one.
 */
public final class PieceStore {
    /**
     * What this node knows of a batch whose expiry the chain has not passed.
     *
     * <ul>
     *   <li>Unknown to {@code SYNCING}, when its piece is accepted.
     *   <li>{@code SYNCING} to {@code HELD}, when the disk confirms the sync.
     *   <li>Unknown, {@code SYNCING} or {@code HELD} to {@code ORDERED}, when a final block names it.
     *   <li>Any state to unknown, when the chain passes its expiry. The piece is then listed as expired, unless the batch is
     *       {@code ORDERED}.
     *   <li>{@code ORDERED} to unknown, when the chain is {@linkplain #rewind followed again}. The piece stays.
     * </ul>
     */
    private enum State {
        /** The piece is being synced to disk. */
        SYNCING,
        /** The piece is on disk, and its batch is not yet in the chain. */
        HELD,
        /** The batch is in the chain, so its piece is kept for good, whether it is here yet or not. */
        ORDERED
    }

    /** The batches of one block whose pieces this node lacks. The block's certificate has not been verified yet. */
    public record Lacking(BlockHeader block, AvailabilityCertificate certificate, List<CertifiedBatch> batches) {}

    private record Current(SignedHeader signed, State state) implements Encodable {
        static Current read(LayoutReader in) {
            return new Current(SignedHeader.read(in), readState(in));
        }

        /** An unknown state is an error, because guessing that a batch is not ordered would delete its piece. */
        private static State readState(LayoutReader in) {
            return switch (in.u8()) {
                case 0 -> State.HELD;
                case 1 -> State.ORDERED;
                default -> throw new MalformedException("unknown state of a batch");
            };
        }

        @Override
        public void write(LayoutWriter out) {
            out.put(signed).u8(state == State.ORDERED ? 1 : 0);
        }
    }

    private final Epoch epoch;
    private final Disk disk;
    private final NavigableMap<BatchKey, Current> current = new TreeMap<>();

    /** The height of the block that ordered each batch whose piece is still being synced. */
    private final Map<BatchKey, Long> overtaken = new HashMap<>();

    private final PieceIndex index;
    private BlockHeader followed;
    private CutHorizon horizon;
    /** The node may not have followed every block up to this time. */
    private long jumpedMillis;

    private Consumer<ChainSegment> beforeFollowing = _ -> {};
    private int syncsUnderWay;

    public PieceStore(Epoch epoch, Disk disk) {
        this.epoch = epoch;
        this.disk = disk;
        index = new PieceIndex(disk);
        byte[] stored = disk.get(StorageTable.FOLLOWED.first());
        followed = stored == null
                ? BlockHeader.first(epoch)
                : UnreadableDataException.decodeStored(stored, BlockHeader::read);
        byte[] jumped = disk.get(StorageTable.JUMPED.first());
        jumpedMillis = jumped == null ? -1 : UnreadableDataException.decodeStored(jumped, LayoutReader::i64);
        byte[] storedHorizon = disk.get(StorageTable.HORIZON.first());
        horizon = storedHorizon == null
                ? CutHorizon.FIRST
                : UnreadableDataException.decodeStored(storedHorizon, CutHorizon::read);
        for (Disk.Entry entry :
                disk.scan(StorageTable.CURRENT.first(), StorageTable.CURRENT.end(), Integer.MAX_VALUE)) {
            current.put(StorageTable.decodeKey(entry.key(), BatchKey::read), entry.decode(Current::read));
        }
    }

    /** The last block followed. Its time is the only clock that decides what is kept. */
    public BlockHeader followed() {
        return followed;
    }

    /** The height followed, or less while the piece of an ordered batch has yet to reach the disk. */
    public long syncedHeight() {
        return overtaken.values().stream().reduce(followed.height() + 1, Math::min) - 1;
    }

    /** The latest cut time that this node accepts. See {@link CutHorizon}. */
    public long horizonMillis() {
        return horizon.millisAt(followed);
    }

    /** The horizon of a node that has followed every block is at most this. Slow blocks that this one has skipped could raise it. */
    public long mostHorizonMillis() {
        return Math.max(horizonMillis(), jumpedMillis + epoch.timing().batchLifetimeMillis());
    }

    /** Tells the one who has accepted pieces of each segment, while it can still {@link #put} those that the segment names. */
    public void beforeFollowing(Consumer<ChainSegment> receiver) {
        beforeFollowing = receiver;
    }

    public PieceIndex index() {
        return index;
    }

    /** Whether this node knows nothing of the batch, and the chain has not passed it. */
    public boolean isNew(BatchKey key) {
        return key.expiryMillis() >= followed.timeMillis() && !current.containsKey(key);
    }

    /** Whether the batch's piece is on disk, and the batch may yet be ordered. */
    public boolean isHeld(BatchKey key) {
        return stateOf(key) == State.HELD;
    }

    /** Returns the batches of that epoch that are held here and may yet be ordered. */
    public List<SignedHeader> unorderedIn(Epoch present) {
        return current.values().stream()
                .filter(batch -> batch.state() == State.HELD)
                .map(Current::signed)
                .filter(signed -> signed.header().epochNumber() == present.number())
                .toList();
    }

    /** Keeps the pieces of {@linkplain #isNew new} batches, in one sync. */
    public void put(List<Store> stores, Runnable durable) {
        var writes = new Writes();
        var held = new TreeMap<BatchKey, Current>();
        for (Store store : stores) {
            StoredPiece holding = StoredPiece.of(store);
            BatchKey key = holding.key();
            var batch = new Current(store.signedHeader(), State.HELD);
            held.put(key, batch);
            current.put(key, new Current(store.signedHeader(), State.SYNCING));
            holding.putIn(writes).put(StorageTable.CURRENT.key(key), batch.encode());
        }
        syncsUnderWay++;
        disk.sync(writes, () -> {
            syncsUnderWay--;
            held.forEach((key, batch) -> {
                overtaken.remove(key);
                if (stateOf(key) == State.SYNCING) {
                    current.put(key, batch);
                }
            });
            durable.run();
        });
    }

    /** Whether the disk is behind: it was given one tick's pieces before it had synced the last tick's. */
    public boolean areSyncsWaiting() {
        return syncsUnderWay > 1;
    }

    private @Nullable State stateOf(BatchKey key) {
        Current known = current.get(key);
        return known == null ? null : known.state();
    }

    /**
     * Advances by one chain segment, adding the changes to the writes.
     *
     * @return the batches in it whose pieces are not here, for each block that has any
     */
    public List<Lacking> follow(Verified<ChainSegment> verified, Writes writes) {
        ChainSegment segment = verified.value();
        if (!segment.blocks().getFirst().header().follows(followed)) {
            throw new IllegalStateException("a gap in the chain after height " + followed.height());
        }
        beforeFollowing.accept(segment);
        advanceThrough(segment, writes);
        var lacking = new ArrayList<Lacking>();
        for (Block block : segment.blocks()) {
            var unknown = new BitSet();
            List<SignedHeader> batches = block.certificate().batches();
            for (int i = 0; i < batches.size(); i++) {
                boolean isLive =
                        batches.get(i).header().mayBeOrderedAt(block.header().timeMillis());
                unknown.set(i, isLive && !markOrdered(batches.get(i), block.height(), writes));
            }
            if (!unknown.isEmpty()) {
                List<CertifiedBatch> all = block.certificate().certified();
                lacking.add(new Lacking(
                        block.header(),
                        block.certificate(),
                        unknown.stream().mapToObj(all::get).toList()));
            }
        }
        forgetPassed(writes);
        writes.put(StorageTable.FOLLOWED.first(), followed.encode());
        return lacking;
    }

    public ResumePoint resumePoint() {
        return new ResumePoint(followed, horizon);
    }

    /**
     * Goes back in the chain, which alone says what this node should have. Every piece stays, even an
     * expired one, which another branch may name. Following the chain again lists each one that is here, and finds each one
     * that is not.
     *
     * @param point block 0, or a block of an ended epoch. A batch that was ordered before any other could be stored again as new, and
     *     would then expire
     */
    public void rewind(ResumePoint point, Writes writes) {
        followed = point.block();
        horizon = point.horizon();
        writes.put(StorageTable.FOLLOWED.first(), followed.encode())
                .put(StorageTable.HORIZON.first(), horizon.encode());
        if (followed.height() == 0) {
            index.clear(writes);
        }
        writes.deleteRange(StorageTable.EXPIRED.first(), StorageTable.EXPIRED.end());
        for (BatchKey key : List.copyOf(current.keySet())) {
            if (stateOf(key) == State.ORDERED) {
                current.remove(key);
                writes.delete(StorageTable.CURRENT.key(key));
            }
        }
    }

    /**
     * Goes forward to a sealed block, given the time of the one after it. The skipped blocks may have ordered any batch that was cut
     * by then, so no such batch is ever listed as expired. Its piece stays until those blocks are packed.
     */
    public void jump(BlockHeader target, long nextMillis, Writes writes) {
        rewind(new ResumePoint(target, CutHorizon.FIRST), writes);
        jumpedMillis = Math.max(jumpedMillis, nextMillis);
        writes.put(
                StorageTable.JUMPED.first(),
                new LayoutWriter().i64(jumpedMillis).toArray());
    }

    private void advanceThrough(ChainSegment segment, Writes writes) {
        CutHorizon before = horizon;
        for (Block block : segment.blocks()) {
            horizon = block.isOfRecovery() ? CutHorizon.FIRST : horizon.after(followed, block.header(), epoch.timing());
            followed = block.header();
        }
        if (!horizon.equals(before)) {
            writes.put(StorageTable.HORIZON.first(), horizon.encode());
        }
    }

    /** Returns whether the batch was known, or its piece is here from before a {@link #rewind}. */
    private boolean markOrdered(SignedHeader signed, long height, Writes writes) {
        BatchKey key = BatchKey.of(signed.header());
        if (stateOf(key) == State.SYNCING) {
            overtaken.put(key, height);
        }
        boolean known = current.containsKey(key) || disk.get(StorageTable.PIECES.key(key)) != null;
        if (known && stateOf(key) != State.ORDERED) {
            index.add(key, writes);
        }
        // The mark stops a late piece from being stored as unordered. One that the chain has passed is refused anyway.
        if (known || key.expiryMillis() >= followed.timeMillis()) {
            var ordered = new Current(signed, State.ORDERED);
            current.put(key, ordered);
            writes.put(StorageTable.CURRENT.key(key), ordered.encode());
        }
        return known;
    }

    private void forgetPassed(Writes writes) {
        while (!current.isEmpty() && current.firstKey().expiryMillis() < followed.timeMillis()) {
            Map.Entry<BatchKey, Current> passed = current.pollFirstEntry();
            writes.delete(StorageTable.CURRENT.key(passed.getKey()));
            if (passed.getValue().state() != State.ORDERED
                    && passed.getValue().signed().header().cutMillis() > jumpedMillis) {
                writes.put(StorageTable.EXPIRED.key(passed.getKey()), new byte[0]);
            }
        }
    }
}
